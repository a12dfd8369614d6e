package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.math.BigDecimal;
import java.util.Map;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of one column of text as typed values, and holds the last. The put judges types
 * with it, so it can read every field of a file as the type that its schema gives, or a wider one.
 */
public final class TypedValue {
  private static final Map<String, Double> NOT_FINITE =
      Map.of(
          "NaN",
          Double.NaN,
          "nan",
          Double.NaN,
          "inf",
          Double.POSITIVE_INFINITY,
          "Inf",
          Double.POSITIVE_INFINITY,
          "Infinity",
          Double.POSITIVE_INFINITY,
          "-inf",
          Double.NEGATIVE_INFINITY,
          "-Inf",
          Double.NEGATIVE_INFINITY,
          "-Infinity",
          Double.NEGATIVE_INFINITY);
  private static final int LONGEST_WORD = "-Infinity".length();

  // Of a full-width character in UTF-8.
  private static final int WIDE_BYTES = 3;
  private static final byte FIRST_WIDE_BYTE = (byte) 0xEF;

  /** A telephone number, an area code and an open range. */
  private static final Pattern NO_AMOUNT =
      Pattern.compile("\\+[\\d\\h]+|\\(0\\d+\\)|(?!.*[.,]\\d\\d-).*\\d-\\D*");

  private static final Pattern SPACED_DIGITS = Pattern.compile("\\d+(\\h\\d+)+");

  /** A process remembers every name of a Column, and a put may meet millions. */
  private static final Column VALUE = Column.named("the value");

  private final Numbers numbers;
  private final Dates dates;
  private final Dates plainDates;
  private final boolean hasMark;
  private final boolean hasFormat;
  private final boolean fromQuery;

  /** The options name it as one of amounts, or of dates, so nothing else is suspected. */
  private final boolean numbered;

  private final boolean dated;

  private final ClockTime time = new ClockTime();
  private final Text bare = new Text();

  // An exact number is `large`, or if that is null, `digits` over ten to the `scale`.
  long digits;
  int scale;
  @Nullable BigDecimal large;

  /** Its column is known to hold doubles, so no more digits need be counted. */
  boolean expectsReal;

  private double real;
  private long micros;
  private boolean truth;
  private boolean wasMoment;

  TypedValue(RowReader reader, int place, Dates plainDates) {
    String name = reader.columnNames().get(place);
    TextOptions options = reader.options;
    numbers = reader.numbers;
    dates = reader.dates;
    this.plainDates = plainDates;
    numbered =
        ColumnNames.withoutLayout(options.getNumberColumnsList())
            .contains(ColumnNames.withoutLayout(name));
    dated =
        ColumnNames.withoutLayout(options.getDateColumnsList())
            .contains(ColumnNames.withoutLayout(name));
    fromQuery = options.getOutput().getFromQuery();
    hasMark = !options.getDecimalMark().isEmpty();
    hasFormat = !options.getDateFormat().isEmpty() && (dated || options.getDateColumnsCount() == 0);
  }

  /**
   * Reads a field as any type but VARCHAR, and returns false if it is NULL.
   *
   * @throws BadRecordException if the type can't hold it without loss
   */
  public boolean read(Text written, TypedColumn as) {
    Text field = narrowed(written);
    ColumnType type = as.getType();
    if (strip(field).isEmpty()) {
      return false;
    }
    boolean fits =
        switch (type) {
          case BOOLEAN ->
              readTruth("true", "false")
                  || readTruth("1", "0")
                  || readTruth("t", "f")
                  || readTruth("yes", "no")
                  || readTruth("y", "n");
          case FLOAT, DOUBLE -> {
            if (!readNotFinite()) {
              real = numbers.toDouble(VALUE, field);
            }
            yield true;
          }
          case TIME -> readMoment() == ColumnType.TIME;
          case DATE, TIMESTAMP, TIMESTAMPTZ -> holds(type, readMoment());
          default -> ColumnTypes.isExact(type) && readExact(field, as);
        };
    if (!fits) {
      throw Numbers.bad(VALUE, string(field), "is no " + ColumnTypes.spell(as));
    }
    return true;
  }

  /** A field of any type in that type's plain spelling. NULL is empty. */
  public String spell(Text field, TypedColumn as) {
    if (as.getType() == ColumnType.VARCHAR || fromQuery) {
      return string(field);
    } else if (!read(field, as)) {
      return "";
    }
    return switch (as.getType()) {
      case BOOLEAN -> Boolean.toString(truth);
      case FLOAT, DOUBLE -> Double.toString(real);
      default ->
          ValueRange.spell(
              as, ColumnTypes.isExact(as.getType()) ? decimal() : BigDecimal.valueOf(micros));
    };
  }

  /** A whole number, or a DECIMAL of up to 18 digits times ten to its type's scale. */
  public long unscaled() {
    return digits;
  }

  public BigDecimal decimal() {
    return large != null ? large : BigDecimal.valueOf(digits, scale);
  }

  public double real() {
    return real;
  }

  /** As a {@link ValueRange} counts dates and times. */
  public long micros() {
    return micros;
  }

  public boolean truth() {
    return truth;
  }

  /**
   * Reads a field as what it can only be. A whole number with no mark is a BIGINT, however long.
   */
  ColumnType judge(Text written) {
    Text field = narrowed(written);
    if (strip(field).isEmpty()) {
      return ColumnType.NO_VALUES;
    } else if (readTruth("true", "false")) {
      return ColumnType.BOOLEAN;
    }
    // No text but a row of digits is both a number and a date, so the likelier is tried first.
    boolean momentFirst = dated || (wasMoment && numbers.scan(bare) == NOT_PLAIN);
    ColumnType type = tryAs(momentFirst, field);
    if (type == ColumnType.VARCHAR && (momentFirst || mayBeMoment())) {
      type = tryAs(!momentFirst, field);
      wasMoment = !momentFirst;
    }
    return type;
  }

  private ColumnType tryAs(boolean moment, Text field) {
    try {
      return moment ? readMoment() : judgeNumber(field);
    } catch (BadRecordException noneOrDoubtful) {
      return ColumnType.VARCHAR;
    }
  }

  /** Whether digits alone are a date here. */
  boolean isDated() {
    return dated;
  }

  /** Whether a type of exact numbers holds this one. */
  static boolean holds(TypedColumn type, BigDecimal value) {
    int bits = ColumnTypes.bits(type.getType());
    return value.signum() == 0
        || (value.stripTrailingZeros().scale() <= type.getScale()
            && (bits > 0
                ? value.toBigInteger().bitLength() < bits
                : value.precision() - value.scale() <= type.getPrecision() - type.getScale()));
  }

  private boolean holds(ColumnType type, ColumnType found) {
    return found == type
        || found == ColumnType.DATE
        || (found == ColumnType.TIMESTAMP
            && type == ColumnType.DATE
            && micros % ValueRange.MICROS_PER_DAY == 0);
  }

  private boolean readExact(Text field, TypedColumn as) {
    int bits = ColumnTypes.bits(as.getType());
    scale = as.getScale();
    if (as.getPrecision() > ColumnTypes.SHORT_PRECISION) {
      BigDecimal value = numbers.toDecimal(VALUE, field);
      large = holds(as, value) ? value.setScale(scale) : null;
      return large != null;
    }
    large = null;
    digits = bits > 0 ? numbers.toLong(VALUE, field) : numbers.toScaled(VALUE, field, scale);
    return bits > 0
        ? digits >> (bits - 1) == digits >> (Long.SIZE - 1)
        : digits / Math.powExact(10L, as.getPrecision()) == 0;
  }

  private ColumnType judgeNumber(Text field) {
    int first = bare.byteAt(0) == '-' ? 1 : 0;
    if (bare.length() > first + 1
        && bare.byteAt(first) == '0'
        && Character.isDigit(bare.byteAt(first + 1))) {
      return ColumnType.VARCHAR;
    }
    real = expectsReal && bare.length() > LONGEST_WORD ? numbers.fullPrecision(bare) : Double.NaN;
    if (Double.isFinite(real)) {
      return ColumnType.DOUBLE;
    }
    large = null;
    digits =
        bare.length() > 1 && bare.byteAt(0) == '(' && bare.byteAt(1) == '0'
            ? NOT_PLAIN
            : numbers.scanAmount(bare);
    scale = numbers.scale();
    if (digits != NOT_PLAIN && !numbers.isDoubtful(scale, false)) {
      return scale == 0 ? ColumnType.BIGINT : ColumnType.DECIMAL;
    } else if (readNotFinite()) {
      return ColumnType.DOUBLE;
    } else if (!Numbers.mayBeNumber(bare)) {
      return ColumnType.VARCHAR;
    }
    String written = string(bare);
    if (written.indexOf('e') >= 0 || written.indexOf('E') >= 0) {
      real = numbers.toDouble(VALUE, bare);
      // 12E3 is a part's number. No program writes a double so.
      return written.chars().allMatch(Character::isLetterOrDigit) && written.contains("E")
          ? ColumnType.VARCHAR
          : ColumnType.DOUBLE;
    } else if (digits == NOT_PLAIN && !Double.isNaN(numbers.fullPrecision(bare))) {
      large = new BigDecimal(written);
    } else if (!numbered
        && (NO_AMOUNT.matcher(written).matches()
            || (!hasMark && SPACED_DIGITS.matcher(written).matches()))) {
      return ColumnType.VARCHAR;
    } else {
      large = numbers.toDecimal(VALUE, field);
    }
    scale = large.scale();
    return scale == 0 ? ColumnType.BIGINT : ColumnType.DECIMAL;
  }

  /** Spares the formatters ids and words. Digits alone may be an amount or an id. */
  private boolean mayBeMoment() {
    String written = string(bare);
    long figures = written.chars().filter(Character::isDigit).count();
    return figures >= 3
        && figures < written.length()
        && (hasFormat || Character.isDigit(written.charAt(0)) || written.contains(" "));
  }

  /** A date, a time, or both. Otherwise VARCHAR. */
  private ColumnType readMoment() {
    Text respelled = hasFormat ? dates.respell(VALUE, bare) : null;
    Text written = respelled != null ? respelled : bare;
    Dates calendar = respelled != null || !hasFormat ? plainDates : dates;
    int length =
        written.length() == Digits.DATE_LENGTH
            ? Digits.DATE_LENGTH
            : TimesOfDay.lengthBefore(written);
    long date =
        length == Digits.DATE_LENGTH
            ? calendar.plain(written.bytes(), written.offset(), written.offset() + length)
            : NOT_PLAIN;
    if (date == NOT_PLAIN && time.read(written, 0)) {
      micros = time.micros;
      return time.hasOffset ? ColumnType.VARCHAR : ColumnType.TIME;
    }
    date = date != NOT_PLAIN ? date : calendar.parseStart(VALUE, written, length);
    micros = Dates.epochDay(date) * ValueRange.MICROS_PER_DAY;
    if (date == NOT_PLAIN || length == written.length()) {
      return date == NOT_PLAIN ? ColumnType.VARCHAR : ColumnType.DATE;
    }
    while (length < written.length() && !Character.isDigit(written.byteAt(length))) {
      length++;
    }
    if (!time.read(written, length)) {
      return ColumnType.VARCHAR;
    }
    micros += time.micros;
    return time.hasOffset ? ColumnType.TIMESTAMPTZ : ColumnType.TIMESTAMP;
  }

  private boolean readNotFinite() {
    Double value = bare.length() <= LONGEST_WORD ? NOT_FINITE.get(string(bare)) : null;
    real = value == null ? 0 : value;
    return value != null;
  }

  private boolean readTruth(String yes, String no) {
    truth = isWord(yes);
    return truth || isWord(no);
  }

  private boolean isWord(String lowerCase) {
    boolean same = bare.length() == lowerCase.length();
    for (int at = 0; same && at < bare.length(); at++) {
      same = Character.toLowerCase(bare.byteAt(at)) == lowerCase.charAt(at);
    }
    return same;
  }

  /** A field that ends in a full-width digit, as East Asian keyboards type them, in ASCII. */
  private static Text narrowed(Text field) {
    int last = field.length() - WIDE_BYTES;
    if (last < 0 || field.byteAt(last) != FIRST_WIDE_BYTE) {
      return field;
    }
    var narrow = new StringBuilder();
    string(field)
        .chars()
        .map(each -> each >= '！' && each <= '～' ? each - '！' + '!' : each)
        .forEach(each -> narrow.append((char) each));
    return Character.isDigit(narrow.charAt(narrow.length() - 1))
        ? Text.of(narrow.toString())
        : field;
  }

  private Text strip(Text field) {
    return RowReader.withoutSpaces(bare.wrap(field));
  }

  private static String string(Text text) {
    return new String(text.bytes(), text.offset(), text.length(), UTF_8);
  }
}
