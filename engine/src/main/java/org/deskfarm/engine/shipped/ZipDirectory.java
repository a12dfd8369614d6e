package org.deskfarm.engine.shipped;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.ZipFile;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;

/** A zip's directory has no checksum, so it is compared with what the zip says elsewhere. */
final class ZipDirectory {
  /** The length of an entry's own header, up to its name. */
  private static final int HEADER_BYTES = 30;

  private ZipDirectory() {}

  /** Throws if entries are missing from the list, or have other names in their own headers. */
  static void check(Path zip, List<ZipArchiveEntry> listed) throws IOException {
    // The library takes a damaged record for the directory's end, which the JDK doesn't.
    try (var counted = new ZipFile(zip.toFile(), ISO_8859_1);
        var bytes = new RandomAccessFile(zip.toFile(), "r")) {
      if (counted.size() != listed.size()) {
        throw new IOException("its directory is damaged");
      }
      for (ZipArchiveEntry entry : listed) {
        byte[] name = new byte[entry.getRawName().length];
        bytes.seek(entry.getLocalHeaderOffset() + HEADER_BYTES);
        bytes.readFully(name);
        if (!Arrays.equals(name, entry.getRawName())) {
          throw new IOException("the name of '" + entry.getName() + "' is damaged");
        }
      }
    }
  }
}
