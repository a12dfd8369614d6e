package org.deskfarm.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes a value, which is given as DuckDB spells it, in PostgreSQL's text or binary form. */
final class PgValues {
  static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  static final int NUMERIC_BASE_DIGITS = 4;
  static final int NUMERIC_NEGATIVE = 0x4000;
  static final long MICROS_PER_SECOND = 1_000_000;

  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final BigInteger NUMERIC_BASE = BigInteger.TEN.pow(NUMERIC_BASE_DIGITS);
  private static final Pattern DATE = Pattern.compile("(\\d+)-(\\d+)-(\\d+)");
  private static final Pattern CLOCK = Pattern.compile("(-?)(\\d+):(\\d+):([\\d.]+)");
  private static final Pattern PART = Pattern.compile("(-?\\d+) (year|month|day)");
  private static final String BC = " (BC)";

  private PgValues() {}

  static byte[] text(PgType type, String value) {
    String spelled =
        switch (type) {
          case BOOL -> value.substring(0, 1);
          case BYTEA -> "\\x" + HexFormat.of().formatHex(blob(value));
          case FLOAT4, FLOAT8 -> floating(value);
          case DATE, TIMESTAMP, TIMESTAMPTZ ->
              value.contains(BC) ? value.replace(BC, "") + " BC" : value;
          case INTERVAL -> value.replace("month", "mon");
          default -> value;
        };
    return spelled.getBytes(UTF_8);
  }

  static byte[] binary(PgType type, String value) {
    ByteBuffer fixed = ByteBuffer.allocate(Math.max(0, type.bytes));
    return switch (type) {
      case TEXT -> value.getBytes(UTF_8);
      case BYTEA -> blob(value);
      case BOOL -> fixed.put((byte) (value.equals("true") ? 1 : 0)).array();
      case INT2 -> fixed.putShort(Short.parseShort(value)).array();
      case INT4 -> fixed.putInt(Integer.parseInt(value)).array();
      case INT8 -> fixed.putLong(Long.parseLong(value)).array();
      case FLOAT4 -> fixed.putFloat(Float.parseFloat(floating(value))).array();
      case FLOAT8 -> fixed.putDouble(Double.parseDouble(floating(value))).array();
      case NUMERIC -> numeric(new BigDecimal(value));
      case UUID -> HexFormat.of().parseHex(value.replace("-", ""));
      case TIME -> fixed.putLong(clock(value)).array();
      case DATE ->
          fixed.putInt(Math.clamp(days(value), Integer.MIN_VALUE, Integer.MAX_VALUE)).array();
      case TIMESTAMP, TIMESTAMPTZ ->
          fixed
              .putLong(
                  value.endsWith("infinity")
                      ? days(value)
                      : Math.addExact(
                          Math.multiplyExact(days(value), MICROS_PER_DAY), clock(value)))
              .array();
      case INTERVAL ->
          fixed
              .putLong(clock(value))
              .putInt(part(value, "day"))
              .putInt(12 * part(value, "year") + part(value, "month"))
              .array();
    };
  }

  private static String floating(String value) {
    return value.endsWith("nan") ? "NaN" : value.replace("inf", "Infinity");
  }

  /** DuckDB writes a backslash only before the hex digits of a byte. */
  private static byte[] blob(String value) {
    var bytes = new ByteArrayOutputStream();
    for (int at = 0; at < value.length(); ) {
      boolean escaped = value.charAt(at) == '\\';
      bytes.write(escaped ? HexFormat.fromHexDigits(value, at + 2, at + 4) : value.charAt(at));
      at += escaped ? 4 : 1;
    }
    return bytes.toByteArray();
  }

  private static long days(String value) {
    Matcher date = DATE.matcher(value);
    if (!date.lookingAt()) {
      return value.startsWith("-") ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    int year = Integer.parseInt(date.group(1));
    return LocalDate.of(
                value.contains(BC) ? 1 - year : year,
                Integer.parseInt(date.group(2)),
                Integer.parseInt(date.group(3)))
            .toEpochDay()
        - EPOCH.toEpochSecond(ZoneOffset.UTC) / 86_400;
  }

  /** In microseconds; 0 if it has no time. */
  private static long clock(String value) {
    Matcher time = CLOCK.matcher(value);
    if (!time.find()) {
      return 0;
    }
    long minutes = Long.parseLong(time.group(2)) * 60 + Long.parseLong(time.group(3));
    long micros =
        minutes * 60 * MICROS_PER_SECOND
            + new BigDecimal(time.group(4)).movePointRight(6).longValueExact();
    return time.group(1).isEmpty() ? micros : -micros;
  }

  private static int part(String interval, String unit) {
    return PART.matcher(interval)
        .results()
        .filter(part -> part.group(2).equals(unit))
        .mapToInt(part -> Integer.parseInt(part.group(1)))
        .sum();
  }

  /** The count of digits, the first one's weight, the sign, the scale, and the digits. */
  private static byte[] numeric(BigDecimal value) {
    int scale = Math.max(0, value.scale());
    int fractional = Math.ceilDiv(scale, NUMERIC_BASE_DIGITS);
    Deque<Short> digits = new ArrayDeque<>();
    BigInteger rest = value.abs().movePointRight(fractional * NUMERIC_BASE_DIGITS).toBigInteger();
    for (; rest.signum() > 0; rest = rest.divide(NUMERIC_BASE)) {
      digits.push(rest.mod(NUMERIC_BASE).shortValue());
    }
    ByteBuffer out =
        ByteBuffer.allocate(Short.BYTES * (4 + digits.size()))
            .putShort((short) digits.size())
            .putShort((short) (digits.isEmpty() ? 0 : digits.size() - fractional - 1))
            .putShort((short) (value.signum() < 0 ? NUMERIC_NEGATIVE : 0))
            .putShort((short) scale);
    digits.forEach(out::putShort);
    return out.array();
  }
}
