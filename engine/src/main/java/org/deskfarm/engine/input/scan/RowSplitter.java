package org.deskfarm.engine.input.scan;

import java.io.IOException;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.format.text.RecordScanner;
import org.deskfarm.format.wire.Quoting;

/**
 * Splits a window into rows and fields by RFC 4180, or as the dialect says. A row's field ends are
 * consecutive marks, so a row without quotes needs nothing written; in one with quotes, the marks
 * inside them are squeezed out.
 */
public final class RowSplitter {
  public static final String NEVER_CLOSED = " opens a quote that is never closed; ";

  private static final String ADVICE =
      "if the file doesn't quote its fields, give --quotes none; if it writes \\\" inside them,"
          + " --quotes backslash";

  public final Window window;
  public final Dialect dialect;

  private final byte delimiter;
  private final int quote;
  private final boolean backslashes;

  /** The index of the mark just before the current row. */
  private int first;

  private int fields;
  private int lines;

  /** The window has no whole row left, and the marks of its last part may have been squeezed. */
  private boolean exhausted;

  public RowSplitter(Window window, Dialect dialect) {
    this.window = window;
    this.dialect = dialect;
    delimiter = dialect.delimiter();
    quote = dialect.quote();
    backslashes = dialect.quoting() == Quoting.BACKSLASH;
  }

  public boolean next() throws IOException {
    do {
      if (nextInMemory()) {
        return true;
      }
      exhausted = false;
    } while (window.refill());
    if (window.hasUnfinishedRecord()) {
      throw new BadRecordException("field " + fields + NEVER_CLOSED + ADVICE);
    }
    return false;
  }

  /** As {@link #next}, but returns false rather than move the rows that are in the window. */
  boolean nextInMemory() {
    if (exhausted) {
      return false;
    }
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
    if (marks[mark] == window.limit) {
      exhausted = true;
      return false;
    }
    window.accept(mark, lines);
    return true;
  }

  int firstMark() {
    return first;
  }

  /** Makes the fields those of an earlier row that is still in the window. */
  void returnTo(int firstMark, int fieldCount) {
    first = firstMark;
    fields = fieldCount;
  }

  public int fields() {
    return fields;
  }

  /** Where a field starts in the window, its opening quote included. */
  public int start(int field) {
    return window.marks[first + field] + 1;
  }

  public int end(int field) {
    return window.marks[first + field + 1];
  }

  /** Points {@code into} at a field's value. */
  public Text value(int field, Text into) {
    return value(window.bytes, start(field), end(field), into);
  }

  /** Points {@code into} at the value of a field as it was written. */
  public Text value(byte[] bytes, int start, int end, Text into) {
    return bytes[start] == quote && start < end
        ? unquote(bytes, start + 1, end - 1, into)
        : into.wrap(bytes, start, end - start);
  }

  /** 1 if the field is in quotes, and otherwise 0. */
  public int quotes(int field) {
    return window.bytes[start(field)] == quote ? 1 : 0;
  }

  /** Whether the row has a quoted line break. */
  public boolean spansLines() {
    return lines > 1;
  }

  /** A field with a line break and a whole row's delimiters, as two stray quotes make; or -1. */
  public int fieldOfWholeRows() {
    for (int field = 0; field < fields; field++) {
      int delimiters = 0;
      boolean breaks = false;
      for (int i = start(field); i < end(field); i++) {
        delimiters += window.bytes[i] == delimiter ? 1 : 0;
        breaks |= window.bytes[i] == '\n' || window.bytes[i] == '\r';
      }
      if (breaks && fields > 1 && delimiters >= fields - 1) {
        return field;
      }
    }
    return -1;
  }

  public static boolean isPadding(byte character) {
    return character == ' ' || character == '\t' || Window.isFiller(character);
  }

  /** Whether no field holds more than padding, as in the empty rows that spreadsheets write. */
  public boolean isBlank() {
    byte[] bytes = window.bytes;
    for (int field = 0; field < fields; field++) {
      int quotes = quotes(field);
      for (int i = start(field) + quotes; i < end(field) - quotes; i++) {
        if (!isPadding(bytes[i])) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Splits the rest of a row, and returns the index of its line end's mark, or of the last mark.
   */
  private int splitFromQuote(byte[] bytes, int[] marks, int firstQuote) {
    int mark = firstQuote;
    while (true) {
      if (bytes[marks[mark]] == '"') {
        mark =
            marks[mark] == start(fields - 1)
                ? skipQuoted(bytes, marks, mark)
                : skipBare(bytes, marks, mark);
      }
      marks[first + fields] = marks[mark];
      if (bytes[marks[mark]] != delimiter) {
        return mark;
      }
      fields++;
      mark++;
    }
  }

  /**
   * A quote in an unquoted field, as in 6" pipe, is an ordinary character, unless it may be meant
   * to open a field. The {@link RecordScanner} takes it the same way.
   */
  private int skipBare(byte[] bytes, int[] marks, int firstQuote) {
    int text = start(fields - 1);
    while (bytes[text] == ' ') {
      text++;
    }
    int mark = firstQuote;
    for (; bytes[marks[mark]] == '"'; mark++) {
      if (marks[mark] == text || RecordScanner.mayPrecedeField(bytes[marks[mark] - 1])) {
        throw badQuote("has a quote but doesn't start with one");
      }
    }
    return mark;
  }

  /** Returns the index of the mark after the closing quote, or of the last mark. */
  private int skipQuoted(byte[] bytes, int[] marks, int opening) {
    for (int mark = opening + 1; ; mark++) {
      int at = marks[mark];
      byte found = bytes[at];
      if (found == '"' && !(backslashes && isEscaped(bytes, at))) {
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

  private static boolean isEscaped(byte[] bytes, int at) {
    int before = at - 1;
    while (bytes[before] == '\\') {
      before--;
    }
    return (at - before) % 2 == 0;
  }

  private BadRecordException badQuote(String problem) {
    window.line = window.nextLine;
    return new BadRecordException("field %d %s; %s".formatted(fields, problem, ADVICE));
  }

  private Text unquote(byte[] bytes, int start, int end, Text into) {
    int inner = start;
    while (bytes[inner] != '"') {
      inner++;
    }
    if (inner == end && !backslashes) {
      return into.wrap(bytes, start, end - start);
    }
    // Not in place: the row as it was written must stay readable.
    byte[] plain = new byte[end - start];
    int length = 0;
    for (int i = start; i < end; i++) {
      boolean escapes =
          backslashes && bytes[i] == '\\' && (bytes[i + 1] == '"' || bytes[i + 1] == '\\');
      i += escapes || bytes[i] == '"' ? 1 : 0;
      plain[length++] = bytes[i];
    }
    return into.wrap(plain, 0, length);
  }
}
