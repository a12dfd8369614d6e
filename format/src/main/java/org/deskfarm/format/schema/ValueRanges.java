package org.deskfarm.format.schema;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;

/**
 * Reads and writes {@code FileSummary.ranges}: for each column of numbers, dates or times, its
 * least value and the distance to its greatest. Text has no range, so the seats hold none of it.
 */
public final class ValueRanges {
  /** Every seat holds them for every file, so later columns have none. */
  public static final int MOST_RANGES = 100;

  private static final long UNKNOWN = -1;

  private ValueRanges() {}

  /** Takes a range, if it is known, for each column. */
  public static List<Long> pack(List<TypedColumn> columns, List<Optional<ValueRange>> ranges) {
    List<Long> packed = new ArrayList<>();
    for (int place = 0; place < columns.size() && packed.size() < 2 * MOST_RANGES; place++) {
      TypedColumn column = columns.get(place);
      if (hasRange(column.getType())) {
        Optional<Long> least = ranges.get(place).flatMap(range -> packValue(column, range.least()));
        Optional<Long> greatest =
            ranges.get(place).flatMap(range -> packValue(column, range.greatest()));
        packed.addAll(
            least.isPresent() && greatest.isPresent()
                ? List.of(least.get(), greatest.get() - least.get())
                : List.of(0L, UNKNOWN));
      }
    }
    return packed;
  }

  /** Gives a range, if it is known, for each column. */
  public static List<Optional<ValueRange>> unpack(List<TypedColumn> columns, List<Long> packed) {
    List<Optional<ValueRange>> ranges = new ArrayList<>();
    int at = 0;
    for (TypedColumn column : columns) {
      boolean listed = hasRange(column.getType()) && at + 1 < packed.size();
      long least = listed ? packed.get(at++) : 0;
      long distance = listed ? packed.get(at++) : UNKNOWN;
      ranges.add(
          distance == UNKNOWN
              ? Optional.empty()
              : Optional.of(
                  new ValueRange(
                      unpackValue(column, least), unpackValue(column, least + distance))));
    }
    return ranges;
  }

  public static boolean hasRange(ColumnType type) {
    return switch (type) {
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> ColumnTypes.isExact(type) || ColumnTypes.isFloating(type);
    };
  }

  private static Optional<Long> packValue(TypedColumn column, BigDecimal value) {
    if (ColumnTypes.isFloating(column.getType())) {
      return Optional.of(Double.doubleToLongBits(value.doubleValue()));
    } else if (column.getType() == ColumnType.DATE) {
      return Optional.of(value.longValue() / ValueRange.MICROS_PER_DAY);
    }
    BigInteger digits = value.setScale(column.getScale()).unscaledValue();
    return digits.bitLength() < Long.SIZE ? Optional.of(digits.longValue()) : Optional.empty();
  }

  private static BigDecimal unpackValue(TypedColumn column, long packed) {
    if (column.getType() == ColumnType.DATE) {
      return BigDecimal.valueOf(packed * ValueRange.MICROS_PER_DAY);
    }
    return ColumnTypes.isFloating(column.getType())
        ? BigDecimal.valueOf(Double.longBitsToDouble(packed))
        : BigDecimal.valueOf(packed, column.getScale());
  }
}
