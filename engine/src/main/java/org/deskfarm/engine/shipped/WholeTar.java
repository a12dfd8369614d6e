package org.deskfarm.engine.shipped;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.jspecify.annotations.Nullable;

/**
 * Reads a tar, and throws if it is damaged or cut short. The library checks no header, takes any
 * end of the bytes for the tar's end, and stops before the checksum of a gzip around it.
 */
final class WholeTar extends TarArchiveInputStream {
  private final InputStream bytes;
  private boolean sawEndMarker;

  WholeTar(InputStream bytes) {
    // With larger blocks it would skip the rest of the last, where more entries may lie.
    super(bytes, TarConstants.DEFAULT_RCDSIZE, "UTF-8");
    this.bytes = bytes;
  }

  @Override
  public @Nullable TarArchiveEntry getNextEntry() throws IOException {
    TarArchiveEntry entry = super.getNextEntry();
    if (entry == null && !sawEndMarker) {
      throw new IOException("it is cut short");
    } else if (entry == null) {
      for (int padding = bytes.read(); padding >= 0; padding = bytes.read()) {
        if (padding != 0) {
          throw new IOException("it goes on after its end");
        }
      }
    } else if (!entry.isCheckSumOK()) {
      throw new IOException("the header of '" + entry.getName() + "' is damaged");
    }
    return entry;
  }

  /** Is given null where the bytes end. */
  @Override
  protected boolean isEOFRecord(byte @Nullable [] record) {
    boolean end = super.isEOFRecord(record);
    sawEndMarker |= end && record != null;
    return end;
  }
}
