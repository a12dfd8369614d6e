package org.deskfarm.format.text;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DateTimeFormatter} pattern, read as people mean it: MM/dd/yyyy also reads 5/7/2024, a
 * time of day may be missing, and 31 February is refused rather than moved.
 */
public final class DatePattern {
  /** Quoted text is matched first, so that its letters are left alone. */
  private static final Pattern YEAR = Pattern.compile("'[^']*'|([yu]+)");

  private static final Pattern SEPARATED_PAIR =
      Pattern.compile("'[^']*'|(?<![A-Za-z])(?:(d)d|(M)M)(?![A-Za-z])");
  private static final Pattern LONE_LETTER =
      Pattern.compile("'[^']*'|((?<![dp])d(?!d)|(?<![Mp])M(?!M))");
  private static final Pattern TIME_AT_END = Pattern.compile("(,? +|'T'|:)[Hhk][^yuMd]*$");

  private static final Pattern WORD = Pattern.compile("[A-Za-z]+");
  private static final DateTimeFormatter ZONE_NAME = formatter("z");

  private final List<DateTimeFormatter> fullYears = new ArrayList<>();
  private final List<DateTimeFormatter> shortYears = new ArrayList<>();

  /**
   * A date as it was written. A two-digit year is given as one from 2000 to 2099.
   *
   * @param time if the pattern read one: a space, and then as in ISO 8601. A zone that has no one
   *     offset stays as it was written. Null if what it read makes no time, as hh without AM or PM
   */
  public record Reading(LocalDate date, boolean twoDigitYear, @Nullable String time) {}

  /**
   * @throws IllegalArgumentException if it is no pattern
   */
  public DatePattern(String pattern) {
    String unpadded =
        SEPARATED_PAIR
            .matcher(pattern)
            .replaceAll(pair -> pair.group().startsWith("'") ? "$0" : pair.group().substring(1));
    String dateAlone = TIME_AT_END.matcher(unpadded).replaceFirst("");
    for (String form :
        dateAlone.equals(unpadded) ? List.of(unpadded) : List.of(dateAlone, unpadded)) {
      fullYears.add(formatter(withYear(form, "yyyy")));
      if (!form.contains("yyyy") && !form.contains("uuuu")) {
        shortYears.add(formatter(withYear(form, "yy")));
      }
    }
  }

  /** Whether the pattern has a day, a month and a year. */
  public static boolean readsWholeDates(String pattern) {
    var date = LocalDate.of(2024, 11, 23);
    try {
      String written = formatter(pattern).format(date.atStartOfDay(ZoneOffset.UTC));
      Reading reading = new DatePattern(pattern).read(written);
      return reading != null && reading.date().equals(date);
    } catch (IllegalArgumentException | DateTimeException e) {
      return false;
    }
  }

  public @Nullable Reading read(String written) {
    Reading reading = first(fullYears, written, false);
    return reading != null ? reading : first(shortYears, written, true);
  }

  private static @Nullable Reading first(
      List<DateTimeFormatter> formats, String written, boolean twoDigitYear) {
    for (DateTimeFormatter format : formats) {
      try {
        // Most misfits show here, without the cost of an exception.
        var end = new ParsePosition(0);
        if (format.parseUnresolved(written, end) != null && end.getIndex() == written.length()) {
          TemporalAccessor parsed = format.parse(written);
          return new Reading(LocalDate.from(parsed), twoDigitYear, time(parsed, written));
        }
      } catch (DateTimeException e) {
        // The next form may fit.
      }
    }
    return null;
  }

  private static @Nullable String time(TemporalAccessor parsed, String written) {
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (time == null) {
      return Stream.of(ChronoField.values())
              .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field))
          ? null
          : "";
    }
    return " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time) + zone(parsed, written);
  }

  private static String zone(TemporalAccessor parsed, String written) {
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    ZoneId zone = parsed.query(TemporalQueries.zoneId());
    if (offset != null || zone == null) {
      return offset == null ? "" : offset.toString();
    }
    // Java picks one of the places that call their time CST, and the autumn has an hour twice.
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(LocalDateTime.from(parsed));
    if (written.toUpperCase(Locale.ROOT).contains(zone.getId().toUpperCase(Locale.ROOT))
        && (zone.getId().contains("/") || zone.getRules().isFixedOffset())) {
      return offsets.size() == 1 ? offsets.getFirst().toString() : " " + zone.getId();
    }
    return " "
        + WORD.matcher(written)
            .results()
            .map(MatchResult::group)
            .filter(DatePattern::isZoneName)
            .findFirst()
            .orElse(zone.getId());
  }

  private static boolean isZoneName(String word) {
    var end = new ParsePosition(0);
    return ZONE_NAME.parseUnresolved(word, end) != null && end.getIndex() == word.length();
  }

  private static String withYear(String pattern, String year) {
    return YEAR.matcher(pattern)
        .replaceAll(
            found -> found.group(1) == null ? Matcher.quoteReplacement(found.group()) : year);
  }

  private static DateTimeFormatter formatter(String pattern) {
    var builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    // Left to itself, Java takes any number of digits for a day, as in the invoice 001/02/2024.
    int done = 0;
    for (MatchResult letter : LONE_LETTER.matcher(pattern).results().toList()) {
      if (letter.group(1) != null) {
        ChronoField field =
            letter.group().equals("d") ? ChronoField.DAY_OF_MONTH : ChronoField.MONTH_OF_YEAR;
        builder
            .appendPattern(pattern.substring(done, letter.start()))
            .appendValue(field, 1, 2, SignStyle.NOT_NEGATIVE);
        done = letter.end();
      }
    }
    return builder
        .appendPattern(pattern.substring(done))
        // Strict parsing wants an era with "yyyy", which is how everyone writes a year.
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
