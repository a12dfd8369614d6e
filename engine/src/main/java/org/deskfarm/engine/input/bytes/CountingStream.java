package org.deskfarm.engine.input.bytes;

import java.io.IOException;
import java.io.InputStream;
import org.deskfarm.format.BulkInputStream;

/** Counts the bytes that pass. It leaves closing the stream beneath to whoever opened that. */
public final class CountingStream extends BulkInputStream {
  private final InputStream bytes;
  private long count;
  private boolean ended;

  public CountingStream(InputStream bytes) {
    this.bytes = bytes;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int read = bytes.read(into, offset, length);
    count += Math.max(read, 0);
    ended |= read < 0;
    return read;
  }

  /** Counts bytes that went round this stream. */
  public void add(int length) {
    count += length;
  }

  /** Whether a read has asked for more than there was. */
  boolean hasEnded() {
    return ended;
  }

  public long count() {
    return count;
  }
}
