package org.deskfarm.engine.input.bytes;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;
import org.deskfarm.format.BulkInputStream;

/**
 * Unpacks zlib streams, one after another, as Hadoop reads .deflate files that were joined. The
 * JDK's stream would stop after the first.
 */
final class Inflated extends BulkInputStream {
  private final InputStream packed;
  private final Inflater inflater = new Inflater();
  private final byte[] buffer = new byte[64 << 10];
  private int filled;

  Inflated(InputStream packed) {
    this.packed = packed;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      int count;
      while ((count = inflater.inflate(into, offset, length)) == 0) {
        int left = inflater.getRemaining();
        if (inflater.needsDictionary()) {
          throw new ZipException("it needs a dictionary");
        } else if (left == 0 && (left = filled = packed.read(buffer)) < 0) {
          if (!inflater.finished()) {
            throw new EOFException();
          }
          return -1;
        }
        if (inflater.finished()) {
          inflater.reset();
        }
        inflater.setInput(buffer, filled - left, left);
      }
      return count;
    } catch (DataFormatException e) {
      throw new ZipException(e.getMessage());
    }
  }

  @Override
  public void close() {
    inflater.close();
  }
}
