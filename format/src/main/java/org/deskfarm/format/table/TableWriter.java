package org.deskfarm.format.table;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import org.deskfarm.format.column.ColumnCodec;

/** Turns rows of delimited text into {@link Table}s. The same rows always give the same bytes. */
public final class TableWriter implements AutoCloseable {
  /** With fewer rows, the columns' own headers eat what they would save. */
  private static final int FEWEST_ROWS = 64;

  /** More than a column needs for its kind, its sizes and zstd's framing. */
  private static final int COLUMN_OVERHEAD = 128;

  private final Grid grid;
  private final Dictionary dictionary = new Dictionary();
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
  private final ColumnCodec codec = new ColumnCodec();
  private ByteBuffer out = ByteBuffer.allocate(0);
  private long[] values = {};
  private byte[] joined = {};

  public TableWriter(byte delimiter) {
    grid = new Grid(delimiter);
  }

  /**
   * Encodes the regular rows that the text starts with, and returns how many of its bytes they are:
   * 0 if they are too few to make a table.
   */
  public int encode(byte[] text, int offset, int length) {
    grid.split(text, offset, length);
    if (grid.rows < FEWEST_ROWS || grid.columns < 2) {
      return 0;
    }
    reserve();
    long lines = grid.rows;
    for (int row = 0; row < grid.rows; row++) {
      lines += grid.innerLines[row];
    }
    out.clear().put(Table.VERSION).put(grid.delimiter).put(flags());
    out.putInt(grid.columns).putInt(grid.rows).putInt((int) lines);
    int start = beginPart();
    pack(grid.innerLines, grid.rows);
    endPart(start);
    for (int column = 0; column < grid.columns; column++) {
      start = beginPart();
      writeColumn(grid.column(column), grid.rows);
      endPart(start);
    }
    return grid.length;
  }

  /** The last table is the first {@link #size} of these. */
  public byte[] bytes() {
    return out.array();
  }

  public int size() {
    return out.position();
  }

  @Override
  public void close() {
    compressor.close();
  }

  private byte flags() {
    return (byte)
        ((grid.returns ? Table.RETURNS : 0)
            | (grid.quotes ? 0 : Table.NO_QUOTES)
            | (grid.mostQuotedDelimiters < grid.columns - 1 ? Table.NO_QUOTED_ROWS : 0));
  }

  private void reserve() {
    int perColumn = 2 * ColumnCodec.maxBytes(grid.rows) + COLUMN_OVERHEAD;
    int most = (grid.columns + 1) * perColumn + (int) Zstd.compressBound(grid.length);
    if (out.capacity() < most) {
      out = ByteBuffer.allocate(most + most / 8);
    }
    if (values.length < grid.rows) {
      values = new long[grid.rows + grid.rows / 8];
    }
    if (joined.length < grid.length) {
      joined = new byte[grid.length + grid.length / 8];
    }
  }

  private void writeColumn(Cells cells, int rows) {
    Numeral numeral = Numeral.parse(cells, rows, values);
    if (numeral != null) {
      numeral.write(out.put(TableColumn.NUMERALS));
      pack(values, rows);
    } else if (dictionary.encode(cells, rows, values)) {
      out.put(TableColumn.CODES);
      pack(values, rows);
      writeTexts(dictionary.entries, dictionary.size);
    } else {
      out.put(TableColumn.TEXTS);
      writeTexts(cells, rows);
    }
  }

  private void writeTexts(Cells cells, int count) {
    int total = 0;
    for (int i = 0; i < count; i++) {
      values[i] = cells.length(i);
      System.arraycopy(cells.bytes, cells.start(i), joined, total, cells.length(i));
      total += cells.length(i);
    }
    out.putInt(count);
    pack(values, count);
    int at = out.position();
    out.position(
        at + compressor.compressByteArray(out.array(), at, out.remaining(), joined, 0, total));
  }

  private void pack(long[] numbers, int count) {
    codec.forget();
    codec.write(numbers, count, out);
  }

  private int beginPart() {
    return out.putInt(0).position();
  }

  private void endPart(int start) {
    out.putInt(start - Integer.BYTES, out.position() - start);
  }
}
