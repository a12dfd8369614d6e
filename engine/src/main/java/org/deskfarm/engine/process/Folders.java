package org.deskfarm.engine.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Clears up after programs. */
public final class Folders {
  private Folders() {}

  /** Deletes what it can, without following links. The rest goes when the peer next starts. */
  public static void delete(Path folder) {
    try {
      empty(folder);
      Files.delete(folder);
    } catch (IOException inUseOrGone) {
      // Nothing depends on it.
    }
  }

  /** Deletes all that is in a folder, without following links. */
  public static void empty(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
