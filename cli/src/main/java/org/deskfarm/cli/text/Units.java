package org.deskfarm.cli.text;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.format.ByteSizes;

/** Sizes and times, as people type and read them. MB and GB are decimal. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([a-z]*)");
  private static final Pattern BIT_RATE =
      Pattern.compile("(\\d+(?:\\.\\d+)? ?[kKmMgGtT])(?:b/s|bps|bit|bit/s)");
  private static final Map<String, Long> BYTES =
      Map.ofEntries(
          Map.entry("", 1L),
          Map.entry("b", 1L),
          Map.entry("k", 1_000L),
          Map.entry("kb", 1_000L),
          Map.entry("m", 1_000_000L),
          Map.entry("mb", 1_000_000L),
          Map.entry("g", 1_000_000_000L),
          Map.entry("gb", 1_000_000_000L),
          Map.entry("t", 1_000_000_000_000L),
          Map.entry("tb", 1_000_000_000_000L),
          Map.entry("kib", 1L << 10),
          Map.entry("mib", 1L << 20),
          Map.entry("gib", 1L << 30),
          Map.entry("tib", 1L << 40));
  private static final Map<String, Long> MILLIS =
      Map.of(
          "",
          1_000L,
          "ms",
          1L,
          "s",
          1_000L,
          "m",
          60_000L,
          "min",
          60_000L,
          "h",
          3_600_000L,
          "d",
          86_400_000L);

  private Units() {}

  /**
   * Reads {@code 22MB}, {@code 1.5GB}, {@code 64KiB} or a bare number of bytes.
   *
   * @throws IllegalArgumentException if it is none of those
   */
  public static long parseBytes(String text) {
    return parse(text, BYTES, "a size, such as 4096, 22MB or 1.5GB");
  }

  /**
   * Reads {@code 90s}, {@code 10m}, {@code 2h} or a bare number of seconds.
   *
   * @throws IllegalArgumentException if it is none of those
   */
  public static Duration parseDuration(String text) {
    return Duration.ofMillis(parse(text, MILLIS, "a time, such as 30, 90s, 10m or 2h"));
  }

  /** Reads {@code 200Mb/s} or {@code 10 Gbit/s}, as bits a second. A capital B would be bytes. */
  public static long parseBitRate(String text) {
    Matcher rate = BIT_RATE.matcher(text);
    if (!rate.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a rate in bits, such as 200Mb/s or 10Gb/s");
    }
    return parseBytes(rate.group(1));
  }

  public static String bitRate(long bitsPerSecond) {
    return bytes(bitsPerSecond).replace("B", "b/s");
  }

  private static long parse(String text, Map<String, Long> units, String expected) {
    Matcher quantity = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Long unit = quantity.matches() ? units.get(quantity.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException("'" + text + "' is not " + expected);
    }
    var value = new BigDecimal(quantity.group(1)).multiply(BigDecimal.valueOf(unit)).toBigInteger();
    if (value.bitLength() >= Long.SIZE) {
      throw new IllegalArgumentException("'" + text + "' is too large");
    }
    return value.longValue();
  }

  public static String bytes(long bytes) {
    return ByteSizes.spell(bytes);
  }

  public static String duration(long millis) {
    if (millis < 59_950) {
      return String.format(Locale.ROOT, "%.1f s", millis / 1e3);
    }
    long seconds = (millis + 500) / 1_000;
    return seconds < 3_600
        ? seconds / 60 + " min " + seconds % 60 + " s"
        : seconds / 3_600 + " h " + seconds / 60 % 60 + " min";
  }

  /** The date and minute in this PC's time zone. */
  public static String date(long epochMillis) {
    return DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm", Locale.ROOT)
        .format(Instant.ofEpochMilli(epochMillis).atZone(ZoneId.systemDefault()));
  }

  /** Such as "1 map" or "9,000 maps". */
  public static String count(long count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }

  /** Rounds down, so that 100% means finished. */
  public static String percent(double fraction) {
    return (int) (fraction * 100) + "%";
  }
}
