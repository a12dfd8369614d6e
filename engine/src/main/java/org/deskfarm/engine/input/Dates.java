package org.deskfarm.engine.input;

import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.text.TextOptionsCheck;

/**
 * Reads dates: YYYY-MM-DD fast, and other spellings where only one reading is possible. A date is
 * passed around as a long, with its year above its epoch day.
 */
final class Dates {
  private static final int FIRST_YEAR = 1900;
  private static final int YEARS = 256;
  private static final int LAST_YEAR = 9999;

  /** The epoch day on which each month from {@link #FIRST_YEAR} starts. */
  private static final int[] MONTH_STARTS = new int[12 * YEARS + 1];

  static {
    MONTH_STARTS[0] = (int) LocalDate.of(FIRST_YEAR, 1, 1).toEpochDay();
    for (int i = 0; i < 12 * YEARS; i++) {
      MONTH_STARTS[i + 1] =
          MONTH_STARTS[i] + Month.of(1 + i % 12).length(Year.isLeap(FIRST_YEAR + i / 12));
    }
  }

  /** Built only if a file has a date that isn't plain. */
  private static final class Spellings {
    static final List<DateTimeFormatter> CERTAIN =
        Stream.of(
                "yyyy-M-d",
                "yyyy/M/d",
                "yyyy.M.d",
                "yyyyMMdd",
                "d-MMM-yyyy",
                "d MMM yyyy",
                "d MMMM yyyy",
                "ddMMMyyyy",
                "MMM d[,] yyyy",
                "MMMM d[,] yyyy")
            .map(TextOptionsCheck::dateFormat)
            .toList();

    /** Spreadsheets and databases add this to a plain date. */
    static final Pattern MIDNIGHT = Pattern.compile("[T ]0?0:00(:00(\\.0+)?)?Z?$");

    static final Pattern YEAR_FIRST = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  }

  private final String pattern;
  private final List<DateTimeFormatter> given;

  /** False if the given pattern reads YYYY-MM-DD in some other way. */
  private final boolean plainIsIso;

  Dates(String pattern) {
    this.pattern = pattern;
    given = pattern.isEmpty() ? List.of() : List.of(TextOptionsCheck.dateFormat(pattern));
    plainIsIso = pattern.isEmpty() || firstReading("2001-02-03", given) == NOT_PLAIN;
  }

  static int epochDay(long date) {
    return (int) date;
  }

  static int year(long date) {
    return (int) (date >> Integer.SIZE);
  }

  /** A real date as YYYY-MM-DD, perhaps in quotes, or else {@code NOT_PLAIN}. */
  long plain(byte[] bytes, int from, int to) {
    int quote = bytes[from] == '"' ? 1 : 0;
    long written = Digits.date(bytes, from + quote, to - quote);
    return written == NOT_PLAIN ? NOT_PLAIN : inCalendar(written);
  }

  /** The real date that a {@link Digits#date} stands for, or else {@code NOT_PLAIN}. */
  long inCalendar(long written) {
    int year = Digits.year(written);
    int month = Digits.month(written) - 1;
    int day = Digits.day(written) - 1;
    if (year < FIRST_YEAR || year >= FIRST_YEAR + YEARS || month < 0 || month >= 12 || day < 0) {
      return NOT_PLAIN;
    }
    int index = 12 * (year - FIRST_YEAR) + month;
    int epochDay = MONTH_STARTS[index] + day;
    return plainIsIso && epochDay < MONTH_STARTS[index + 1] ? pack(year, epochDay) : NOT_PLAIN;
  }

  long parse(Column column, Text text) {
    String written = text.toString().strip();
    if (written.isEmpty()) {
      throw new BadRecordException(column + " is empty, and a date is needed");
    }
    long date = firstReading(written, given);
    if (date == NOT_PLAIN && plainIsIso) {
      String day = Spellings.MIDNIGHT.matcher(written).replaceFirst("");
      date = firstReading(day, given);
      date = date != NOT_PLAIN ? date : firstReading(day, Spellings.CERTAIN);
    }
    if (date != NOT_PLAIN) {
      return date;
    }
    if (Spellings.YEAR_FIRST.matcher(written).matches()) {
      throw Numbers.bad(column, written, "is not a date in the calendar");
    }
    throw Numbers.bad(
        column,
        written,
        pattern.isEmpty()
            ? "is not a date as YYYY-MM-DD; give its spelling, as in --date-format dd/MM/yyyy or"
                + " --date-format MM/dd/yyyy"
            : "is not a date as --date-format " + pattern);
  }

  private static long firstReading(String written, List<DateTimeFormatter> formats) {
    for (DateTimeFormatter format : formats) {
      try {
        LocalDate date = LocalDate.parse(written, format);
        if (date.getYear() <= LAST_YEAR) {
          return pack(date.getYear(), (int) date.toEpochDay());
        }
      } catch (DateTimeParseException e) {
        // The next spelling may fit.
      }
    }
    return NOT_PLAIN;
  }

  private static long pack(int year, int epochDay) {
    return (long) year << Integer.SIZE | Integer.toUnsignedLong(epochDay);
  }
}
