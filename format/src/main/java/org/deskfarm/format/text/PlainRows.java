package org.deskfarm.format.text;

import org.deskfarm.format.wire.TextOptionsOrBuilder;

/**
 * Follows a task's output, to find whether it can be made CSV byte for byte. A table's size and any
 * range of it are then known without reading the rest.
 */
final class PlainRows {
  private static final int COMMA = 1;
  private static final int INNER_TAB = 2;
  private static final int ENDS_IN_TAB = 4;
  private static final int ENDS_OTHERWISE = 8;

  /** A quote, a CR, or a row with no figure, which may be blank or repeat the columns' names. */
  private static final int NEEDS_READING = 16;

  private int seen;
  private byte last = '\n';
  private boolean figure;

  void feed(byte[] bytes, int from, int to) {
    for (int at = from; at < to && seen < NEEDS_READING; at++) {
      byte next = bytes[at];
      if (next == '\n') {
        seen |= !figure ? NEEDS_READING : last == '\t' ? ENDS_IN_TAB : ENDS_OTHERWISE;
        figure = false;
      } else {
        seen |= last == '\t' ? INNER_TAB : 0;
        seen |= next == ',' ? COMMA : next == '"' || next == '\r' ? NEEDS_READING : 0;
        figure |= startsFigure(next) && (last == '\n' || last == '\t' || last == ',');
      }
      last = next;
    }
  }

  /** Bits that add up over a job's tasks. */
  int finish() {
    return last == '\n' ? seen : NEEDS_READING;
  }

  /** {@code OutputLines.tab_in_csv}, for an output that is read with these options. */
  static String tabInCsv(int seen, TextOptionsOrBuilder options) {
    if (options.getColumnsList().stream()
        .anyMatch(name -> name.strip().chars().limit(1).anyMatch(PlainRows::startsFigure))) {
      return "";
    }
    return switch (options.getDelimiter()) {
      case "\t" -> seen == (INNER_TAB | ENDS_OTHERWISE) ? "," : "";
      case "," -> seen == (COMMA | ENDS_OTHERWISE) ? "," : "";
      default -> "";
    };
  }

  private static boolean startsFigure(int character) {
    return character == '-' || (character >= '0' && character <= '9');
  }
}
