package org.deskfarm.format.text;

import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Set;
import org.deskfarm.format.wire.TextOptions;

/** Finds mistakes in the options for reading text, before a job is submitted. */
public final class TextOptionsCheck {
  private TextOptionsCheck() {}

  /**
   * The options as readers expect them: {@code tab} and {@code \t} become a tab.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static TextOptions checked(TextOptions options) {
    String delimiter =
        Set.of("tab", "\\t").contains(options.getDelimiter()) ? "\t" : options.getDelimiter();
    require(
        delimiter.length() <= 1 && RecordScanner.DELIMITERS.contains(delimiter),
        "--delimiter must be a comma, a semicolon, a bar (|) or the word tab.");
    require(options.getSkipRows() >= 0, "--skip-rows can't be negative.");
    require(
        Set.of("", ".", ",").contains(options.getDecimalMark()),
        "--decimal-mark must be a point or a comma.");
    require(
        options.getEncoding().isEmpty() || Charset.forName(options.getEncoding(), null) != null,
        "--encoding must name a character set, such as windows-1252 or UTF-16LE.");
    require(
        options.getDateFormat().isEmpty() || readsWholeDates(options.getDateFormat()),
        "--date-format must be a pattern with a day, a month and a year, such as dd/MM/yyyy or"
            + " M/d/yy.");
    return options.toBuilder().setDelimiter(delimiter).build();
  }

  /** A parser of dates that refuses 31 February rather than moving it. */
  public static DateTimeFormatter dateFormat(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        // Strict parsing wants an era with "yyyy", which is how everyone writes a year.
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  private static boolean readsWholeDates(String pattern) {
    var date = LocalDate.of(2024, 11, 23);
    try {
      DateTimeFormatter format = dateFormat(pattern);
      return LocalDate.parse(format.format(date.atStartOfDay(ZoneOffset.UTC)), format).equals(date);
    } catch (IllegalArgumentException | DateTimeException e) {
      return false;
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
