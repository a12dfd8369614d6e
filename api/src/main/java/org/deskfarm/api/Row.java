package org.deskfarm.api;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;

/**
 * A row of a CSV file that has a header. It can be read only until {@code map} returns.
 *
 * <p>The accessors are strict: a missing column, or a value that is empty or not of the type asked
 * for, throws {@link BadRecordException}. Those that return a primitive allocate nothing for
 * plainly written values.
 */
public interface Row extends InputRecord {
  /** The names in this file's header, in order. */
  List<String> columnNames();

  /** Whether this file has the column. */
  boolean has(Column column);

  /** Whether the value is empty. */
  default boolean isEmpty(Column column) {
    return peekText(column).isEmpty();
  }

  /** The value without its quotes. */
  default Text getText(Column column) {
    return peekText(column).copy(true);
  }

  /** As {@link #getText} without the copy: a view that the next row changes, so never keep it. */
  Text peekText(Column column);

  default String getString(Column column) {
    return peekText(column).toString();
  }

  /** A whole number that fits in 64 bits. */
  long getLong(Column column);

  /** The number in an id, which must have the serial's prefix and just its number of digits. */
  default long getLong(Serial serial) {
    return serial.parse(peekText(serial.column()));
  }

  /** A finite decimal number. */
  double getDouble(Column column);

  /** A number exactly as it was written, with its own decimals. */
  BigDecimal getDecimal(Column column);

  /**
   * A number times ten to the {@code decimals}, exactly: with 2, 12.5 gives 1250 cents. Sums of
   * these are exact, in any order. A number that has more decimals is refused, not rounded.
   */
  long getScaled(Column column, int decimals);

  /** A date, as days since 1970-01-01. */
  int getEpochDay(Column column);

  /** The year of a date. The whole date is checked. */
  int getYear(Column column);

  default LocalDate getDate(Column column) {
    return LocalDate.ofEpochDay(getEpochDay(column));
  }
}
