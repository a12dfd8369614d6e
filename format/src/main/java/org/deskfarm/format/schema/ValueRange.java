package org.deskfarm.format.schema;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.deskfarm.format.wire.TypedColumn;

/**
 * The least and the greatest value of a column. Dates and timestamps count microseconds from 1970,
 * and times from midnight.
 */
public record ValueRange(BigDecimal least, BigDecimal greatest) {
  public static final long MICROS_PER_DAY = 86_400_000_000L;

  public ValueRange union(ValueRange other) {
    return new ValueRange(least.min(other.least), greatest.max(other.greatest));
  }

  /** A value, as these count it, in the plain spelling of its type. */
  public static String spell(TypedColumn column, BigDecimal value) {
    if (ColumnTypes.isExact(column.getType())) {
      return value.setScale(column.getScale()).toPlainString();
    }
    var moment =
        LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC)
            .plus(value.longValue(), ChronoUnit.MICROS);
    String time = DateTimeFormatter.ISO_LOCAL_TIME.format(moment);
    return switch (column.getType()) {
      case DATE -> moment.toLocalDate().toString();
      case TIME -> value.longValue() == MICROS_PER_DAY ? "24:00:00" : time;
      case TIMESTAMP -> moment.toLocalDate() + " " + time;
      case TIMESTAMPTZ -> moment.toLocalDate() + " " + time + "+00";
      case FLOAT -> Float.toString(value.floatValue());
      default -> Double.toString(value.doubleValue());
    };
  }

  /** The most digits that a value has before its decimals. */
  public int wholeDigits() {
    BigDecimal largest = least.abs().max(greatest.abs());
    return Math.max(0, largest.precision() - largest.scale());
  }
}
