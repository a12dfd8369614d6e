package org.deskfarm.cli.text;

import java.util.HexFormat;
import java.util.stream.Collectors;

/** Keeps users' text from being taken as commands by a terminal. */
public final class Escapes {
  private Escapes() {}

  /** For names and other text that must stay on one line. */
  public static String line(String text) {
    var escaped = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (isControl(c)) {
        escaped.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        escaped.append(c);
      }
    }
    return escaped.toString();
  }

  /** For logs and messages, which keep their line breaks and indentation. */
  public static String lines(String text) {
    return text.lines()
        .map(line -> line(line.replace("\t", "    ")))
        .collect(Collectors.joining("\n"));
  }

  /** Includes the characters that reverse the direction of what follows them. */
  private static boolean isControl(char c) {
    return Character.isISOControl(c)
        || (c >= 0x2028 && c <= 0x202e)
        || (c >= 0x2066 && c <= 0x2069);
  }
}
