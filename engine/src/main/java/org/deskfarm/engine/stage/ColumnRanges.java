package org.deskfarm.engine.stage;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.schema.ValueRanges;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.sql.block.BlockColumn;

/** The least and the greatest value of each column of numbers, dates or times in a written file. */
final class ColumnRanges {
  /** Past these lie infinity, and years that no calendar here has. */
  private static final long MOST_MICROS = 200_000_000_000_000_000L;

  private final List<TypedColumn> columns;
  private final List<Integer> ranged;
  private final long[] least;
  private final long[] greatest;

  /** Those that have a value which no range can hold. */
  private final BitSet unbounded = new BitSet();

  ColumnRanges(List<TypedColumn> columns) {
    this.columns = columns;
    ranged = placesIn(columns);
    least = new long[ranged.size()];
    greatest = new long[ranged.size()];
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
  }

  /** Of the columns that get a range. One of another type than it is stored in gets none. */
  static List<Integer> placesIn(List<TypedColumn> columns) {
    return IntStream.range(0, columns.size())
        .filter(place -> ValueRanges.hasRange(columns.get(place).getType()))
        .limit(ValueRanges.MOST_RANGES)
        .filter(
            place ->
                columns.get(place).getType() != ColumnType.FLOAT
                    && !columns.get(place).getOriginalType().startsWith("U"))
        .boxed()
        .toList();
  }

  /** Takes some rows of just those columns, in their own types. */
  void add(List<BlockColumn> typed, int from, int to) {
    for (int at = 0; at < typed.size(); at++) {
      BlockColumn column = typed.get(at);
      boolean real = columns.get(ranged.get(at)).getType() == ColumnType.DOUBLE;
      boolean wide = column.layout == BlockColumn.Layout.WIDE;
      long low = least[at];
      long high = greatest[at];
      for (int row = from; row < to; row++) {
        if (column.nulls[row] == 0) {
          long value = real ? inOrder(column.low[row]) : column.low[row];
          low = Math.min(low, value);
          high = Math.max(high, value);
          if (wide && column.high[row] != value >> 63) {
            unbounded.set(at);
          }
        }
      }
      least[at] = low;
      greatest[at] = high;
    }
  }

  /** For {@code FileSummary.ranges}. */
  List<Long> packed() {
    List<Optional<ValueRange>> ranges =
        new ArrayList<>(Collections.nCopies(columns.size(), Optional.empty()));
    for (int at = 0; at < ranged.size(); at++) {
      TypedColumn column = columns.get(ranged.get(at));
      Optional<BigDecimal> last = value(column, greatest[at]);
      if (least[at] <= greatest[at] && !unbounded.get(at)) {
        ranges.set(
            ranged.get(at),
            value(column, least[at]).flatMap(first -> last.map(end -> new ValueRange(first, end))));
      }
    }
    return ValueRanges.pack(columns, ranges);
  }

  private static Optional<BigDecimal> value(TypedColumn column, long held) {
    if (ColumnTypes.isExact(column.getType())) {
      return Optional.of(BigDecimal.valueOf(held, column.getScale()));
    } else if (column.getType() == ColumnType.DOUBLE) {
      return Optional.of(Double.longBitsToDouble(inOrder(held)))
          .filter(Double::isFinite)
          .map(BigDecimal::valueOf);
    }
    long unit = column.getType() == ColumnType.DATE ? ValueRange.MICROS_PER_DAY : 1;
    return held < -MOST_MICROS / unit || held > MOST_MICROS / unit
        ? Optional.empty()
        : Optional.of(BigDecimal.valueOf(held * unit));
  }

  /** Makes a double's bits sort as its value does, and back again. */
  private static long inOrder(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }
}
