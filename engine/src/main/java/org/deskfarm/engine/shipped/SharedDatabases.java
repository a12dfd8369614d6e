package org.deskfarm.engine.shipped;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * SQLite files in WAL mode that scripts share. Even a reader follows the link to one, and makes an
 * index and an empty log beside it. The last reader may remove them.
 */
final class SharedDatabases {
  private static final String MAGIC = "SQLite format 3\0";
  private static final int READ_VERSION_AT = 19;
  private static final int WAL = 2;
  private static final int LEAST_PAGE_BYTES = 512;

  private SharedDatabases() {}

  static boolean isOne(Path file) throws IOException {
    if (!Files.isRegularFile(file)
        || Files.size(file) == 0
        || Files.size(file) % LEAST_PAGE_BYTES != 0) {
      return false;
    }
    try (InputStream in = Files.newInputStream(file)) {
      String header = new String(in.readNBytes(READ_VERSION_AT + 1), ISO_8859_1);
      return header.startsWith(MAGIC) && header.charAt(READ_VERSION_AT) == WAL;
    }
  }

  /** Whether this is such an index or empty log, or was until a moment ago. */
  static boolean isLeftByReader(Path file) throws IOException {
    String name = file.toString();
    return (name.endsWith("-shm") || (name.endsWith("-wal") && file.toFile().length() == 0))
        && isOne(Path.of(name.substring(0, name.lastIndexOf('-'))));
  }
}
