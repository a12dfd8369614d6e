package org.deskfarm.format.object;

import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;

/** Memory to write an object into. It grows as needed, and can be used again. */
public final class ObjectBuffer implements WritableByteChannel {
  private byte[] bytes;
  private int length;

  public ObjectBuffer(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  @Override
  public int write(ByteBuffer source) {
    int count = source.remaining();
    int needed = Math.addExact(length, count);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed, 2 * bytes.length));
    }
    source.get(bytes, length, count);
    length = needed;
    return count;
  }

  /** A view of what was written, good until {@link #clear}. */
  public ByteBuffer bytes() {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  /** The memory that it holds. */
  public int capacity() {
    return bytes.length;
  }

  public void clear() {
    truncate(0);
  }

  void truncate(int size) {
    length = size;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void close() {}
}
