package org.deskfarm.format.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.declared.DeadLines;
import org.jspecify.annotations.Nullable;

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

  // The parts. The head is the header, the text's length, and whether a column is all figures.
  private static final int HEAD = 0;
  private static final int INNER_LINES = 1;
  private static final int FIRST_COLUMN = 2;
  private static final int HEAD_BYTES = HEADER_BYTES + Integer.BYTES + 1;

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

  /** Fewer than those that are stored, if some are left out. */
  private int shownRows;

  // Each row that is left out, unless it is past the shown ones, and the row that takes its place.
  private int[] holes = {};
  private int[] fillers = {};
  private int moves;

  /** Of the holes and their fillers, each taken as it was worked out. */
  private long movesChecksum;

  private int holeCount;

  private int textLength;

  /** What the columns that are still to be decoded may hold between them. */
  private int textLeft;

  /** Null if the table was loaded whole. */
  private @Nullable TableParts parts;

  private @Nullable RowSpeller speller;

  private final BitSet fetched = new BitSet();
  private boolean hasFigures;
  private Function<IOException, RuntimeException> unchecked = UncheckedIOException::new;

  /**
   * Kept, since a job's code lies between a column's first use and the task, and may swallow it.
   */
  private @Nullable RuntimeException failure;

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
    parts = null;
    ByteBuffer in = ByteBuffer.wrap(stored, 0, size);
    readHeader(in, textLength);
    innerLines = nextPart(in);
    hasFigures = false;
    for (int column = 0; column < columnCount; column++) {
      slot(column).load(nextPart(in), rows);
      hasFigures |= slot(column).holdsOnlyFigures();
    }
  }

  /** Fetches only the head, and each column when it is first asked for. */
  public void load(TableParts parts) throws IOException {
    this.parts = parts;
    fetched.clear();
    int length = textLength(parts);
    ByteBuffer head = parts.get(HEAD);
    readHeader(head, length);
    hasFigures = head.get(head.limit() - 1) != 0;
    MalformedException.unless(parts.count() == FIRST_COLUMN + columnCount, CUT_SHORT);
    if (!parts.isIntact(HEAD)) {
      throw new CorruptionException("a table");
    }
  }

  /** Says what to throw when a column can't be fetched. */
  public void failWith(Function<IOException, RuntimeException> unchecked) {
    this.unchecked = unchecked;
  }

  /** Loads a stored table, and gives its head, its line ends and each column, as views of it. */
  public List<ByteBuffer> parts(byte[] table, int textLength) {
    System.arraycopy(table, 0, buffer(table.length), 0, table.length);
    load(table.length, textLength);
    ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES).put(table, 0, HEADER_BYTES);
    List<ByteBuffer> all = new ArrayList<>();
    all.add(head.putInt(textLength).put((byte) (hasFigures ? 1 : 0)).flip());
    ByteBuffer in = ByteBuffer.wrap(table).position(HEADER_BYTES);
    while (all.size() < FIRST_COLUMN + columnCount) {
      all.add(nextPart(in));
    }
    return all;
  }

  public static int textLength(TableParts parts) throws IOException {
    ByteBuffer head = parts.get(HEAD);
    MalformedException.unless(head.remaining() == HEAD_BYTES, CUT_SHORT);
    int length = head.getInt(head.position() + HEADER_BYTES);
    MalformedException.unless(length > 0 && length <= MOST_TEXT_BYTES, WRONG_LENGTH);
    return length;
  }

  /** Of a stored table. */
  public static int columnCount(byte[] table) {
    return ByteBuffer.wrap(table).getInt(HEADER_BYTES - 3 * Integer.BYTES);
  }

  private void readHeader(ByteBuffer in, int textLength) {
    MalformedException.unless(in.remaining() >= HEADER_BYTES, CUT_SHORT);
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
    shownRows = rows;
    moves = 0;
    holeCount = 0;
    movesChecksum = 0;
    hasLineOffsets = false;
    failure = null;
  }

  public byte delimiter() {
    return delimiter;
  }

  byte flags() {
    return flags;
  }

  public int columnCount() {
    return columnCount;
  }

  public int rows() {
    return shownRows;
  }

  /**
   * Leaves out the rows that start on dead lines. Each one's place is taken by a row from the end,
   * so the cost is only that of the dead rows. To be called before any column is asked for.
   */
  public void leaveOut(DeadLines dead, long firstLine) {
    long end = firstLine + lines;
    int count = 0;
    int row = 0;
    for (long line = dead.firstFrom(firstLine); line < end; line = dead.firstFrom(line + 1)) {
      row = lines == rows ? (int) (line - firstLine) : rowOn(line - firstLine, row);
      holes = count < holes.length ? holes : Arrays.copyOf(holes, 2 * count + 1);
      movesChecksum += (long) row * (2 * count + 1);
      holes[count++] = row;
    }
    holeCount = count;
    shownRows = rows - count;
    fillers = fillers.length < count ? new int[holes.length] : fillers;
    int filler = rows - 1;
    for (int last = count - 1; moves <= last && holes[moves] < shownRows; moves++) {
      for (; holes[last] == filler; last--) {
        filler--;
      }
      movesChecksum += (long) filler * (2 * moves + 1);
      fillers[moves] = filler--;
    }
    if (hasLineOffsets) {
      fillHoles(lineOffsets);
    }
  }

  private int rowOn(long line, int from) {
    // It lies no further back than the table has inner lines, and those are few as a rule.
    int least = Math.clamp(line - (lines - rows), from, rows);
    int row = Arrays.binarySearch(lineOffsets(), least, Math.clamp(line + 1, least, rows), line);
    MalformedException.unless(row >= 0, "no row starts on a line that is dead");
    return row;
  }

  /** For a value of each stored row. */
  void fillHoles(long[] values) {
    for (int move = 0; move < moves; move++) {
      values[holes[move]] = values[fillers[move]];
    }
  }

  void fillHoles(int[] values) {
    for (int move = 0; move < moves; move++) {
      values[holes[move]] = values[fillers[move]];
    }
  }

  boolean hasHoles() {
    return moves > 0;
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
    if (parts != null && !fetched.get(FIRST_COLUMN + index)) {
      slot(index).load(fetch(parts, FIRST_COLUMN + Objects.checkIndex(index, columnCount)), rows);
      fetched.set(FIRST_COLUMN + index);
    }
    return columns.get(index);
  }

  /** Whether every field of some column starts with a digit or a minus, quotes aside. */
  public boolean hasColumnOfFigures() {
    return hasFigures;
  }

  /** How many of the table's lines come before a row. */
  public long linesBefore(int row) {
    return lineOffsets()[Objects.checkIndex(row, rows)];
  }

  private long[] lineOffsets() {
    if (!hasLineOffsets) {
      lineOffsets = lineOffsets.length < rows ? new long[rows + rows / 8] : lineOffsets;
      ColumnCodec.read(parts == null ? innerLines : fetch(parts, INNER_LINES), rows, lineOffsets);
      long line = 0;
      for (int i = 0; i < rows; i++) {
        long inner = lineOffsets[i];
        lineOffsets[i] = line;
        line += 1 + inner;
      }
      fillHoles(lineOffsets);
      hasLineOffsets = true;
    }
    return lineOffsets;
  }

  /** Writes the rows as they were: {@link #textLength} bytes. */
  public void spell(byte[] into, int offset) {
    if (parts != null) {
      // The text doesn't need them, but whoever reads all of a table must find any damage to it.
      var _ = fetch(parts, INNER_LINES);
    }
    speller = speller == null ? new RowSpeller() : speller;
    speller.spell(this, returns, into, offset);
  }

  /**
   * Whether the stored bytes, and the numbers that have been decoded from them, are as they were. A
   * job's code can reach neither, so only the PC's memory can have changed them.
   */
  public boolean isIntact() {
    if (failure != null) {
      throw failure;
    }
    boolean intact =
        parts == null
            ? storedChecksum == checksum()
            : !hasLineOffsets || parts.isIntact(INNER_LINES);
    for (int column = 0; column < columnCount; column++) {
      if (parts == null) {
        intact &= columns.get(column).isIntact();
      } else if (fetched.get(FIRST_COLUMN + column)) {
        intact &= parts.isIntact(FIRST_COLUMN + column) && columns.get(column).isIntact();
      }
    }
    return intact && weigh(holes, holeCount) + weigh(fillers, moves) == movesChecksum;
  }

  private static long weigh(int[] rows, int count) {
    long sum = 0;
    for (int at = 0; at < count; at++) {
      sum += (long) rows[at] * (2 * at + 1);
    }
    return sum;
  }

  private TableColumn slot(int column) {
    while (columns.size() <= column) {
      columns.add(new TableColumn(this));
    }
    return columns.get(column);
  }

  private ByteBuffer fetch(TableParts from, int part) {
    try {
      return from.get(part);
    } catch (IOException e) {
      RuntimeException thrown = unchecked.apply(e);
      failure = thrown;
      throw thrown;
    }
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
