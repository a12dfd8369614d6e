package org.deskfarm.engine.input.feed;

import com.google.protobuf.UnsafeByteOperations;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.parquet.ParquetBatch;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.format.scan.Words;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;

/** A column of the block that a {@link TableFeed} is filling. */
final class FedColumn {
  /** A block ends early once its texts are so long. */
  static final int ENOUGH_TEXT_BYTES = 4_000_000;

  /** DuckDB is given a text's first words whole. */
  private static final int TEXT_SLACK = 2 * Long.BYTES;

  final TypedColumn type;

  /** Among the columns of the file at hand. */
  int place;

  private BlockColumn values;

  FedColumn(SqlColumn column) {
    SqlType wanted = column.getType();
    type =
        TypedColumn.newBuilder()
            .setName(column.getName())
            .setType(ColumnType.valueOf(wanted.getKind().name()))
            .setPrecision(wanted.getPrecision())
            .setScale(wanted.getScale())
            .build();
    values = RowBlock.of(List.of(column)).columns().getFirst();
  }

  static boolean areFull(List<FedColumn> columns) {
    long bytes = 0;
    for (FedColumn column : columns) {
      bytes += column.values.textBytes;
    }
    return bytes >= ENOUGH_TEXT_BYTES;
  }

  void start(BlockColumn into) {
    values = into;
    into.resize(RowBlock.MOST_ROWS);
    into.count = 0;
    into.textBytes = 0;
  }

  /** Whether it is a whole number, or a decimal that fits a long. */
  boolean isShortExact() {
    return ColumnTypes.isExact(type.getType()) && !isWide();
  }

  void addNulls(int count) {
    int from = values.count;
    values.count += count;
    Arrays.fill(values.nulls, from, values.count, 1);
    Arrays.fill(values.low, from, values.count, 0);
    Arrays.fill(values.high, from, values.count, 0);
  }

  /** So many times over. The column's type is that of the value, or a wider one. */
  void add(FolderValue value, int count) {
    if (value.text() == null || count == 0) {
      addNulls(count);
      return;
    }
    switch (type.getType()) {
      case VARCHAR -> addBytes(value.bytes(), 0, value.bytes().length, false);
      case BOOLEAN -> add(value.text().equals("true") ? 1 : 0);
      case FLOAT, DOUBLE -> addReal(value.number().orElseThrow().doubleValue());
      case DATE -> add(value.number().orElseThrow().longValueExact() / ValueRange.MICROS_PER_DAY);
      default -> add(value.number().orElseThrow().setScale(type.getScale()).unscaledValue());
    }
    int from = values.count;
    values.count += count - 1;
    Arrays.fill(values.nulls, from, values.count, 0);
    Arrays.fill(values.low, from, values.count, values.low[from - 1]);
    Arrays.fill(values.high, from, values.count, values.high[from - 1]);
  }

  void add(long value) {
    add(value, value >> 63);
  }

  void add(BigInteger unscaled) {
    add(unscaled.longValue(), unscaled.shiftRight(Long.SIZE).longValue());
  }

  /** DuckDB turns the first bit over, so that they sort as signed numbers. */
  void add(UUID value) {
    add(value.getLeastSignificantBits(), value.getMostSignificantBits() ^ Long.MIN_VALUE);
  }

  private void add(long low, long high) {
    int at = values.count++;
    values.nulls[at] = 0;
    values.low[at] = low;
    values.high[at] = high;
  }

  void addReal(double value) {
    add(
        type.getType() == ColumnType.FLOAT
            ? Float.floatToRawIntBits((float) value)
            : Double.doubleToRawLongBits(value));
  }

  /**
   * Adds values that each fit a long.
   *
   * @param marked {@code Digits.NOT_PLAIN} among them stands for NULL
   */
  void addAll(long[] numbers, int from, int count, boolean marked) {
    long[] low = values.low;
    long[] nulls = values.nulls;
    int first = values.count;
    int end = first + count;
    values.count = end;
    System.arraycopy(numbers, from, low, first, count);
    if (marked) {
      for (int at = first; at < end; at++) {
        // Only the least long is negative both as it is and when negated.
        long isNull = (low[at] & -low[at]) >>> 63;
        nulls[at] = isNull;
        low[at] &= isNull - 1;
      }
    } else {
      Arrays.fill(nulls, first, end, 0);
    }
    if (isWide()) {
      for (int at = first; at < end; at++) {
        values.high[at] = low[at] >> 63;
      }
    }
  }

  /** Makes NULL of the value that was added so many before the end. */
  void clear(int beforeEnd) {
    int at = values.count - beforeEnd;
    values.nulls[at] = 1;
    values.low[at] = 0;
    values.high[at] = 0;
  }

  /** Throws {@link BadRecordException} if the column is text and the bytes aren't. */
  void addBytes(byte[] bytes, int start, int length, boolean knownAscii) {
    if (!knownAscii) {
      requireText(bytes, start, length);
    }
    add(length, keep(bytes, start, length));
  }

  private void requireText(byte[] bytes, int start, int length) {
    if (type.getType() == ColumnType.VARCHAR
        && !UnsafeByteOperations.unsafeWrap(bytes, start, length).isValidUtf8()) {
      throw new BadRecordException("the text isn't UTF-8; put the file with its --encoding");
    }
  }

  /**
   * Adds fields as they were written, an empty one as NULL. Returns false unless they are ASCII.
   */
  boolean addAscii(Cells cells, int from, int count) {
    int least = Integer.MAX_VALUE;
    int greatest = 0;
    for (int row = from; row < from + count; row++) {
      least = Math.min(least, cells.start(row));
      greatest = Math.max(greatest, cells.end(row));
    }
    if (!Words.areAscii(cells.bytes(), least, greatest)) {
      return false;
    }
    int shift = keep(cells.bytes(), least, greatest - least) - least;
    long[] lengths = values.low;
    long[] starts = values.high;
    long[] nulls = values.nulls;
    int ahead = values.count - from;
    for (int row = from; row < from + count; row++) {
      int length = cells.end(row) - cells.start(row);
      lengths[ahead + row] = length;
      starts[ahead + row] = (long) cells.start(row) + shift;
      nulls[ahead + row] = (length - 1L) >>> 63;
    }
    values.count += count;
    return true;
  }

  /**
   * Takes CSV's quotes off the last so many texts.
   *
   * @param keepsEmpty a pair of quotes is empty text, and not NULL
   */
  void unquote(int count, boolean keepsEmpty, RowSplitter splitter) {
    var value = new Text();
    for (int at = values.count - count; at < values.count; at++) {
      int start = (int) values.high[at];
      if (values.text[start] == '"' && values.low[at] > 0) {
        byte[] written = values.text;
        splitter.value(written, start, start + (int) values.low[at], value);
        boolean inPlace = value.length() == values.low[at] - 2;
        values.high[at] =
            inPlace ? start + 1L : keep(value.bytes(), value.offset(), value.length());
        values.low[at] = value.length();
        values.nulls[at] = value.isEmpty() && !keepsEmpty ? 1 : 0;
      }
    }
  }

  /** Adds a Parquet batch's strings, and checks them as {@link #addBytes} does. */
  void addStrings(ParquetBatch batch, int from, int count) {
    int first = values.count;
    int firstByte = values.textBytes;
    int least = Integer.MAX_VALUE;
    int greatest = 0;
    for (int at = from; at < from + count; at++) {
      least = batch.length(at) == 0 ? least : Math.min(least, batch.start(at));
      greatest = Math.max(greatest, batch.start(at) + batch.length(at));
    }
    least = Math.min(least, greatest);
    int kept = keep(batch.text(), least, greatest - least);
    for (int at = 0; at < count; at++) {
      values.nulls[first + at] = batch.isNull(from + at) ? 1 : 0;
      values.low[first + at] = batch.length(from + at);
      values.high[first + at] = (long) kept + Math.max(0, batch.start(from + at) - least);
    }
    values.count += count;
    if (!Words.areAscii(values.text, firstByte, values.textBytes)) {
      for (int at = first; at < values.count; at++) {
        requireText(values.text, (int) values.high[at], (int) values.low[at]);
      }
    }
  }

  BadRecordException named(BadRecordException cause) {
    return new BadRecordException(
        "in the column " + BadRecordException.quote(type.getName()) + ", " + cause.getMessage());
  }

  private boolean isWide() {
    return values.layout == BlockColumn.Layout.WIDE;
  }

  private int keep(byte[] bytes, int start, int length) {
    int at = values.textBytes;
    values.textBytes += length;
    if (values.text.length < values.textBytes + TEXT_SLACK) {
      values.text =
          Arrays.copyOf(values.text, values.textBytes + values.textBytes / 2 + TEXT_SLACK);
    }
    System.arraycopy(bytes, start, values.text, at, length);
    return at;
  }
}
