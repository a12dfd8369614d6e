package org.deskfarm.format.table;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link Table}. It is decoded when it is first asked for, into arrays that are
 * reused for the next table.
 */
public final class TableColumn {
  // How a column is stored.
  static final byte NUMERALS = 0;
  static final byte CODES = 1;
  static final byte TEXTS = 2;

  private static final String WRONG_COUNT = "a column has the wrong number of texts";
  private static final String WRONG_LENGTH = "a column's text is not as long as its fields";

  private final Table table;
  private final Cells cells = new Cells();
  private final Cells entries = new Cells();
  private ByteBuffer stored = ByteBuffer.allocate(0);
  private long[] values = {};
  private long[] lengths = {};
  private int rows;
  private byte kind;
  private @Nullable Numeral numeral;
  private boolean hasValues;
  private long sumOfValues;
  private boolean hasCells;

  TableColumn(Table table) {
    this.table = table;
  }

  void load(ByteBuffer stored, int rows) {
    this.stored = stored;
    this.rows = rows;
    kind = stored.get();
    MalformedException.unless(kind >= NUMERALS && kind <= TEXTS, "a column is of no known kind");
    numeral = kind == NUMERALS ? Numeral.read(stored) : null;
    hasValues = false;
    hasCells = false;
  }

  /** Each row's value, if every field is a plain whole number. */
  public long @Nullable [] numbers() {
    return numeral != null && numeral.isBare() && !numeral.isDate() ? values() : null;
  }

  /** Each row's value as {@code Digits.date} gives it, if every field is written YYYY-MM-DD. */
  public long @Nullable [] dates() {
    return numeral != null && numeral.isBare() && numeral.isDate() ? values() : null;
  }

  /** Each row's number, if every field is this prefix and then just so many digits. */
  public long @Nullable [] serials(byte[] prefix, int digits) {
    if (numeral == null || !numeral.isPaddedAfter(prefix, digits)) {
      return null;
    }
    long[] numbers = values();
    long largest = Math.powExact(10L, digits) - 1;
    long outside = 0;
    for (int row = 0; row < rows; row++) {
      outside |= numbers[row] | (largest - numbers[row]);
    }
    return outside < 0 ? null : numbers;
  }

  /** True only if every field starts with a digit or a minus, quotes aside. */
  public boolean holdsOnlyFigures() {
    return numeral != null && numeral.isBare();
  }

  public Cells cells() {
    if (!hasCells) {
      if (numeral != null) {
        numeral.spell(values(), rows, cells);
      } else if (kind == CODES) {
        lookUp(values());
      } else {
        MalformedException.unless(readTexts(cells) == rows, WRONG_COUNT);
      }
      hasCells = true;
    }
    return cells;
  }

  boolean isIntact() {
    return !hasValues || sumOfValues == sum();
  }

  private long sum() {
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      sum += values[row];
    }
    return sum;
  }

  private long[] values() {
    if (!hasValues) {
      values = atLeast(values, rows);
      ColumnCodec.read(stored, rows, values);
      sumOfValues = sum();
      hasValues = true;
    }
    return values;
  }

  private void lookUp(long[] codes) {
    int count = readTexts(entries);
    cells.reserveRows(rows);
    cells.bytes = entries.bytes;
    for (int row = 0; row < rows; row++) {
      MalformedException.unless(codes[row] >= 0 && codes[row] < count, "a code has no text");
      cells.starts[row] = entries.start((int) codes[row]);
      cells.ends[row] = entries.end((int) codes[row]);
    }
  }

  /** Returns how many there are. */
  private int readTexts(Cells into) {
    MalformedException.unless(stored.remaining() >= Integer.BYTES, Table.CUT_SHORT);
    int count = stored.getInt();
    MalformedException.unless(count > 0 && count <= rows, WRONG_COUNT);
    lengths = atLeast(lengths, count);
    ColumnCodec.read(stored, count, lengths);
    into.reserveRows(count);
    long end = Cells.MARGIN;
    for (int i = 0; i < count; i++) {
      into.starts[i] = (int) end;
      end += Integer.toUnsignedLong((int) lengths[i]);
      into.ends[i] = (int) end;
    }
    table.claimText(end - Cells.MARGIN);
    unpack(into, (int) end - Cells.MARGIN);
    return count;
  }

  private void unpack(Cells into, int total) {
    into.reserveBytes(total);
    try {
      long unpacked =
          Zstd.decompressByteArray(
              into.bytes,
              Cells.MARGIN,
              total,
              stored.array(),
              stored.position(),
              stored.remaining());
      MalformedException.unless(unpacked == total, WRONG_LENGTH);
    } catch (ZstdException e) {
      throw new MalformedException("a column's text does not decompress: " + e.getMessage());
    }
  }

  private static long[] atLeast(long[] array, int length) {
    return array.length < length ? new long[length + length / 8] : array;
  }
}
