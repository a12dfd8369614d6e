package org.deskfarm.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** zstd and the ciphers unpack their code into /tmp, from which hardened PCs run nothing. */
final class NativeLibraries {
  private static final List<String> FOLDER_PROPERTIES =
      List.of("ZstdTempFolder", "io.netty.native.workdir", "org.conscrypt.native.workdir");

  private NativeLibraries() {}

  /** Each library deletes its file as soon as it is loaded. */
  static void chooseFolder() {
    if (!allowsPrograms(Path.of(System.getProperty("java.io.tmpdir")))) {
      String home = System.getProperty("user.home");
      FOLDER_PROPERTIES.forEach(property -> System.getProperties().putIfAbsent(property, home));
    }
  }

  private static boolean allowsPrograms(Path folder) {
    try {
      // A random name would start the secure random generator before any other work could begin.
      Path probe = Files.createFile(folder.resolve("deskfarm-probe-" + System.nanoTime()));
      try {
        return probe.toFile().setExecutable(true) && Files.isExecutable(probe);
      } finally {
        Files.delete(probe);
      }
    } catch (IOException _) {
      return false;
    }
  }
}
