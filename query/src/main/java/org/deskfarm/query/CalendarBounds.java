package org.deskfarm.query;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.query.ValueBounds.Between;
import org.deskfarm.query.ValueBounds.BetweenTexts;
import org.deskfarm.query.ValueBounds.Unbounded;

/** The bounds of the functions by which people pick a year or a month. */
final class CalendarBounds {
  private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();

  // Only years of four digits are in order when they are spelled.
  private static final BigDecimal FIRST = parse("1000-01-01");
  private static final BigDecimal LAST = parse("9999-12-31");

  private static final Pattern ORDERED_FORMAT = Pattern.compile("%Y([-/]?%m([-/]?%d)?)?");

  private CalendarBounds() {}

  /** Throws {@link DateTimeException} unless it is a plain date or timestamp, in UTC. */
  static BigDecimal parse(String constant) {
    return micros(
        constant.indexOf(' ') < 0
            ? LocalDate.parse(constant).atStartOfDay()
            : LocalDateTime.parse(constant.replace(' ', 'T')));
  }

  static ValueBounds of(PlanExpression call, List<ValueBounds> arguments) {
    String function = call.getFunction().toLowerCase(Locale.ROOT);
    Between moments = null;
    String word = function;
    for (int at = 0; at < arguments.size(); at++) {
      if (arguments.get(at) instanceof Between range
          && ValueBounds.isMoment(call.getArguments(at).getType())) {
        moments = range;
      } else if (call.getArguments(at).hasConstant()) {
        word = call.getArguments(at).getConstant();
      } else {
        return new Unbounded();
      }
    }
    if (moments == null
        || arguments.size() > 2
        || moments.least().compareTo(FIRST) < 0
        || moments.greatest().compareTo(LAST) > 0) {
      return new Unbounded();
    }
    return switch (function) {
      case "year", "quarter", "month", "day", "date_part", "datepart" ->
          part(word.toLowerCase(Locale.ROOT), moments);
      case "date_trunc", "datetrunc" -> truncated(word.toLowerCase(Locale.ROOT), moments);
      case "strftime" ->
          ORDERED_FORMAT.matcher(word).matches()
              ? new BetweenTexts(spelled(word, moments.least()), spelled(word, moments.greatest()))
              : new Unbounded();
      default -> new Unbounded();
    };
  }

  static ValueBounds truncated(String unit, Between moments) {
    TemporalField within =
        switch (unit) {
          case "year" -> ChronoField.DAY_OF_YEAR;
          case "quarter" -> IsoFields.DAY_OF_QUARTER;
          case "month" -> ChronoField.DAY_OF_MONTH;
          default -> null;
        };
    return within == null && !unit.equals("day")
        ? new Unbounded()
        : mapped(
            moments, day -> micros((within == null ? day : day.with(within, 1)).atStartOfDay()));
  }

  /** A month rises only within a year, and a day within a month. */
  private static ValueBounds part(String unit, Between moments) {
    LocalDate first = day(moments.least());
    LocalDate last = day(moments.greatest());
    boolean oneYear = first.getYear() == last.getYear();
    TemporalField field =
        switch (unit) {
          case "year" -> ChronoField.YEAR;
          case "quarter" -> oneYear ? IsoFields.QUARTER_OF_YEAR : null;
          case "month" -> oneYear ? ChronoField.MONTH_OF_YEAR : null;
          case "day" ->
              oneYear && first.getMonth() == last.getMonth() ? ChronoField.DAY_OF_MONTH : null;
          default -> null;
        };
    return field == null
        ? new Unbounded()
        : mapped(moments, day -> BigDecimal.valueOf(day.get(field)));
  }

  private static Between mapped(Between moments, Function<LocalDate, BigDecimal> rising) {
    return new Between(rising.apply(day(moments.least())), rising.apply(day(moments.greatest())));
  }

  private static String spelled(String format, BigDecimal micros) {
    String[] parts = day(micros).toString().split("-", -1);
    return format.replace("%Y", parts[0]).replace("%m", parts[1]).replace("%d", parts[2]);
  }

  private static LocalDate day(BigDecimal micros) {
    return LocalDate.ofEpochDay(Math.floorDiv(micros.longValue(), ValueRange.MICROS_PER_DAY));
  }

  private static BigDecimal micros(LocalDateTime moment) {
    return BigDecimal.valueOf(ChronoUnit.MICROS.between(EPOCH, moment));
  }
}
