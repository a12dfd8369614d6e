package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The variable in which a mapper finds the header of the file that it is reading. */
final class HeaderVariable {
  static final String NAME = "stream_csv_header";

  /** Scripts lie among the shipped files or in their folders, not deep in a shipped runtime. */
  private static final int DEPTH = 2;

  private static final long LONGEST_SCRIPT = 1 << 20;

  private HeaderVariable() {}

  /** A mapper that never names it can only be taking fields by their places. */
  static boolean isNamedIn(List<String> command, Path shipped) throws IOException {
    if (command.stream().anyMatch(word -> word.contains(NAME))) {
      return true;
    }
    try (Stream<Path> files =
        Files.find(
            shipped,
            DEPTH,
            (_, file) -> file.isRegularFile() && file.size() <= LONGEST_SCRIPT,
            FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.toList()) {
        if (Files.readString(file, ISO_8859_1).contains(NAME)) {
          return true;
        }
      }
    }
    return false;
  }
}
