package org.deskfarm.engine.stream;

import java.util.ArrayList;
import java.util.List;

/**
 * Splits a command into words. Single or double quotes keep a word together; a backslash is an
 * ordinary character, as in Hadoop and in Windows paths. Nothing is expanded.
 */
public final class CommandWords {
  private CommandWords() {}

  /**
   * The command's words, of which there is at least one.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static List<String> split(String command) {
    List<String> words = new ArrayList<>();
    int position = 0;
    while (position < command.length()) {
      if (Character.isWhitespace(command.charAt(position))) {
        position++;
      } else {
        position = addWord(command, position, words);
      }
    }
    if (words.isEmpty()) {
      throw new IllegalArgumentException("The command is empty.");
    }
    return List.copyOf(words);
  }

  private static int addWord(String command, int start, List<String> words) {
    StringBuilder word = new StringBuilder();
    int position = start;
    while (position < command.length() && !Character.isWhitespace(command.charAt(position))) {
      char next = command.charAt(position++);
      if (next == '\'' || next == '"') {
        int closing = command.indexOf(next, position);
        if (closing < 0) {
          throw new IllegalArgumentException("A " + next + " is never closed in: " + command);
        }
        word.append(command, position, closing);
        position = closing + 1;
      } else {
        word.append(next);
      }
    }
    words.add(word.toString());
    return position;
  }
}
