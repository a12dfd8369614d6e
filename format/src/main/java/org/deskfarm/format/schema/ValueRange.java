package org.deskfarm.format.schema;

import java.math.BigDecimal;

/**
 * The least and the greatest value of a column. Dates and timestamps count microseconds from 1970,
 * and times from midnight.
 */
public record ValueRange(BigDecimal least, BigDecimal greatest) {
  public static final long MICROS_PER_DAY = 86_400_000_000L;

  public ValueRange union(ValueRange other) {
    return new ValueRange(least.min(other.least), greatest.max(other.greatest));
  }

  /** The most digits that a value has before its decimals. */
  public int wholeDigits() {
    BigDecimal largest = least.abs().max(greatest.abs());
    return Math.max(0, largest.precision() - largest.scale());
  }
}
