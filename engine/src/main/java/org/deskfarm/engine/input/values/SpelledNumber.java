package org.deskfarm.engine.input.values;

import static org.deskfarm.engine.input.values.Numbers.bad;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.jspecify.annotations.Nullable;

/** A number as people and their programs write it, where only one reading is possible. */
public record SpelledNumber(Column column, String written, BigDecimal value) {
  private static final int LONGEST = 1000;
  private static final int DOUBLE_DIGITS = 15;

  private static final Pattern POINT = pattern(",", "\\.");
  private static final Pattern COMMA = pattern(".", ",");
  private static final Pattern UNGROUPED = pattern("", "\\.");
  private static final Pattern MAYBE_THOUSANDS = Pattern.compile("[1-9]\\d{0,2}\\.\\d{3}");

  /**
   * With thousands and then decimals, each mark can only be what it is. The reverse, 1.250,50,
   * needs its option all the same, since the 2.000 in the next row would be read as two.
   */
  private static final Pattern BOTH_MARKS = Pattern.compile("\\d,\\d{3}\\.\\d");

  /**
   * Excel's accounting format. A dash with no padding, or with none in front, more often means that
   * nothing is known.
   */
  private static final Pattern ACCOUNTING_ZERO =
      Pattern.compile("(?!-\\h*$)\\h*\\p{Sc}?\\h*-\\h{2,}\\p{Sc}?\\h*");

  /**
   * Groups have three digits, or two as in India's 11,23,592. An accounting format pads after its
   * minus.
   */
  private static Pattern pattern(String grouping, String decimal) {
    return Pattern.compile(
        "\\h*+(?:\\p{Sc}\\h*+)?(?<sign>[-+\\u2212]|(?<bracket>\\())?(?:(?<!\\+)\\h++(?!0\\d))?(?:\\p{Sc}\\h*+)?(?<number>"
            + "(?<whole>[1-9]\\d{0,2}(?:[\\h'\\u2019%s]\\d{3})+|".formatted(grouping)
            + (grouping.equals(",") ? "[1-9]\\d?(?:,\\d\\d)+,\\d{3}|" : "")
            + "\\d*)(?:%s(?<fraction>\\d*))?".formatted(decimal)
            + "(?<exponent>[eE][-+]?\\d{1,4})?)(?<minus>-)?(?:\\h*+\\p{Sc})?(?<close>\\))?\\h*+");
  }

  /**
   * @param mark the declared decimal mark, if any
   * @param doubtPoint 1.234 may be over a thousand
   */
  static SpelledNumber read(Column column, String written, String mark, boolean doubtPoint) {
    if (written.isBlank()) {
      throw new BadRecordException(column + " is empty, and a number is needed");
    } else if (written.length() > LONGEST) {
      throw bad(column, written, "is too long for a number");
    } else if (isWhole(written)) {
      return new SpelledNumber(column, written, new BigDecimal(written));
    } else if (ACCOUNTING_ZERO.matcher(written).matches()) {
      return new SpelledNumber(column, written, BigDecimal.ZERO);
    }
    Matcher parts = parts(written, mark);
    boolean doubtful =
        parts != null && doubtPoint && MAYBE_THOUSANDS.matcher(parts.group("number")).matches();
    if (parts == null && mark.isEmpty()) {
      Matcher other = parts(written, ".");
      other = other != null ? other : parts(written, ",");
      doubtful = other != null && !BOTH_MARKS.matcher(written).find();
      parts = other;
    }
    if (doubtful) {
      throw bad(
          column,
          written,
          "has a mark that may start decimals or group thousands; say which with --decimal-mark ."
              + " or --decimal-mark ,");
    } else if (parts == null) {
      throw bad(
          column,
          written,
          mark.isEmpty() ? "is not a number" : "is not a number with --decimal-mark " + mark);
    }
    return new SpelledNumber(column, written, value(parts));
  }

  /** Null if it is no number with this decimal mark. */
  public static @Nullable BigDecimal valueOf(String written, String mark) {
    if (hasStraySigns(written)) {
      return null;
    } else if (written.length() <= LONGEST && isWhole(written)) {
      return new BigDecimal(written);
    } else if (ACCOUNTING_ZERO.matcher(written).matches()) {
      return BigDecimal.ZERO;
    }
    Matcher parts = written.length() > LONGEST ? null : parts(written, mark);
    return parts == null ? null : value(parts);
  }

  /** Quick, and true only of what is no number with any mark. */
  public static boolean hasStraySigns(String written) {
    for (int at = 0; at < written.length(); at++) {
      char next = written.charAt(at);
      if (next > ' ' && next < 0x80 && "0123456789.,-+eE$()'".indexOf(next) < 0) {
        return true;
      }
    }
    return false;
  }

  /** The value, unless its writer may have rounded it. */
  BigDecimal exact() {
    // R writes 100000 as 1e+05 and Java writes 1.0E7, exactly, as long as a double holds all their
    // digits. A spreadsheet writes 123456789012 as 1.23457E+11.
    if (value.scale() < 0 && (written.contains("E+") || value.precision() >= DOUBLE_DIGITS)) {
      throw bad(column, written, "has an exponent, so digits may have been lost");
    }
    return value;
  }

  /** The value times ten to the {@code decimals}, which must be whole. */
  long scaled(int decimals) {
    if (exact().stripTrailingZeros().scale() > decimals) {
      throw bad(
          column,
          written,
          decimals == 0 ? "is not a whole number" : "has more than " + decimals + " decimals");
    }
    try {
      return value.scaleByPowerOfTen(decimals).longValueExact();
    } catch (ArithmeticException e) {
      throw bad(column, written, "doesn't fit in 64 bits");
    }
  }

  /** As long ids are. They need no pattern. */
  private static boolean isWhole(String written) {
    int at = written.startsWith("-") ? 1 : 0;
    boolean digits = at < written.length();
    for (; digits && at < written.length(); at++) {
      digits = written.charAt(at) >= '0' && written.charAt(at) <= '9';
    }
    return digits;
  }

  private static @Nullable Matcher parts(String written, String mark) {
    Pattern spelling =
        switch (mark) {
          case "." -> POINT;
          case "," -> COMMA;
          default -> UNGROUPED;
        };
    Matcher parts = spelling.matcher(written);
    boolean matches =
        parts.matches()
            && !(parts.group("whole").isEmpty() && digits(parts, "fraction").isEmpty())
            && (parts.group("bracket") == null) == (parts.group("close") == null)
            && (parts.group("sign") == null || parts.group("minus") == null);
    return matches ? parts : null;
  }

  private static BigDecimal value(Matcher parts) {
    String exponent = parts.group("exponent");
    var magnitude =
        new BigDecimal(
            "0"
                + digits(parts, "whole")
                + "."
                + digits(parts, "fraction")
                + (exponent == null ? "" : exponent));
    String sign = parts.group("minus") != null ? "-" : parts.group("sign");
    return sign == null || sign.equals("+") ? magnitude : magnitude.negate();
  }

  private static String digits(Matcher parts, String group) {
    var digits = new StringBuilder();
    if (parts.group(group) != null) {
      parts.group(group).chars().filter(Character::isDigit).forEach(digits::appendCodePoint);
    }
    return digits.toString();
  }
}
