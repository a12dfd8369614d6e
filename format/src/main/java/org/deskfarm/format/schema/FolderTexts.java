package org.deskfarm.format.schema;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/** The numbers, dates and times that DuckDB finds in folders' names. */
public final class FolderTexts {
  private static final Pattern WHOLE = Pattern.compile("0|-?[1-9]\\d{0,37}|-0\\d{0,18}");
  private static final Pattern MOMENT =
      Pattern.compile(
          "(?<year>\\d{2,5})(?<gap>[- ])(?<month>\\d\\d?)\\k<gap>(?<day>\\d\\d?)(["
              + " T](?<hour>\\d\\d?):(?<minute>\\d\\d?)(:(?<second>\\d\\d?)(?<fraction>\\.\\d*)?)?(Z|"
              + " UTC|[-+]\\d\\d(:?\\d\\d)?)?)?");

  private FolderTexts() {}

  /** Whether a partition's value is read back in its type. */
  public static boolean fits(@Nullable String text, TypedColumn column) {
    ColumnType type = column.getType();
    if (text == null || type == ColumnType.VARCHAR) {
      return true;
    } else if (type == ColumnType.BOOLEAN) {
      return text.equals("true") || text.equals("false");
    } else if (type == ColumnType.DATE) {
      return typeOf(text) == ColumnType.DATE;
    }
    return WHOLE.matcher(text).matches()
        && (ColumnTypes.bits(type) == 0
            ? new BigDecimal(text).precision() <= column.getPrecision()
            : new BigInteger(text).bitLength() < ColumnTypes.bits(type));
  }

  static ColumnType typeOf(String text) {
    if (WHOLE.matcher(text).matches()) {
      return new BigInteger(text).bitLength() < Long.SIZE ? ColumnType.BIGINT : ColumnType.VARCHAR;
    } else if (micros(text).isEmpty()) {
      return ColumnType.VARCHAR;
    }
    return text.contains(":") ? ColumnType.TIMESTAMP : ColumnType.DATE;
  }

  /** Of a text that fits the type. */
  static Optional<BigDecimal> number(String text, ColumnType type) {
    return switch (type) {
      case VARCHAR, BOOLEAN -> Optional.empty();
      case DATE, TIMESTAMP -> micros(text);
      default -> Optional.of(new BigDecimal(text));
    };
  }

  /** As DuckDB's TIMESTAMP, it is the clock's time whatever zone follows. */
  private static Optional<BigDecimal> micros(String text) {
    Matcher moment = MOMENT.matcher(text);
    if (!moment.matches()) {
      return Optional.empty();
    }
    try {
      var day = LocalDate.of(part(moment, "year"), part(moment, "month"), part(moment, "day"));
      var time = LocalTime.of(part(moment, "hour"), part(moment, "minute"), part(moment, "second"));
      var seconds =
          new BigDecimal(
              time.toSecondOfDay() + Optional.ofNullable(moment.group("fraction")).orElse(""));
      return Optional.of(
          BigDecimal.valueOf(
              day.toEpochDay() * ValueRange.MICROS_PER_DAY
                  + seconds.movePointRight(6).longValue()));
    } catch (DateTimeException onlyText) {
      return Optional.empty();
    }
  }

  private static int part(Matcher moment, String name) {
    String digits = moment.group(name);
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}
