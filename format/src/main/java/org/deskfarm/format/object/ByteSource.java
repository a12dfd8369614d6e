package org.deskfarm.format.object;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Bytes that can be read at any position: a file, or memory. */
public interface ByteSource {
  /** Returns how many bytes it read: fewer than {@code length} only at the end of the source. */
  int read(long position, byte[] into, int offset, int length) throws IOException;

  /** A hint that these bytes will be read, and that those after them may not be. */
  default void willRead(long position, long length) throws IOException {}

  /** Reads bytes of the object {@code id}, which is damaged if they aren't all there. */
  default void readFully(long id, long position, byte[] into, int offset, int length)
      throws IOException {
    if (position < 0 || read(position, into, offset, length) < length) {
      throw new DamagedObjectException(id, "it is cut short");
    }
  }

  static ByteSource of(FileChannel file) {
    return (position, into, offset, length) -> {
      ByteBuffer buffer = ByteBuffer.wrap(into, offset, length).slice();
      while (buffer.hasRemaining()) {
        if (file.read(buffer, position + buffer.position()) < 0) {
          break;
        }
      }
      return buffer.position();
    };
  }

  /** The buffer's remaining bytes, numbered from 0. The buffer's position doesn't move. */
  static ByteSource of(ByteBuffer memory) {
    ByteBuffer bytes = memory.slice();
    return (position, into, offset, length) -> {
      int count = Math.clamp(bytes.limit() - position, 0, length);
      if (count > 0) {
        bytes.get((int) position, into, offset, count);
      }
      return count;
    };
  }
}
