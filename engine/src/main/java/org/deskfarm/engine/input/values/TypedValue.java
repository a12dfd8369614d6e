package org.deskfarm.engine.input.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.text.ColumnReading;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of one column of text as typed values, and holds the last. The {@code
 * ValueJudge} reads with it too, so it can read every field of a file as the type that its schema
 * gives, or a wider one.
 */
public final class TypedValue {
  /** As DuckDB reads them. */
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)[-+]?(nan|inf|infinity)");

  private static final int LONGEST_WORD = "-Infinity".length();

  private static final int SHORTEST_UNIX_TIME = "Tue May 7 13:45:10 2024".length();

  // Of a full-width character in UTF-8.
  private static final int WIDE_BYTES = 3;
  private static final byte FIRST_WIDE_BYTE = (byte) 0xEF;

  /** A process remembers every name of a Column, and a put may meet millions. */
  public static final Column VALUE = Column.named("the value");

  public final Numbers numbers;
  public final Dates dates;
  public final TextOptions options;
  public final ColumnReading reading;
  public final boolean hasFormat;
  private final Dates plainDates;

  private final ClockTime time = new ClockTime();
  private final Text bare = new Text();

  // An exact number is `large`, or if that is null, `digits` over ten to the `scale`.
  public long digits;
  public int scale;
  public @Nullable BigDecimal large;

  public double real;
  private long micros;
  private boolean truth;

  public TypedValue(
      TextOptions options, Numbers numbers, Dates dates, ColumnReading reading, Dates plainDates) {
    this.reading = reading;
    this.plainDates = plainDates;
    this.options = options;
    this.numbers = numbers;
    this.dates = dates;
    hasFormat = reading.takesDateFormat(options);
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
              yield type == ColumnType.DOUBLE || Float.isFinite((float) real);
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
    if (as.getType() == ColumnType.VARCHAR || options.getOutput().getFromQuery()) {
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

  /** Whether {@link #micros} lacks digits of the time that was last read. */
  public boolean isFinerThanMicros() {
    return time.isFiner;
  }

  public boolean truth() {
    return truth;
  }

  /** Whether a type of exact numbers holds this one. */
  public static boolean holds(TypedColumn type, BigDecimal value) {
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
      BigDecimal value = numbers.toExact(VALUE, field);
      large = holds(as, value) ? value.setScale(scale) : null;
      return large != null;
    }
    large = null;
    digits = bits > 0 ? numbers.toLong(VALUE, field) : numbers.toScaled(VALUE, field, scale);
    return bits > 0
        ? digits >> (bits - 1) == digits >> (Long.SIZE - 1)
        : digits / Math.powExact(10L, as.getPrecision()) == 0;
  }

  /** Of the field that was last stripped: a date, a time, or both. Otherwise VARCHAR. */
  public ColumnType readMoment() {
    Text respelled = hasFormat ? dates.respell(VALUE, bare) : null;
    if (respelled == null
        && bare.length() >= SHORTEST_UNIX_TIME
        && Character.isLetter(bare.byteAt(0))) {
      respelled = plainDates.respellYearLast(VALUE, bare);
    }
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

  public boolean readNotFinite() {
    if (bare.length() > LONGEST_WORD
        || bare.byteAt(bare.length() - 1) < 'A'
        || !NOT_FINITE.matcher(string(bare)).matches()) {
      return false;
    }
    boolean infinite = (bare.byteAt(bare.length() - 1) | ' ') != 'n';
    real =
        !infinite
            ? Double.NaN
            : bare.byteAt(0) == '-' ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    return true;
  }

  public boolean readTruth(String yes, String no) {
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
  public static Text narrowed(Text field) {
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

  public Text strip(Text field) {
    return Padding.withoutSpaces(bare.wrap(field));
  }

  public static String string(Text text) {
    return new String(text.bytes(), text.offset(), text.length(), UTF_8);
  }
}
