package org.deskfarm.format.table;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.scan.Words;

/**
 * Whole rows of delimited text, stored by column. A job decodes only the columns that it asks for,
 * and parses no number; anyone else gets the very bytes back. One object serves table after table.
 * docs/formats/tables.md has the layout.
 */
public final class Table {
  static final byte VERSION = 1;

  /** Fields up to this long are copied as two words, whatever follows them. */
  private static final int SHORT_FIELD = 2 * Long.BYTES;

  private final List<TableColumn> columns = new ArrayList<>();
  private byte[] stored = {};
  private ByteBuffer innerLines = ByteBuffer.allocate(0);
  private long[] lineOffsets = {};
  private boolean hasLineOffsets;
  private byte delimiter;
  private boolean returns;
  private int columnCount;
  private int rows;
  private int lines;
  private int textLength;

  /** Where to put a stored table of this size, before {@link #load}. */
  public byte[] buffer(int size) {
    if (stored.length < size + ColumnCodec.SLACK) {
      stored = new byte[size + size / 4 + ColumnCodec.SLACK];
    }
    return stored;
  }

  public void load(int size, int textLength) {
    ByteBuffer in = ByteBuffer.wrap(stored, 0, size);
    byte version = in.get();
    if (version != VERSION) {
      throw new IllegalStateException("a table has format " + version + ", not " + VERSION);
    }
    this.textLength = textLength;
    delimiter = in.get();
    returns = in.get() == 1;
    columnCount = in.getInt();
    rows = in.getInt();
    lines = in.getInt();
    innerLines = nextPart(in);
    hasLineOffsets = false;
    for (int column = 0; column < columnCount; column++) {
      if (column == columns.size()) {
        columns.add(new TableColumn());
      }
      columns.get(column).load(nextPart(in), rows);
    }
  }

  public byte delimiter() {
    return delimiter;
  }

  public int columnCount() {
    return columnCount;
  }

  public int rows() {
    return rows;
  }

  /** More than the rows, if some fields hold line ends. */
  public int lines() {
    return lines;
  }

  public int textLength() {
    return textLength;
  }

  public TableColumn column(int index) {
    return columns.get(index);
  }

  /** How many of the table's lines come before a row. */
  public long linesBefore(int row) {
    if (!hasLineOffsets) {
      lineOffsets = new long[rows];
      ColumnCodec.read(innerLines, rows, lineOffsets);
      long line = 0;
      for (int i = 0; i < rows; i++) {
        long inner = lineOffsets[i];
        lineOffsets[i] = line;
        line += 1 + inner;
      }
      hasLineOffsets = true;
    }
    return lineOffsets[row];
  }

  /** Writes the rows as they were: {@link #textLength} bytes. */
  public void spell(byte[] into, int offset) {
    Cells[] fields = new Cells[columnCount];
    for (int column = 0; column < columnCount; column++) {
      fields[column] = column(column).cells();
    }
    int at = offset;
    for (int row = 0; row < rows; row++) {
      at = spellRow(fields, row, into, at, offset + textLength - SHORT_FIELD);
    }
    if (at != offset + textLength) {
      throw new IllegalStateException("a table's rows are not as long as its frame says");
    }
  }

  private int spellRow(Cells[] fields, int row, byte[] into, int offset, int lastShortCopy) {
    int at = offset;
    for (Cells field : fields) {
      int start = field.start(row);
      int length = field.length(row);
      if (length <= SHORT_FIELD && at <= lastShortCopy) {
        Words.put(into, at, Words.at(field.bytes, start));
        Words.put(into, at + Long.BYTES, Words.at(field.bytes, start + Long.BYTES));
      } else {
        System.arraycopy(field.bytes, start, into, at, length);
      }
      at += length;
      into[at++] = delimiter;
    }
    if (returns) {
      into[at++ - 1] = '\r';
    }
    into[at - 1] = '\n';
    return at;
  }

  private static ByteBuffer nextPart(ByteBuffer in) {
    int length = in.getInt();
    ByteBuffer part = in.duplicate().limit(in.position() + length);
    in.position(part.limit());
    return part;
  }
}
