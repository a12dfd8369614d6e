package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import org.deskfarm.format.scan.Words;

/**
 * Records in memory: one cell for each field, row after row. A number is its own cell. A text's
 * cell holds its offset and length in one shared array of bytes.
 */
public final class Rows {
  final int width;
  final int keyFields;
  final boolean[] isText;
  final int[] textFields;

  long[] cells;
  int size;

  /** Always has eight spare bytes after {@link #textSize}, so text can be read a word at a time. */
  byte[] text = new byte[Long.BYTES];

  int textSize;

  /** Empty, with room for one row. */
  public Rows(Layout layout) {
    width = layout.fields();
    keyFields = layout.keyFields();
    isText = new boolean[width];
    int[] found = new int[width];
    int count = 0;
    for (int field = 0; field < width; field++) {
      isText[field] = layout.types().get(field) == Layout.Type.TEXT;
      if (isText[field]) {
        found[count++] = field;
      }
    }
    textFields = Arrays.copyOf(found, count);
    cells = new long[width];
  }

  public long cell(int row, int field) {
    return cells[row * width + field];
  }

  public void setNumber(int row, int field, long value) {
    cells[row * width + field] = value;
  }

  /** Sets a field of the first {@code count} rows. */
  void setColumn(int field, long[] values, int count) {
    for (int row = 0, at = field; row < count; row++, at += width) {
      cells[at] = values[row];
    }
  }

  public void setText(int row, int field, byte[] bytes, int offset, int length) {
    reserveText(length);
    System.arraycopy(bytes, offset, text, textSize, length);
    cells[row * width + field] = textCell(textSize, length);
    textSize += length;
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

  /** Clears the rows and gives up their memory. */
  void release() {
    clear();
    cells = new long[width];
    text = new byte[Long.BYTES];
  }

  /** Makes room for this many more rows. */
  void reserveRows(int count) {
    int needed = (size + count) * width;
    if (needed > cells.length) {
      cells = Arrays.copyOf(cells, Math.max(needed, 2 * cells.length));
    }
  }

  void reserveText(int length) {
    int needed = Math.addExact(textSize + Long.BYTES, length);
    if (needed > text.length) {
      text = Arrays.copyOf(text, Math.max(needed, 2 * text.length));
    }
  }

  /** Appends rows of a decoded block, whose text lies in the order of its cells. */
  void append(Rows block, int from, int to) {
    reserveRows(to - from);
    System.arraycopy(block.cells, from * width, cells, size * width, (to - from) * width);
    if (textFields.length > 0 && from < to) {
      int start = offset(block.cell(from, textFields[0]));
      long last = block.cell(to - 1, textFields[textFields.length - 1]);
      int length = offset(last) + length(last) - start;
      reserveText(length);
      System.arraycopy(block.text, start, text, textSize, length);
      long shift = (long) (textSize - start) << 32;
      for (int field : textFields) {
        for (int row = size; row < size + to - from; row++) {
          cells[row * width + field] += shift;
        }
      }
      textSize += length;
    }
    size += to - from;
  }

  /** Copies a row over another. */
  void copy(int from, int to) {
    System.arraycopy(cells, from * width, cells, to * width, width);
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

  void blankFirst(int count) {
    Arrays.fill(cells, 0, count * width, 0);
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

  /** Up to eight bytes of text as a big-endian word, padded with zeros. */
  long word(int offset, int length) {
    return Long.reverseBytes(Words.first(Words.at(text, offset), length));
  }

  /** Compares two rows' fields from {@code firstField} up to, but not including, {@code end}. */
  int compare(int row, Rows other, int otherRow, int firstField, int end) {
    int base = row * width;
    int otherBase = otherRow * width;
    for (int field = firstField; field < end; field++) {
      long cell = cells[base + field];
      long otherCell = other.cells[otherBase + field];
      int order =
          isText[field] ? compareText(cell, other, otherCell) : Long.compare(cell, otherCell);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private int compareText(long cell, Rows other, long otherCell) {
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
