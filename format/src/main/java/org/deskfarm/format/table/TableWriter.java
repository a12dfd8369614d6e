package org.deskfarm.format.table;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.deskfarm.format.column.ColumnCodec;
import org.jspecify.annotations.Nullable;

/** Turns rows of delimited text into {@link Table}s. The same rows always give the same bytes. */
public final class TableWriter implements AutoCloseable {
  /** With fewer rows, the columns' own headers eat what they would save. */
  private static final int FEWEST_ROWS = 64;

  /** More than a column needs for its kind, its form, its sizes and zstd's framing. */
  private static final int COLUMN_OVERHEAD = 512;

  private final Grid grid;
  private final Dictionary dictionary = new Dictionary();
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
  private final ColumnCodec codec = new ColumnCodec();
  private ByteBuffer out = ByteBuffer.allocate(0);
  private final Blanks blanks = new Blanks();
  private final long[][] parts = new long[Template.MOST_PARTS][];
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
    out.put(Table.VERSION).put(grid.delimiter).put(flags());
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

  /** For so many packed runs, and for the text of a column. */
  private void makeRoom(int runs, int rows) {
    int most =
        runs * ColumnCodec.maxBytes(rows) + COLUMN_OVERHEAD + (int) Zstd.compressBound(grid.length);
    if (out.remaining() < most) {
      out = ByteBuffer.allocate(2 * (out.position() + most)).put(out.flip());
    }
  }

  private void reserve() {
    out.clear();
    makeRoom(1, grid.rows);
    if (values.length < grid.rows) {
      values = new long[grid.rows + grid.rows / 8];
      Arrays.setAll(parts, _ -> new long[values.length]);
    }
    if (joined.length < grid.length) {
      joined = new byte[grid.length + grid.length / 8];
    }
  }

  private @Nullable Form formOf(Cells cells, int rows) {
    Form form = Numeral.parse(cells, rows, parts);
    form = form != null ? form : Decimal.parse(cells, rows, parts[0], values);
    return form != null ? form : Template.parse(cells, rows, parts);
  }

  private void writeParts(Form form, int count) {
    form.write(out);
    for (int part = 0; part < form.parts(); part++) {
      pack(parts[part], count);
    }
  }

  private void writeColumn(Cells cells, int rows) {
    makeRoom(Template.MOST_PARTS + 1, rows);
    Form form = formOf(cells, rows);
    if (form != null) {
      out.put(form.kind());
      writeParts(form, rows);
    } else if (blanks.separate(cells, rows)
        && (form = formOf(blanks.filled, blanks.filledCount)) != null) {
      out.put((byte) (form.kind() | TableColumn.HAS_BLANKS));
      out.putLong(blanks.spelling).put((byte) blanks.length);
      pack(blanks.flags, rows);
      writeParts(form, blanks.filledCount);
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
