package org.deskfarm.engine.input.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.format.table.Figures;
import org.jspecify.annotations.Nullable;

/**
 * Reads numbers. The usual ones are scanned here, with no allocation: a minus, digits, thousands
 * and a decimal mark. {@link SpelledNumber} reads the rest, and finds fault with them.
 */
public final class Numbers {
  public static final int MOST_DIGITS = 18;

  /** Below this a whole number is exact as a double, and so is each of {@link #TENS}. */
  private static final long EXACT = 1L << 53;

  private static final long[] TENS = new long[MOST_DIGITS + 1];
  private static final int GROUP = 3;
  private static final int NO_BYTE = 0x100;

  private static final List<byte[]> SIGNS_BEFORE =
      Stream.of("$", "£", "€").map(sign -> sign.getBytes(UTF_8)).toList();
  private static final List<byte[]> SIGNS_AFTER =
      Stream.of(" €", "\u00a0€", "€").map(sign -> sign.getBytes(UTF_8)).toList();

  /** Padded digits, whose zeros may matter; an area code; and a telephone number. */
  private static final Pattern MAYBE_ID =
      Pattern.compile(" *(\\+?\\d+|\\(0\\d+\\)|\\+\\d{1,3}(\\h\\d{3}){3,}) *");

  static {
    Arrays.setAll(TENS, power -> Math.powExact(10L, power));
  }

  /** The mark that starts decimals. */
  private final byte mark;

  private final String declaredMark;
  private final int groupMark;

  private final boolean doubtPoints;

  /** The decimals of the number that was last scanned. */
  private int scale;

  private final Text respelled = new Text();
  private final byte[] buffer = new byte[2 * MOST_DIGITS];

  public Numbers(String decimalMark) {
    this(decimalMark, false);
  }

  /**
   * @param mayGroupByPoints something suggests that 1.234 is over a thousand
   */
  public Numbers(String decimalMark, boolean mayGroupByPoints) {
    declaredMark = decimalMark;
    mark = (byte) (decimalMark.equals(",") ? ',' : '.');
    groupMark = decimalMark.isEmpty() ? NO_BYTE : mark == ',' ? '.' : ',';
    doubtPoints = decimalMark.isEmpty() && mayGroupByPoints;
  }

  /** Whether the text of these stored numbers would be read as just their values. */
  public boolean readsAsStored(Figures figures, boolean whole) {
    return (figures.mark() == 0 || figures.mark() == mark)
        && !(isDoubtful(GROUP, whole) && figures.mayHaveDecimals(GROUP));
  }

  /** Whether a number with so many decimals may be one with thousands instead. */
  public boolean isDoubtful(int decimals, boolean whole) {
    return decimals == GROUP && (whole ? declaredMark.isEmpty() : doubtPoints);
  }

  /** {@code digits} over ten to the {@code scale}, correctly rounded; or else NaN. */
  public static double quotient(long digits, int scale) {
    return digits > -EXACT && digits < EXACT ? (double) digits / TENS[scale] : Double.NaN;
  }

  /** The same for so many values, from one on. */
  public static void quotients(long[] digits, int from, int count, int scale, double[] into) {
    for (int at = 0; at < count; at++) {
      long value = digits[from + at];
      into[at] = value > -EXACT && value < EXACT ? (double) value : Double.NaN;
    }
    double divisor = (double) TENS[scale];
    for (int at = 0; at < count && scale > 0; at++) {
      into[at] /= divisor;
    }
  }

  /** The same number with another scale, or {@code NOT_PLAIN} if that loses digits. */
  public static long rescale(long digits, int from, int to) {
    if (from > to) {
      long factor = TENS[from - to];
      long result = digits / factor;
      return result * factor == digits ? result : NOT_PLAIN;
    }
    long factor = TENS[to - from];
    long result = digits * factor;
    return Math.multiplyHigh(digits, factor) == result >> 63 ? result : NOT_PLAIN;
  }

  public long toLong(Column column, Text text) {
    long digits = scan(text);
    long value =
        digits == NOT_PLAIN || isDoubtful(scale, true) ? NOT_PLAIN : rescale(digits, scale, 0);
    value = value != NOT_PLAIN ? value : longestWhole(text);
    return value != NOT_PLAIN ? value : spelled(column, text, declaredMark.isEmpty()).scaled(0);
  }

  /** One of 19 digits that fits, as most 64-bit ids and hashes are; or else {@code NOT_PLAIN}. */
  private static long longestWhole(Text text) {
    int start = text.length() - (MOST_DIGITS + 1);
    if (start != 0 && (start != 1 || text.byteAt(0) != '-')) {
      return NOT_PLAIN;
    }
    long value = 0;
    for (int at = start; at < text.length(); at++) {
      if (!isDigit(text.byteAt(at))) {
        return NOT_PLAIN;
      }
      value = 10 * value + text.byteAt(at) - '0';
    }
    // So many digits never pass 64 bits, so only the sign can be spoilt.
    return value < 0 ? NOT_PLAIN : start == 0 ? value : -value;
  }

  /** The value times ten to the {@code decimals}. */
  public long toScaled(Column column, Text text, int decimals) {
    if (decimals < 0 || decimals > MOST_DIGITS) {
      throw new IllegalArgumentException("A number can be scaled by between 0 and 18 decimals.");
    }
    long digits = scan(text);
    long value =
        digits == NOT_PLAIN || isDoubtful(scale, false)
            ? NOT_PLAIN
            : rescale(digits, scale, decimals);
    return value != NOT_PLAIN ? value : spelled(column, text, doubtPoints).scaled(decimals);
  }

  public BigDecimal toDecimal(Column column, Text text) {
    long digits = scan(text);
    return digits == NOT_PLAIN || isDoubtful(scale, false)
        ? spelled(column, text, doubtPoints).value()
        : BigDecimal.valueOf(digits, scale);
  }

  /** The same, but refuses a number that its writer has rounded to an exponent. */
  BigDecimal toExact(Column column, Text text) {
    BigDecimal value = toDecimal(column, text);
    return value.scale() < 0 ? spelled(column, text, doubtPoints).exact() : value;
  }

  public double toDouble(Column column, Text text) {
    boolean isLong = text.length() > MOST_DIGITS - 2;
    double value = isLong ? fullPrecision(text) : Double.NaN;
    if (Double.isNaN(value)) {
      long digits = scan(text);
      if (digits != NOT_PLAIN) {
        value = isDoubtful(scale, false) ? Double.NaN : quotient(digits, scale);
      } else if (!isLong) {
        value = fullPrecision(text);
      }
    }
    if (!Double.isFinite(value)) {
      value = spelled(column, text, doubtPoints).value().doubleValue();
      if (Double.isInfinite(value)) {
        throw bad(column, text.toString(), "is too large");
      }
    }
    // Whole digits and a scale have no minus zero.
    return value == 0 && hasMinusInFront(text) ? -0.0 : value;
  }

  private static boolean hasMinusInFront(Text text) {
    for (int at = 0; at < text.length() && !isDigit(text.byteAt(at)); at++) {
      if (text.byteAt(at) == '-') {
        // A dash alone is an accountant's zero.
        return at + 1 < text.length()
            && (isDigit(text.byteAt(at + 1))
                || text.byteAt(at + 1) == '.'
                || text.byteAt(at + 1) == ',');
      }
    }
    return false;
  }

  /** A number that isn't plain, with a point, a minus in front and nothing else; or else null. */
  public @Nullable Text respell(Text text) {
    boolean dressed = false;
    for (int i = 0; i < text.length(); i++) {
      byte next = text.byteAt(i);
      if ((next >= 'A' && (next | ' ') != 'e') || next == ':' || next == '/') {
        return null;
      }
      // Beyond ASCII lie currencies, the true minus, and other spaces and apostrophes.
      dressed |=
          next < 0
              || next == ','
              || next == groupMark
              || " $'(".indexOf(next) >= 0
              || (next == '-' && i == text.length() - 1);
    }
    if (!dressed) {
      return null;
    } else if (scan(text) == NOT_PLAIN) {
      var written = new String(text.toByteArray(), UTF_8);
      BigDecimal value =
          MAYBE_ID.matcher(written).matches() ? null : SpelledNumber.valueOf(written, declaredMark);
      return value == null ? null : Text.of(value.toPlainString());
    }
    int length = 0;
    for (int i = 0; i < text.length(); i++) {
      byte next = text.byteAt(i);
      if (next != groupMark) {
        buffer[length++] = next == mark ? (byte) '.' : next;
      }
    }
    return respelled.wrap(buffer, 0, length);
  }

  /** Any figure that could be added up, roughly, in whatever encoding; or else NaN. */
  public double amount(Text text) {
    long digits = scanAmount(text);
    if (digits != NOT_PLAIN) {
      return (double) digits / TENS[scale];
    }
    double value = mayBeDouble(text) ? fullPrecision(text) : Double.NaN;
    if (Double.isNaN(value) && mayBeNumber(text)) {
      String written =
          new String(text.toByteArray(), UTF_8).replace('\uFFFD', ' ').replace('%', ' ');
      BigDecimal spelled = SpelledNumber.valueOf(written, declaredMark);
      value = spelled == null ? Double.NaN : spelled.doubleValue();
    }
    return Double.isFinite(value) ? value : Double.NaN;
  }

  /**
   * As {@link #scan}, also with a currency sign or brackets, or with thousands that decimals show
   * to be such. These are the commonest of what {@link SpelledNumber} reads twenty times as slowly.
   */
  public long scanAmount(Text text) {
    byte[] bytes = text.bytes();
    int start = text.offset();
    int end = start + text.length();
    boolean bracketed = end - start > 2 && bytes[start] == '(' && bytes[end - 1] == ')';
    boolean negative = bracketed || (start < end && bytes[start] == '-');
    start += negative ? 1 : 0;
    end -= bracketed ? 1 : 0;
    if (start < end && !isDigit(bytes[start])) {
      start += lengthOfAny(SIGNS_BEFORE, bytes, start, end, false);
    } else if (start < end && !isDigit(bytes[end - 1])) {
      end -= lengthOfAny(SIGNS_AFTER, bytes, start, end, true);
    }
    long digits = scan(bytes, start, end, groupMark);
    if (digits == NOT_PLAIN && groupMark == NO_BYTE) {
      digits = scan(bytes, start, end, ',');
      digits = scale > 0 ? digits : NOT_PLAIN;
    }
    return negative ? -digits : digits;
  }

  private static int lengthOfAny(
      List<byte[]> signs, byte[] bytes, int start, int end, boolean atEnd) {
    for (byte[] sign : signs) {
      int from = atEnd ? end - sign.length : start;
      if (sign.length < end - start
          && Arrays.equals(bytes, from, from + sign.length, sign, 0, sign.length)) {
        return sign.length;
      }
    }
    return 0;
  }

  /** Quick, and false of words, ids, dates and times. */
  public static boolean mayBeNumber(Text text) {
    for (int i = 0; i < text.length(); i++) {
      byte next = text.byteAt(i);
      boolean inner = i > 0 && i + 1 < text.length() && isDigit(text.byteAt(i - 1));
      if ((next > '9' && !(inner && (next | ' ') == 'e'))
          || next == '/'
          || (next == '-' && inner && isDigit(text.byteAt(i + 1)))) {
        return false;
      }
    }
    return !text.isEmpty();
  }

  public int scale() {
    return scale;
  }

  /** Returns the digits as one signed number and sets {@link #scale}; or else {@code NOT_PLAIN}. */
  public long scan(Text text) {
    boolean negative = !text.isEmpty() && text.byteAt(0) == '-';
    int start = text.offset() + (negative ? 1 : 0);
    long digits = scan(text.bytes(), start, text.offset() + text.length(), groupMark);
    // NOT_PLAIN is its own negative.
    return negative ? -digits : digits;
  }

  private long scan(byte[] bytes, int start, int end, int groupMark) {
    long digits = 0;
    int count = 0;
    int markAt = end;
    int groupAt = -1;
    for (int i = start; i < end; i++) {
      int digit = bytes[i] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = 10 * digits + digit;
        count++;
      } else if (bytes[i] == mark && markAt == end) {
        markAt = i;
      } else if (bytes[i] == groupMark
          && markAt == end
          && (groupAt < 0
              ? count > 0 && count <= GROUP && bytes[start] != '0'
              : i - groupAt == GROUP + 1)) {
        groupAt = i;
      } else {
        return NOT_PLAIN;
      }
    }
    if (count == 0 || count > MOST_DIGITS || (groupAt >= 0 && markAt - groupAt != GROUP + 1)) {
      return NOT_PLAIN;
    }
    scale = Math.max(0, end - markAt - 1);
    return digits;
  }

  /** A number as programs write doubles, with many digits or an exponent; or else NaN. */
  public double fullPrecision(Text text) {
    if (mark != '.' || text.isEmpty() || text.length() > 2 * MOST_DIGITS) {
      return Double.NaN;
    }
    // The library also reads Java's 1d, 0x1p3 and NaN, and skips control characters.
    byte first = text.byteAt(0);
    int digitsAt = first == '-' ? 1 : 0;
    if (text.length() < digitsAt + 2
        || !isDigit(text.byteAt(digitsAt))
        || (text.byteAt(digitsAt + 1) | ' ') == 'x'
        || !isDigit(text.byteAt(text.length() - 1))) {
      return Double.NaN;
    }
    try {
      return JavaDoubleParser.parseDouble(text.bytes(), text.offset(), text.length());
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }

  /** Spares {@link #fullPrecision} an exception for each date, time and address. */
  private static boolean mayBeDouble(Text text) {
    byte before = 'e';
    for (int at = 0; at < text.length(); at++) {
      byte next = text.byteAt(at);
      boolean sign = (next == '-' || next == '+') && (before | ' ') == 'e';
      if (!(isDigit(next) || next == '.' || (next | ' ') == 'e' || sign)) {
        return false;
      }
      before = next;
    }
    return true;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private SpelledNumber spelled(Column column, Text text, boolean doubtPoint) {
    return SpelledNumber.read(column, text.toString(), declaredMark, doubtPoint);
  }

  public static BadRecordException bad(Column column, String written, String problem) {
    return new BadRecordException(column + " " + BadRecordException.quote(written) + " " + problem);
  }
}
