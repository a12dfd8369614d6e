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

  /**
   * A string, which is the first group, or a comment in one of the usual languages: a docstring, a
   * block, Perl's POD or the rest of a line. To take code for a comment only leaves the check of
   * headers on.
   */
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile(
          String.join(
              "|",
              "^\\h*r?(?:\"{3}.*?\"{3}|'{3}.*?'{3})",
              "^\\h*/\\*[*\\s].*?\\*/",
              "^=[a-z].*?^=cut",
              "(\"{3}.*?\"{3}|'{3}.*?'{3}|\"[^\"\n]*\"|'[^'\n]*')",
              "(?<![\\w${/^\\\\#])#[^\n]*",
              "(?<=^|[;{}])\\h*//[^\n]*"),
          Pattern.MULTILINE | Pattern.DOTALL);

  /** Code names a variable after a sign such as a dollar, a quote or a dot. Prose doesn't. */
  private static final Pattern READING =
      Pattern.compile("(^|[^\\w\\s]|([{,]|printenv)\\s+)" + NAME + "\\b");

  private HeaderVariable() {}

  /**
   * Whether the command's code has the name, or that of a shipped file that it names. Any other
   * file may be one that the mapper never opens.
   */
  static boolean isNamedIn(List<String> command, Path shipped) throws IOException {
    for (String word :
        Stream.concat(command.stream(), command.stream().flatMap(BETWEEN_NAMES::splitAsStream))
            .toList()) {
      var file = new File(shipped.toFile(), word);
      if (file.isFile()
          && file.length() <= LONGEST_SCRIPT
          && reads(Files.readString(file.toPath(), ISO_8859_1))) {
        return true;
      }
    }
    return command.stream().anyMatch(HeaderVariable::reads);
  }

  private static boolean reads(String program) {
    boolean compiled = program.indexOf(0) >= 0;
    return program.contains(NAME)
        && (compiled
            || READING.matcher(STRING_OR_COMMENT.matcher(program).replaceAll("$1")).find());
  }
}
