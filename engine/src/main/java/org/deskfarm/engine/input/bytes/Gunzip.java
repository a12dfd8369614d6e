package org.deskfarm.engine.input.bytes;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.deskfarm.format.BulkInputStream;

/**
 * Unpacks gzip of one member or many. The JDK takes a damaged header of a later member for the end
 * of the file, which would drop records silently, so this checks that only zeros are left over:
 * tapes and some transfers pad files with them.
 */
final class Gunzip extends GZIPInputStream {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int TRAILER_BYTES = 8;

  private final Packed packed;
  private long countAtLastFill;
  private boolean reading;

  Gunzip(InputStream packed) throws IOException {
    this(new Packed(packed));
  }

  private Gunzip(Packed packed) throws IOException {
    super(packed, BUFFER_BYTES);
    this.packed = packed;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    countAtLastFill = packed.count;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    // The JDK calls this again at each member's end, so many empty ones would overflow the stack.
    if (reading || length == 0) {
      return 0;
    }
    int count = 0;
    reading = true;
    try {
      while (count == 0) {
        count = super.read(into, offset, length);
      }
    } finally {
      reading = false;
    }
    if (count < 0) {
      packed.transferTo(OutputStream.nullOutputStream());
      long end = countAtLastFill - inf.getRemaining() + TRAILER_BYTES;
      if (packed.count < end || packed.countBeforeZeros > end) {
        throw new ZipException("other bytes follow its last member");
      }
    }
    return count;
  }

  private static final class Packed extends BulkInputStream {
    private final InputStream bytes;
    long count;
    long countBeforeZeros;

    Packed(InputStream bytes) {
      this.bytes = bytes;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int read = bytes.read(into, offset, length);
      int end = read;
      while (end > 0 && into[offset + end - 1] == 0) {
        end--;
      }
      countBeforeZeros = end > 0 ? count + end : countBeforeZeros;
      count += Math.max(read, 0);
      return read;
    }
  }
}
