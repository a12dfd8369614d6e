package org.deskfarm.cli.jobs;

import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import org.deskfarm.cli.text.Units;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code --deadline}. */
final class Deadlines implements ITypeConverter<Deadlines.Deadline> {
  /** {@code atMillis} is the moment, if a time of day was given, and otherwise 0. */
  record Deadline(Duration left, long atMillis) {
    static final Deadline NONE = new Deadline(Duration.ZERO, 0);
  }

  private static final DateTimeFormatter TIME_OF_DAY =
      DateTimeFormatter.ofPattern("H:mm[:ss]").withResolverStyle(ResolverStyle.STRICT);

  @Override
  public Deadline convert(String text) {
    ZonedDateTime now = ZonedDateTime.now(ZoneId.systemDefault());
    Duration left = until(text, now);
    return new Deadline(left, text.contains(":") ? now.plus(left).toInstant().toEpochMilli() : 0);
  }

  /** A time of day means its next occurrence. */
  static Duration until(String text, ZonedDateTime now) {
    try {
      if (!text.contains(":")) {
        Duration duration = Units.parseDuration(text);
        if (duration.isZero()) {
          throw new TypeConversionException("a deadline must be later than now");
        }
        return duration;
      }
      LocalTime time = LocalTime.parse(text, TIME_OF_DAY);
      ZonedDateTime today = now.with(time);
      return Duration.between(now, today.isAfter(now) ? today : now.plusDays(1).with(time));
    } catch (DateTimeParseException | IllegalArgumentException e) {
      throw new TypeConversionException(
          "'" + text + "' is neither a time of day, such as 06:30, nor a duration, such as 90m");
    }
  }
}
