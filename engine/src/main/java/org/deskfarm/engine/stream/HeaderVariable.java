package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The variable in which a mapper finds the header of the file that it is reading. */
final class HeaderVariable {
  static final String NAME = "stream_csv_header";

  private static final Pattern BETWEEN_NAMES = Pattern.compile("[\\s|&;<>()'\"]+");
  private static final long LONGEST_SCRIPT = 1 << 20;

  private HeaderVariable() {}

  /**
   * Whether the command has the name, or a shipped file that it names has. Any other file may be
   * one that the mapper never opens.
   */
  static boolean isNamedIn(List<String> command, Path shipped) throws IOException {
    for (String word :
        Stream.concat(command.stream(), command.stream().flatMap(BETWEEN_NAMES::splitAsStream))
            .toList()) {
      var file = new File(shipped.toFile(), word);
      if (word.contains(NAME)
          || (file.isFile()
              && file.length() <= LONGEST_SCRIPT
              && Files.readString(file.toPath(), ISO_8859_1).contains(NAME))) {
        return true;
      }
    }
    return false;
  }
}
