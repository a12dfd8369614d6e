package org.deskfarm.format.table;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;

/**
 * Whole rows of delimited text, stored by column. A job decodes only the columns that it asks for,
 * and parses no number; anyone else gets the very bytes back. One object serves table after table.
 * docs/formats/tables.md has the layout. Whatever decodes may throw {@link MalformedException}.
 */
public final class Table {
  static final byte VERSION = 2;

  // The flags. Version 1 has the first only.
  static final int RETURNS = 1;
  static final int NO_QUOTES = 2;
  static final int NO_QUOTED_ROWS = 4;

  /** It bounds what a reader allocates, since a constant column takes no bytes for its rows. */
  public static final int MOST_TEXT_BYTES = 256 << 10;

  static final String CUT_SHORT = "a table is cut short";
  static final String WRONG_LENGTH = "a table's rows are not as long as its frame says";
  private static final int HEADER_BYTES = 3 + 3 * Integer.BYTES;

  private final List<TableColumn> columns = new ArrayList<>();
  private byte[] stored = {};
  private int storedSize;
  private int storedChecksum;
  private ByteBuffer innerLines = ByteBuffer.allocate(0);
  private long[] lineOffsets = {};
  private boolean hasLineOffsets;
  private byte delimiter;
  private byte flags;
  private boolean returns;
  private int columnCount;
  private int rows;
  private int lines;
  private int textLength;

  /** What the columns that are still to be decoded may hold between them. */
  private int textLeft;

  /** Where to put a stored table of this size, before {@link #load}. */
  public byte[] buffer(int size) {
    if (stored.length < size + ColumnCodec.SLACK) {
      stored = new byte[size + size / 4 + ColumnCodec.SLACK];
    }
    return stored;
  }

  public void load(int size, int textLength) {
    storedSize = size;
    storedChecksum = checksum();
    ByteBuffer in = ByteBuffer.wrap(stored, 0, size);
    MalformedException.unless(size >= HEADER_BYTES, CUT_SHORT);
    byte version = in.get();
    if (version < 1 || version > VERSION) {
      throw new MalformedException("a table has format " + version + ", not " + VERSION);
    }
    this.textLength = textLength;
    textLeft = textLength;
    delimiter = in.get();
    flags = in.get();
    returns = (flags & RETURNS) != 0;
    columnCount = in.getInt();
    rows = in.getInt();
    lines = in.getInt();
    // Each field has a delimiter or a line end after it.
    MalformedException.unless(
        columnCount > 0
            && rows > 0
            && rows <= lines
            && Math.max(lines, (long) columnCount * rows) <= textLength
            && textLength <= MOST_TEXT_BYTES,
        "a table has impossible counts of columns, rows or bytes");
    innerLines = nextPart(in);
    hasLineOffsets = false;
    for (int column = 0; column < columnCount; column++) {
      if (column == columns.size()) {
        columns.add(new TableColumn(this));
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

  public boolean mayHaveQuotes() {
    return (flags & NO_QUOTES) == 0;
  }

  /** Whether a field may hold a line break and a whole row's delimiters. */
  public boolean mayQuoteWholeRows() {
    return lines > rows && (flags & NO_QUOTED_ROWS) == 0;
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
    new RowSpeller(this, returns).spell(into, offset);
  }

  /**
   * Whether the stored bytes, and the numbers that have been decoded from them, are as they were. A
   * job's code can reach neither, so only the PC's memory can have changed them.
   */
  public boolean isIntact() {
    boolean intact = storedChecksum == checksum();
    for (int column = 0; column < columnCount; column++) {
      intact &= columns.get(column).isIntact();
    }
    return intact;
  }

  private int checksum() {
    var crc = new CRC32C();
    crc.update(stored, 0, storedSize);
    return (int) crc.getValue();
  }

  /** A column is about to unpack this much text. */
  void claimText(long bytes) {
    MalformedException.unless(bytes <= textLeft, WRONG_LENGTH);
    textLeft -= (int) bytes;
  }

  private static ByteBuffer nextPart(ByteBuffer in) {
    MalformedException.unless(in.remaining() >= Integer.BYTES, CUT_SHORT);
    int length = in.getInt();
    MalformedException.unless(length > 0 && length <= in.remaining(), CUT_SHORT);
    ByteBuffer part = in.duplicate().limit(in.position() + length);
    in.position(part.limit());
    return part;
  }
}
