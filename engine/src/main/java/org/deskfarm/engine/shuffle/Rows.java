package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import org.deskfarm.format.scan.Words;

/**
 * Records in memory: a column of cells for each field. A number is its own cell. A text's cell
 * holds its offset and length in one shared array of bytes.
 */
public final class Rows {
  private static final int STALE_TEXT_BYTES = 1 << 16;

  /** {@link #copyTexts} may write so many bytes beyond the texts. */
  static final int COPY_SLACK = 2 * Long.BYTES;

  final int width;
  final int keyFields;
  final boolean[] isText;
  final int[] textFields;

  final long[][] columns;
  int size;

  /** Always has spare bytes after {@link #textSize}, so text can be read a word at a time. */
  byte[] text = new byte[COPY_SLACK];

  int textSize;

  private long[] spare = {};

  /** Empty, with room for one row. */
  public Rows(RecordLayout layout) {
    width = layout.fields();
    keyFields = layout.keyFields();
    isText = new boolean[width];
    int[] found = new int[width];
    int count = 0;
    for (int field = 0; field < width; field++) {
      isText[field] = layout.types().get(field) == RecordLayout.Type.TEXT;
      if (isText[field]) {
        found[count++] = field;
      }
    }
    textFields = Arrays.copyOf(found, count);
    columns = new long[width][1];
  }

  public long cell(int row, int field) {
    return columns[field][row];
  }

  /** By field. The outer array is always the same one. */
  public long[][] columns() {
    return columns;
  }

  public void setNumber(int row, int field, long value) {
    columns[field][row] = value;
  }

  public void setText(int row, int field, byte[] bytes, int offset, int length) {
    reserveText(length);
    System.arraycopy(bytes, offset, text, textSize, length);
    columns[field][row] = textCell(textSize, length);
    textSize += length;
  }

  /** As {@link #setText}, over the field's present text if it fits there. */
  public void replaceText(int row, int field, byte[] bytes, int offset, int length) {
    long cell = columns[field][row];
    if (length > length(cell)) {
      setText(row, field, bytes, offset, length);
    } else {
      System.arraycopy(bytes, offset, text, offset(cell), length);
      columns[field][row] = textCell(offset(cell), length);
    }
  }

  /**
   * For a single row: frees the texts that {@link #replaceText} has left behind, once they are
   * many.
   */
  void dropStaleText() {
    if (textSize < STALE_TEXT_BYTES
        || textSize < 2L * Arrays.stream(textFields).map(field -> length(cell(0, field))).sum()) {
      return;
    }
    byte[] stale = Arrays.copyOf(text, textSize);
    textSize = 0;
    for (int field : textFields) {
      long cell = cell(0, field);
      setText(0, field, stale, offset(cell), length(cell));
    }
  }

  /** The array that text cells point into. Adding text may replace it. */
  public byte[] text() {
    return text;
  }

  public static int offset(long textCell) {
    return (int) (textCell >>> 32);
  }

  public static int length(long textCell) {
    return (int) textCell;
  }

  static long textCell(int offset, int length) {
    return (long) offset << 32 | length;
  }

  public void clear() {
    size = 0;
    textSize = 0;
  }

  /** Working memory, with a cell for each row that there is room for. */
  long[] spareColumn() {
    if (spare.length < capacity()) {
      spare = new long[capacity()];
    }
    return spare;
  }

  long bytes() {
    return (long) size * width * Long.BYTES + textSize;
  }

  int capacity() {
    return columns[0].length;
  }

  /** Makes room for this many more rows. */
  void reserveRows(int count) {
    if (size + count > capacity()) {
      int capacity = Math.max(size + count, capacity() + capacity() / 2);
      for (int field = 0; field < width; field++) {
        columns[field] = Arrays.copyOf(columns[field], capacity);
      }
    }
  }

  void reserveText(int length) {
    int needed = Math.addExact(textSize + COPY_SLACK, length);
    if (needed > text.length) {
      text = Arrays.copyOf(text, Math.max(needed, 2 * text.length));
    }
  }

  /** Becomes some rows of {@code source}, as {@code order} lists them, and shares its text. */
  void gather(Rows source, int[] order, int from, int count) {
    size = 0;
    reserveRows(count);
    for (int field = 0; field < width; field++) {
      gather(source.columns[field], order, from, count, columns[field]);
    }
    text = source.text;
    size = count;
  }

  /** Becomes a stretch of the rows of {@code source}, and shares its text. */
  void borrow(Rows source, int from, int count) {
    size = 0;
    reserveRows(count);
    for (int field = 0; field < width; field++) {
      System.arraycopy(source.columns[field], from, columns[field], 0, count);
    }
    text = source.text;
    textSize = source.textSize;
    size = count;
  }

  static void gather(long[] column, int[] order, int from, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = column[order[from + i]];
    }
  }

  /**
   * Moves all the rows into an order, which then lists them as they lie. One column fits in the
   * cache where all of them don't, and copying it first fetches it at the memory's full speed.
   */
  void arrange(int[] order) {
    long[] copy = spareColumn();
    for (long[] column : columns) {
      System.arraycopy(column, 0, copy, 0, size);
      gather(copy, order, 0, size, column);
    }
    for (int row = 0; row < size; row++) {
      order[row] = row;
    }
  }

  /** Keeps only these rows, which rise, and whose text lies in the order of their cells. */
  void retain(int[] kept, int count) {
    for (long[] column : columns) {
      gather(column, kept, 0, count, column);
    }
    size = count;
    textSize = 0;
    for (int row = 0; row < count && textFields.length > 0; row++) {
      int start = offset(cell(row, textFields[0]));
      pullText(row, start, start + textLength(row));
    }
  }

  /**
   * Turns the lengths in the text fields of the next rows into cells, for text that will follow the
   * present text, and returns its length.
   */
  long placeTexts(int count) {
    long end = textSize;
    for (int row = size; row < size + count; row++) {
      for (int field : textFields) {
        long length = columns[field][row] & 0xffffffffL;
        columns[field][row] = end << 32 | length;
        end += length;
      }
    }
    return end - textSize;
  }

  /** Copies a row over another. */
  void copy(int from, int to) {
    for (long[] column : columns) {
      column[to] = column[from];
    }
  }

  /** Becomes a copy of the first {@code fields} fields of a row. */
  void copyOf(Rows source, int row, int fields) {
    clear();
    for (int field = 0; field < fields; field++) {
      long cell = source.cell(row, field);
      if (isText[field]) {
        setText(0, field, source.text, offset(cell), length(cell));
      } else {
        setNumber(0, field, cell);
      }
    }
  }

  /** Moves a row's text, which lies in a range beyond {@link #textSize}, down to there. */
  void pullText(int row, int from, int to) {
    System.arraycopy(text, from, text, textSize, to - from);
    for (int field : textFields) {
      long cell = cell(row, field);
      setNumber(row, field, textCell(Math.max(0, offset(cell) - from + textSize), length(cell)));
    }
    textSize += to - from;
  }

  void blank(int from, int to) {
    for (long[] column : columns) {
      Arrays.fill(column, from, to, 0);
    }
  }

  /** Whether two rows are equal in their first {@code fields} fields. */
  boolean same(int row, Rows other, int otherRow, int fields) {
    for (int field = 0; field < fields; field++) {
      long cell = cell(row, field);
      long otherCell = other.cell(otherRow, field);
      if (isText[field] ? compareText(cell, other, otherCell) != 0 : cell != otherCell) {
        return false;
      }
    }
    return true;
  }

  /** The bytes of text in a row. */
  int textLength(int row) {
    int total = 0;
    for (int field : textFields) {
      total += length(cell(row, field));
    }
    return total;
  }

  /** How many of some listed rows there are up to the one that takes their text to a limit. */
  int rowsWithText(int[] order, int from, int most, int textBytes) {
    if (textFields.length == 0) {
      return most;
    }
    int count = 0;
    for (long total = 0; count < most && total < textBytes; count++) {
      total += textLength(order[from + count]);
    }
    return count;
  }

  /** Copies a row's texts end to end, and returns where they end. */
  int copyTexts(int row, byte[] into, int start) {
    int at = start;
    for (int field : textFields) {
      long cell = columns[field][row];
      if (length(cell) <= COPY_SLACK) {
        // Two words cost less than a call whose branches depend on the length.
        Words.put(into, at, Words.at(text, offset(cell)));
        Words.put(into, at + Long.BYTES, Words.at(text, offset(cell) + Long.BYTES));
      } else {
        System.arraycopy(text, offset(cell), into, at, length(cell));
      }
      at += length(cell);
    }
    return at;
  }

  /** Up to eight bytes of text as a big-endian word, padded with zeros. */
  long word(int offset, int length) {
    return Long.reverseBytes(Words.first(Words.at(text, offset), length));
  }

  /** 1 if the first is smaller, or else 0, with no branch for the processor to guess wrong. */
  static int less(long first, long second) {
    long difference = first - second;
    return (int) ((difference ^ ((first ^ second) & (difference ^ first))) >>> 63);
  }

  /** A number that never falls as the rows rise: their first field, or its first bytes. */
  long prefix(int row) {
    long cell = columns[0][row];
    return isText[0] ? word(offset(cell), length(cell)) ^ Long.MIN_VALUE : cell;
  }

  /** Compares two rows' fields from {@code firstField} up to, but not including, {@code end}. */
  int compare(int row, Rows other, int otherRow, int firstField, int end) {
    for (int field = firstField; field < end; field++) {
      long cell = columns[field][row];
      long otherCell = other.columns[field][otherRow];
      int order =
          isText[field] ? compareText(cell, other, otherCell) : Long.compare(cell, otherCell);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  int compareText(long cell, Rows other, long otherCell) {
    int offset = offset(cell);
    int length = length(cell);
    int otherOffset = offset(otherCell);
    int otherLength = length(otherCell);
    long word = word(offset, length);
    long otherWord = other.word(otherOffset, otherLength);
    if (word != otherWord) {
      return Long.compareUnsigned(word, otherWord);
    }
    if (length <= Long.BYTES || otherLength <= Long.BYTES) {
      return length - otherLength;
    }
    return Arrays.compareUnsigned(
        text, offset, offset + length, other.text, otherOffset, otherOffset + otherLength);
  }
}
