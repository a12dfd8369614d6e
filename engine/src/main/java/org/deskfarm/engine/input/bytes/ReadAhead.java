package org.deskfarm.engine.input.bytes;

import java.io.IOException;
import java.util.Arrays;

/** For one pass through a file in small reads, each of which would cost a request. */
public final class ReadAhead implements FileBytes {
  private static final int WINDOW_BYTES = 4 << 20;

  private final FileBytes file;
  private byte[] window = new byte[0];
  private long start;

  public ReadAhead(FileBytes file) {
    this.file = file;
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public synchronized byte[] read(long position, int length) throws IOException {
    if (length >= WINDOW_BYTES) {
      return file.read(position, length);
    }
    if (position < start || position + length > start + window.length) {
      long from = size() <= WINDOW_BYTES ? 0 : position;
      window = file.read(from, (int) Math.min(WINDOW_BYTES, size() - from));
      start = from;
    }
    int offset = (int) (position - start);
    // A file that has shrunk gives less than was asked for.
    return Arrays.copyOfRange(
        window, Math.min(offset, window.length), Math.min(offset + length, window.length));
  }
}
