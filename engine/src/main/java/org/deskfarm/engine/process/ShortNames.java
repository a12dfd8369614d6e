package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Names for the folders on the way to a task's TMPDIR. Programs make sockets there, whose paths may
 * have only 107 bytes, and Python takes 32 of those.
 */
public final class ShortNames {
  private static final int RADIX = Character.MAX_RADIX;

  private ShortNames() {}

  /** Makes a folder for this account alone, with up to six random characters after the prefix. */
  public static Path newFolder(Path parent, String prefix) throws IOException {
    boolean posix = parent.getFileSystem().supportedFileAttributeViews().contains("posix");
    while (true) {
      // It starts with a digit, so it is never a name that Windows reserves.
      int number = ThreadLocalRandom.current().nextInt(Math.powExact(RADIX, 5));
      Path folder = parent.resolve(prefix + number % 10 + Integer.toString(number, RADIX));
      try {
        return posix
            ? Files.createDirectory(
                folder,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")))
            : Files.createDirectory(folder);
      } catch (FileAlreadyExistsException taken) {
        // Another name is drawn.
      }
    }
  }

  /** Up to 12 characters, from 62 bits of the text's digest. */
  static String of(String text) {
    long bits = UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
    return Long.toString(bits & (-1L >>> 2), RADIX);
  }
}
