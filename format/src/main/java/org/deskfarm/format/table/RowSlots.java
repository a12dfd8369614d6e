package org.deskfarm.format.table;

import java.util.Arrays;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Words;

/**
 * Some rows of text that grow side by side, each with room of its own. Every method adds to all of
 * them. Whole words are written, and what spills past a field is overwritten by the next.
 */
final class RowSlots {
  private static final long ZEROS = Words.repeat('0');
  private static final int CACHE_LINE = 64;

  /** Longer fields are copied by their lengths. */
  static final int SHORT_FIELD = 2 * Long.BYTES;

  private byte[] bytes = {};
  private int[] ends = {};
  private int[] marked = {};
  private int rows;
  private int stride;

  /** Makes so many empty rows, none of which will be longer than this. */
  void start(int rows, int width) {
    this.rows = rows;
    // An odd number of lines spreads the rows over the cache.
    stride = (Math.ceilDiv(width + SHORT_FIELD, CACHE_LINE) | 1) * CACHE_LINE;
    if (bytes.length < rows * stride) {
      bytes = new byte[rows * stride + rows * stride / 2];
    }
    if (ends.length < rows) {
      ends = new int[rows];
      marked = new int[rows];
    }
    for (int row = 0; row < rows; row++) {
      ends[row] = row * stride;
    }
  }

  int rows() {
    return rows;
  }

  void addLiteral(long word, int length) {
    byte[] bytes = this.bytes;
    int[] ends = this.ends;
    for (int row = 0, rows = this.rows; row < rows; row++) {
      Words.put(bytes, ends[row], word);
      ends[row] += length;
    }
  }

  void addSigns(long[] values, int from) {
    byte[] bytes = this.bytes;
    int[] ends = this.ends;
    for (int row = 0, rows = this.rows; row < rows; row++) {
      bytes[ends[row]] = '-';
      ends[row] += (int) (values[from + row] >>> 63);
    }
  }

  /** Takes what {@link Digits#splitAll} gives, and leaves out zeros in front, down to so many. */
  void addDigits(long[] split, int leastDigits, byte ending) {
    byte[] bytes = this.bytes;
    int[] ends = this.ends;
    long firstKept = 1L << (Byte.SIZE * (Long.BYTES - leastDigits));
    for (int row = 0, rows = this.rows; row < rows; row++) {
      long digits = split[row];
      int zeros = Long.numberOfTrailingZeros(digits | firstKept) & -Byte.SIZE;
      int at = ends[row];
      Words.put(bytes, at, (digits | ZEROS) >>> zeros);
      at += Long.BYTES - (zeros >>> 3);
      bytes[at] = ending;
      ends[row] = at + 1;
    }
  }

  /**
   * The same for a word of a longer number, which keeps its zeros after any other digit.
   *
   * @param begun for each row, 1 once it has a digit
   */
  void addLimb(long[] split, int leastDigits, boolean first, long[] begun) {
    byte[] bytes = this.bytes;
    int[] ends = this.ends;
    if (first) {
      Arrays.fill(begun, 0, rows, 0);
    }
    long firstKept = leastDigits == 0 ? 0 : 1L << (Byte.SIZE * (Long.BYTES - leastDigits));
    for (int row = 0, rows = this.rows; row < rows; row++) {
      long digits = split[row];
      int zeros = Long.numberOfTrailingZeros(digits | firstKept | begun[row]) & -Byte.SIZE;
      Words.put(bytes, ends[row], (digits | ZEROS) >>> zeros);
      ends[row] += Long.BYTES - (zeros >>> 3);
      begun[row] = ((long) zeros - Long.SIZE) >>> 63;
    }
  }

  void addDates(long[] dates, int from, long[] scratch, byte ending) {
    byte[] bytes = this.bytes;
    int[] ends = this.ends;
    System.arraycopy(dates, from, scratch, 0, rows);
    Digits.splitDates(scratch, rows);
    long last = (long) ending << Short.SIZE;
    for (int row = 0, rows = this.rows; row < rows; row++) {
      long digits = scratch[row];
      int at = ends[row];
      Words.put(bytes, at, Digits.yearAndMonth(digits));
      Words.put(bytes, at + Long.BYTES, (digits | ZEROS) >>> 48 | last);
      ends[row] = at + Digits.DATE_LENGTH + 1;
    }
  }

  void addCells(Cells cells, int from, int longest, byte ending) {
    if (longest <= SHORT_FIELD) {
      addShortCells(cells, from, ending);
      return;
    }
    byte[] bytes = this.bytes;
    int[] ends = this.ends;
    for (int row = 0, rows = this.rows; row < rows; row++) {
      int length = cells.length(from + row);
      int at = ends[row];
      System.arraycopy(cells.bytes, cells.start(from + row), bytes, at, length);
      bytes[at + length] = ending;
      ends[row] = at + length + 1;
    }
  }

  private void addShortCells(Cells cells, int from, byte ending) {
    byte[] bytes = this.bytes;
    int[] ends = this.ends;
    byte[] text = cells.bytes;
    int[] starts = cells.starts;
    int[] cellEnds = cells.ends;
    for (int row = 0, rows = this.rows; row < rows; row++) {
      int start = starts[from + row];
      int at = ends[row];
      Words.put(bytes, at, Words.at(text, start));
      Words.put(bytes, at + Long.BYTES, Words.at(text, start + Long.BYTES));
      at += cellEnds[from + row] - start;
      bytes[at] = ending;
      ends[row] = at + 1;
    }
  }

  /** For each short text, two words of it and the ending, and then their length. */
  static long[] asWords(Cells texts, int count, byte ending) {
    long[] words = new long[3 * count];
    byte[] both = new byte[SHORT_FIELD];
    for (int code = 0; code < count; code++) {
      System.arraycopy(texts.bytes, texts.start(code), both, 0, texts.length(code));
      both[texts.length(code)] = ending;
      words[3 * code] = Words.at(both, 0);
      words[3 * code + 1] = Words.at(both, Long.BYTES);
      words[3 * code + 2] = texts.length(code) + 1L;
    }
    return words;
  }

  void addCodes(long[] codes, int from, long[] words) {
    byte[] bytes = this.bytes;
    int[] ends = this.ends;
    for (int row = 0, rows = this.rows; row < rows; row++) {
      int first = 3 * (int) codes[from + row];
      int at = ends[row];
      Words.put(bytes, at + Long.BYTES, words[first + 1]);
      Words.put(bytes, at, words[first]);
      ends[row] = at + (int) words[first + 2];
    }
  }

  /** Notes where the next field starts. */
  void mark() {
    System.arraycopy(ends, 0, marked, 0, rows);
  }

  /** Replaces what has been added since the mark, in the rows where the column is blank. */
  void putBlanks(TableColumn column, int from, byte ending) {
    for (int row = 0; row < rows; row++) {
      if (column.isBlank(from + row)) {
        Words.put(bytes, marked[row], column.blank());
        bytes[marked[row] + column.blankLength()] = ending;
        ends[row] = marked[row] + column.blankLength() + 1;
      }
    }
  }

  /** Copies the rows one after another, short of an end, and returns where they stop. */
  int join(byte[] into, int start, int end) {
    int at = start;
    for (int row = 0; row < rows; row++) {
      int length = ends[row] - row * stride;
      MalformedException.unless(length <= end - at, Table.WRONG_LENGTH);
      System.arraycopy(bytes, row * stride, into, at, length);
      at += length;
    }
    return at;
  }
}
