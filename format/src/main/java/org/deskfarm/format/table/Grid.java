package org.deskfarm.format.table;

import java.util.Arrays;
import org.deskfarm.format.scan.Marker;

/**
 * The regular rows at the start of some text: strictly RFC 4180, not blank, and all with the same
 * number of fields and the same line end. It stops at the first row that isn't, and leaves that to
 * the reader of text, which can say what is wrong with it.
 */
final class Grid {
  private static final int IRREGULAR = -1;

  final byte delimiter;
  int rows;
  int columns;
  boolean returns;

  boolean quotes;

  /** The most delimiters in a field that has a line break; -1 if no field has one. */
  int mostQuotedDelimiters;

  /** The bytes that the rows take. */
  int length;

  /** For each row, the line ends inside its quotes. */
  long[] innerLines = new long[1024];

  private final Marker marker;
  private final Cells cells = new Cells();

  /** For each row, the position before it and then the end of each field. */
  private int[] bounds = {};

  private int[] marks = {};
  private int limit;

  // Of the row that is being split.
  private int bound;
  private int breaks;

  Grid(byte delimiter) {
    this.delimiter = delimiter;
    marker = Marker.forRows(delimiter);
  }

  void split(byte[] text, int offset, int textLength) {
    cells.reserveBytes(textLength + Marker.GROUP);
    byte[] bytes = cells.bytes;
    limit = Cells.MARGIN + textLength;
    System.arraycopy(text, offset, bytes, Cells.MARGIN, textLength);
    Arrays.fill(bytes, limit, limit + Marker.GROUP, (byte) 0);
    marks = marker.mark(bytes, Cells.MARGIN, limit);
    if (bounds.length < 2 * marks.length) {
      bounds = new int[2 * marks.length];
    }
    rows = 0;
    quotes = false;
    mostQuotedDelimiters = -1;
    bound = 0;
    int mark = 0;
    for (int next = addRow(bytes, 0); next != IRREGULAR; next = addRow(bytes, mark)) {
      mark = next;
    }
    length = marks[mark] + 1 - Cells.MARGIN;
  }

  /** Called for each column in turn. It gives a view that is valid until the next call. */
  Cells column(int column) {
    cells.reserveRows(rows);
    int[] starts = cells.starts;
    int[] ends = cells.ends;
    if (column == 0) {
      gather(0, ends);
    }
    for (int row = 0, count = rows; row < count; row++) {
      starts[row] = ends[row] + 1;
    }
    gather(column + 1, ends);
    return cells;
  }

  private void gather(int first, int[] into) {
    int[] all = bounds;
    for (int row = 0, count = rows, step = columns + 1, at = first;
        row < count;
        row++, at += step) {
      into[row] = all[at];
    }
  }

  /** Takes the row after a mark, and returns the mark of its line feed. */
  private int addRow(byte[] bytes, int before) {
    int first = bound;
    int mark = splitFields(bytes, before);
    if (mark == IRREGULAR) {
      return IRREGULAR;
    }
    int end = marks[mark];
    boolean hasReturn = bytes[end] == '\r';
    if (rows == 0) {
      columns = bound - first - 1;
      returns = hasReturn;
    }
    if (bytes[hasReturn ? end + 1 : end] != '\n'
        || hasReturn != returns
        || bound - first - 1 != columns
        || mayBeBlank(bytes, marks[before] + 1, end)) {
      return IRREGULAR;
    }
    if (rows == innerLines.length) {
      innerLines = Arrays.copyOf(innerLines, 2 * rows);
    }
    innerLines[rows++] = breaks;
    return hasReturn ? mark + 1 : mark;
  }

  /** Returns the mark that ends the row's last field. */
  private int splitFields(byte[] bytes, int before) {
    int[] marks = this.marks;
    int[] bounds = this.bounds;
    int count = bound;
    int mark = before;
    bounds[count++] = marks[before];
    breaks = 0;
    do {
      if (bytes[marks[++mark]] == '"') {
        mark = marks[mark] == marks[mark - 1] + 1 ? skipQuoted(bytes, mark) : IRREGULAR;
        if (mark == IRREGULAR) {
          return IRREGULAR;
        }
      }
      bounds[count++] = marks[mark];
    } while (bytes[marks[mark]] == delimiter);
    bound = count;
    return mark;
  }

  /** Returns the mark just after the closing quote. */
  private int skipQuoted(byte[] bytes, int opening) {
    int breaksBefore = breaks;
    int delimiters = 0;
    quotes = true;
    for (int mark = opening + 1; marks[mark] != limit; mark++) {
      int at = marks[mark];
      if (bytes[at] == '"') {
        if (marks[++mark] != at + 1) {
          return IRREGULAR;
        } else if (bytes[at + 1] != '"') {
          if (breaks > breaksBefore) {
            mostQuotedDelimiters = Math.max(mostQuotedDelimiters, delimiters);
          }
          return mark;
        }
      } else if (bytes[at] == delimiter) {
        delimiters++;
      } else if (bytes[at] == '\n' || (bytes[at] == '\r' && bytes[at + 1] != '\n')) {
        breaks++;
      }
    }
    return IRREGULAR;
  }

  private boolean mayBeBlank(byte[] bytes, int start, int end) {
    for (int i = start; i < end; i++) {
      if (bytes[i] != delimiter && bytes[i] != '"' && bytes[i] != ' ' && bytes[i] != '\t') {
        return false;
      }
    }
    return true;
  }
}
