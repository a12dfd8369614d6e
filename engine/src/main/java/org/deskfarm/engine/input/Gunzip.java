package org.deskfarm.engine.input;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.deskfarm.api.BadRecordException;

/**
 * Unpacks gzip of one member or many. The JDK takes a damaged header of a later member for the end
 * of the file, which would drop records silently, so this checks that no byte is left over.
 */
final class Gunzip extends GZIPInputStream {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int TRAILER_BYTES = 8;

  private final CountingStream packed;
  private long countAtLastFill;

  private Gunzip(CountingStream packed) throws IOException {
    super(packed, BUFFER_BYTES);
    this.packed = packed;
  }

  static InputStream open(InputStream packed) throws IOException {
    try {
      return new Gunzip(new CountingStream(packed));
    } catch (ZipException | EOFException e) {
      throw damaged(e);
    }
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    countAtLastFill = packed.count();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      int count = super.read(into, offset, length);
      if (count < 0) {
        packed.transferTo(OutputStream.nullOutputStream());
        if (inf.getRemaining() + packed.count() - countAtLastFill != TRAILER_BYTES) {
          throw new ZipException("other bytes follow its last member");
        }
      }
      return count;
    } catch (ZipException | EOFException e) {
      throw damaged(e);
    }
  }

  private static BadRecordException damaged(IOException cause) {
    return new BadRecordException(
        "the gzip file is "
            + (cause instanceof EOFException ? "cut short" : "damaged: " + cause.getMessage()));
  }
}
