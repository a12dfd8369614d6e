package org.deskfarm.engine.input;

import java.io.IOException;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;

/**
 * Splits a window into rows and fields, strictly by RFC 4180. A row's field ends are consecutive
 * marks, so a row without quotes needs nothing written; in one with quotes, the marks inside them
 * are squeezed out.
 */
final class RowSplitter {
  private final Window window;
  private final byte delimiter;

  /** The index of the mark just before the current row. */
  private int first;

  private int fields;
  private int lines;

  RowSplitter(Window window, byte delimiter) {
    this.window = window;
    this.delimiter = delimiter;
  }

  boolean next() throws IOException {
    do {
      byte[] bytes = window.bytes;
      int[] marks = window.marks;
      first = window.cursor;
      int mark = first + 1;
      while (bytes[marks[mark]] == delimiter) {
        mark++;
      }
      fields = mark - first;
      lines = 1;
      if (bytes[marks[mark]] == '"') {
        mark = splitFromQuote(bytes, marks, mark);
      }
      if (marks[mark] != window.limit) {
        window.accept(mark, lines);
        return true;
      }
    } while (window.refill());
    if (window.hasUnfinishedRecord()) {
      throw new BadRecordException("field " + fields + " opens a quote that is never closed");
    }
    return false;
  }

  int fields() {
    return fields;
  }

  /** Where a field starts in the window, its opening quote included. */
  int start(int field) {
    return window.marks[first + field] + 1;
  }

  int end(int field) {
    return window.marks[first + field + 1];
  }

  /** Points {@code into} at a field's value. */
  Text value(int field, Text into) {
    return value(window.bytes, start(field), end(field), into);
  }

  /** Points {@code into} at the value of a field as it was written. */
  static Text value(byte[] bytes, int start, int end, Text into) {
    return bytes[start] == '"' && start < end
        ? unquote(bytes, start + 1, end - 1, into)
        : into.wrap(bytes, start, end - start);
  }

  /** Whether no field holds more than spaces, as in the empty rows that spreadsheets write. */
  boolean isBlank() {
    byte[] bytes = window.bytes;
    for (int field = 0; field < fields; field++) {
      int quote = bytes[start(field)] == '"' ? 1 : 0;
      for (int i = start(field) + quote; i < end(field) - quote; i++) {
        if (bytes[i] != ' ' && bytes[i] != '\t') {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Splits the rest of a row, and returns the index of its line end's mark, or of the last mark.
   */
  private int splitFromQuote(byte[] bytes, int[] marks, int quote) {
    int mark = quote;
    while (true) {
      if (bytes[marks[mark]] == '"') {
        if (marks[mark] != start(fields - 1)) {
          throw badQuote("has a quote but doesn't start with one");
        }
        mark = skipQuoted(bytes, marks, mark);
      }
      marks[first + fields] = marks[mark];
      if (bytes[marks[mark]] != delimiter) {
        return mark;
      }
      fields++;
      mark++;
    }
  }

  /** Returns the index of the mark after the closing quote, or of the last mark. */
  private int skipQuoted(byte[] bytes, int[] marks, int opening) {
    for (int mark = opening + 1; ; mark++) {
      int at = marks[mark];
      byte found = bytes[at];
      if (found == '"') {
        if (marks[++mark] != at + 1) {
          throw badQuote("goes on after its closing quote");
        }
        if (bytes[at + 1] != '"') {
          return mark;
        }
      } else if (found == '\n' || (found == '\r' && bytes[at + 1] != '\n')) {
        lines++;
      } else if (at == window.limit) {
        return mark;
      }
    }
  }

  private BadRecordException badQuote(String problem) {
    window.line = window.nextLine;
    return new BadRecordException(
        "field %d %s; put the whole field in quotes and double each quote inside it"
            .formatted(fields, problem));
  }

  private static Text unquote(byte[] bytes, int start, int end, Text into) {
    int quote = start;
    while (bytes[quote] != '"') {
      quote++;
    }
    if (quote == end) {
      return into.wrap(bytes, start, end - start);
    }
    // Not in place: the row as it was written must stay readable.
    byte[] plain = new byte[end - start];
    int length = 0;
    for (int i = start; i < end; i += bytes[i] == '"' ? 2 : 1) {
      plain[length++] = bytes[i];
    }
    return into.wrap(plain, 0, length);
  }
}
