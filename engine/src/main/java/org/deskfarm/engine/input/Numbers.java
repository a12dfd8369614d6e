package org.deskfarm.engine.input;

import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.format.scan.Digits;

/** Reads numbers: plain ones fast, and as people write them where only one reading is possible. */
final class Numbers {
  /** Up to this many digits, both a number and its power of ten are exact as doubles. */
  private static final int EXACT_DIGITS = 15;

  private static final int LONGEST = 1000;

  /** Compiled only if a file has a number that isn't plain. */
  private static final class Spellings {
    static final Pattern UNGROUPED = pattern("", "\\.");
    static final Pattern POINT = pattern(",", "\\.");
    static final Pattern COMMA = pattern(".", ",");
    static final Pattern MAYBE_THOUSANDS = Pattern.compile("[1-9]\\d{0,2}\\.\\d{3}");
    static final Pattern HAS_MARKS = Pattern.compile("[-+(]?\\d*+[.,][\\d.,]++\\)?");

    static Pattern pattern(String grouping, String decimal) {
      return Pattern.compile(
          "\\h*(?<sign>[-+\\u2212]|(?<bracket>\\())?(?<number>"
              + "(?<whole>[1-9]\\d{0,2}(?:[\\h'\\u2019%s]\\d{3})+|\\d*)".formatted(grouping)
              + "(?:%s(?<fraction>\\d*))?)".formatted(decimal)
              + "(?<exponent>[eE][-+]?\\d{1,4})?(?<close>\\))?\\h*");
    }
  }

  private final String decimalMark;

  /** Semicolons come from places where 1.234 is over a thousand. */
  private final boolean doubtPoints;

  Numbers(String decimalMark, byte delimiter) {
    this.decimalMark = decimalMark;
    this.doubtPoints = decimalMark.isEmpty() && delimiter == ';';
  }

  /** A {@link Digits#number}, perhaps in quotes. */
  static long plainLong(byte[] bytes, int from, int to) {
    int quote = bytes[from] == '"' ? 1 : 0;
    return Digits.number(bytes, from + quote, to - quote);
  }

  long toLong(Column column, Text text) {
    long plain = longPlainLong(text);
    if (plain != NOT_PLAIN) {
      return plain;
    }
    String written = text.toString();
    Matcher parts = parts(column, written, decimalMark.isEmpty());
    BigDecimal value = value(parts);
    // R writes 100000 as 1e+05, exactly. A spreadsheet writes 123456789012 as 1.23457E+11.
    if (value.scale() < 0 && written.contains("E")) {
      throw bad(column, written, "has an exponent, so digits may have been lost");
    }
    if (value.stripTrailingZeros().scale() > 0) {
      throw bad(column, written, "is not a whole number");
    }
    try {
      return value.longValueExact();
    } catch (ArithmeticException e) {
      throw bad(column, written, "doesn't fit in 64 bits");
    }
  }

  double toDouble(Column column, Text text) {
    double plain = doubtPoints ? Double.NaN : plainDouble(text);
    if (!Double.isNaN(plain)) {
      return plain;
    }
    String written = text.toString();
    double value = value(parts(column, written, doubtPoints)).doubleValue();
    if (Double.isInfinite(value)) {
      throw bad(column, written, "is too large");
    }
    return value;
  }

  /** An optional minus, digits and a decimal mark, or else NaN. */
  private double plainDouble(Text text) {
    byte[] bytes = text.bytes();
    int end = text.offset() + text.length();
    boolean negative = !text.isEmpty() && bytes[text.offset()] == '-';
    char mark = decimalMark.equals(",") ? ',' : '.';
    long digits = 0;
    int count = 0;
    long divisor = 0;
    for (int i = text.offset() + (negative ? 1 : 0); i < end; i++) {
      if (bytes[i] >= '0' && bytes[i] <= '9' && ++count <= EXACT_DIGITS) {
        digits = 10 * digits + (bytes[i] - '0');
        divisor *= 10;
      } else if (bytes[i] == mark && divisor == 0) {
        divisor = 1;
      } else {
        return Double.NaN;
      }
    }
    return count == 0 ? Double.NaN : (double) (negative ? -digits : digits) / Math.max(1, divisor);
  }

  private Matcher parts(Column column, String written, boolean doubtPoint) {
    if (written.isBlank()) {
      throw new BadRecordException(column + " is empty, and a number is needed");
    }
    if (written.length() > LONGEST) {
      throw bad(column, written, "is too long for a number");
    }
    Pattern spelling =
        switch (decimalMark) {
          case "." -> Spellings.POINT;
          case "," -> Spellings.COMMA;
          default -> Spellings.UNGROUPED;
        };
    Matcher parts = spelling.matcher(written);
    boolean matches =
        parts.matches()
            && parts.group("number").chars().anyMatch(Character::isDigit)
            && (parts.group("bracket") == null) == (parts.group("close") == null);
    if (matches
        ? doubtPoint && Spellings.MAYBE_THOUSANDS.matcher(parts.group("number")).matches()
        : decimalMark.isEmpty() && Spellings.HAS_MARKS.matcher(written.strip()).matches()) {
      throw bad(
          column,
          written,
          "has a mark that may start decimals or group thousands; say which with --decimal-mark ."
              + " or --decimal-mark ,");
    }
    if (!matches) {
      throw bad(column, written, "is not a number");
    }
    return parts;
  }

  private static BigDecimal value(Matcher parts) {
    var plain = new StringBuilder("0");
    parts.group("whole").chars().filter(Character::isDigit).forEach(plain::appendCodePoint);
    if (parts.group("fraction") != null) {
      plain.append('.').append(parts.group("fraction"));
    }
    if (parts.group("exponent") != null) {
      plain.append(parts.group("exponent"));
    }
    var magnitude = new BigDecimal(plain.toString());
    String sign = parts.group("sign");
    return sign == null || sign.equals("+") ? magnitude : magnitude.negate();
  }

  /** As {@link #plainLong} for up to 19 digits, which identifiers and timestamps often have. */
  private static long longPlainLong(Text text) {
    int start = !text.isEmpty() && text.byteAt(0) == '-' ? 1 : 0;
    long value = 0;
    for (int i = start; i < text.length(); i++) {
      int digit = text.byteAt(i) - '0';
      if (digit < 0 || digit > 9 || value > (Long.MAX_VALUE - digit) / 10) {
        return NOT_PLAIN;
      }
      value = 10 * value + digit;
    }
    return text.length() == start ? NOT_PLAIN : start == 0 ? value : -value;
  }

  static BadRecordException bad(Column column, String written, String problem) {
    return new BadRecordException(column + " " + BadRecordException.quote(written) + " " + problem);
  }
}
