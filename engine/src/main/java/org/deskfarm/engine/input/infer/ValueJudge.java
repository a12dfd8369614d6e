package org.deskfarm.engine.input.infer;

import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.PlainValues;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.engine.input.values.SpelledNumber;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.text.ColumnReading.Choice;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.ValueTrait;

/**
 * Finds what a field can only be, where nobody has said. A reader that knows the type may pass over
 * a zero in front or take a dash for nothing; a guess must lose nothing, or leave the field as
 * text.
 */
final class ValueJudge {
  /** With more, a DECIMAL has under 18 whole digits, and its sums would overflow. */
  static final int MOST_EXACT_DECIMALS = 20;

  /** A code with a zero in front, a telephone number, an area code, and a dash with no currency. */
  private static final Pattern NO_AMOUNT =
      Pattern.compile("\\h*+(-?0\\d.*|\\+[\\d\\h]+|\\(0\\d+\\)\\h*|-\\h*)");

  /** An open range or a negative amount; and a telephone number or thousands. */
  private static final Pattern OPEN_ENDED = Pattern.compile("(?!.*[.,]\\d\\d-).*\\d-\\D*");

  /** What a spreadsheet or an old C library writes for a failed sum. Its digits make it no code. */
  private static final Pattern ERROR = Pattern.compile("#\\D+/0!|Err:\\d+|-?1\\.#[A-Z]+0*");

  private static final Pattern SPACED_DIGITS = Pattern.compile("\\d+(\\h\\d+)+");

  /**
   * Versions and accounts, as 2024.1.3 and 4000/10/2. The year 9999 stands for no end, and so does
   * the last day of any far year.
   */
  private static final Pattern NO_DATE =
      Pattern.compile(
          "\\d{4}\\.(\\d\\.\\d+|\\d+\\.\\d)|(?!1[6-9]|2[01]|9999|\\d{4}.12.31)\\d{4}[-./]\\d+[-./]\\d+");

  private final TypedValue value;
  private final Numbers numbers;
  private final boolean hasMark;
  private final boolean pointGroups;

  /** The options name it as one of amounts, or of dates, so nothing else is suspected. */
  private final boolean numbered;

  private final boolean dated;

  /** The file's decimal mark is for other columns. */
  private final boolean markWithheld;

  /** The file's dates are digits alone, and no option says in which columns. */
  private final boolean digitsMayBeDates;

  private boolean wasMoment;
  private Text bare = new Text();

  /** Of the field that was last judged. */
  ValueTrait trait = ValueTrait.WORD;

  /** Its sign's code point, or 0. */
  int currency;

  ValueJudge(TypedValue value) {
    this.value = value;
    numbers = value.numbers;
    hasMark = value.reading.takesDecimalMark(value.options);
    markWithheld = !hasMark && !value.options.getDecimalMark().isEmpty();
    pointGroups = value.options.getDecimalMark().equals(",");
    numbered = value.reading.numbers() == Choice.NAMED;
    dated = value.reading.dates() == Choice.NAMED;
    digitsMayBeDates = value.hasFormat && !dated && value.dates.mayBeDigitsAlone();
  }

  /** Whether digits alone are sure to be a number. */
  boolean takesDigitsForNumbers() {
    return !dated && !digitsMayBeDates;
  }

  /** Whether an option says what a point is. */
  boolean knowsPoints() {
    return hasMark || markWithheld;
  }

  /** The last field without its padding. */
  Text bare() {
    return bare;
  }

  /** Quick, and true of most names, addresses and ids. */
  boolean isSurelyText(Text field) {
    return value.dates.hasStrayWords(field) && !Numbers.mayBeNumber(field);
  }

  /** Quicker still, and true only of text that is at most a {@code WORD} or {@code CODED}. */
  boolean startsAsText(Text field) {
    return value.dates.startsWithStrayWord(field);
  }

  /** Leaves the value in the {@link TypedValue}. A whole number is a BIGINT, however long. */
  ColumnType judge(Text written) {
    Text field = TypedValue.narrowed(written);
    bare = value.strip(field);
    currency = 0;
    trait = ValueTrait.WORD;
    if (bare.isEmpty()) {
      return ColumnType.NO_VALUES;
    } else if (value.readTruth("true", "false")) {
      return ColumnType.BOOLEAN;
    } else if (value.readNotFinite()) {
      return ColumnType.DOUBLE;
    } else if (digitsMayBeDates && PlainValues.isDigitsAlone(bare) && fitsFormat()) {
      trait = ValueTrait.NEEDS_DATE_COLUMNS;
      return ColumnType.VARCHAR;
    }
    // No text but a row of digits is both a number and a date, so the likelier is tried first.
    boolean moment = dated || (wasMoment && numbers.scan(bare) == NOT_PLAIN);
    ColumnType type = tryAs(moment, field);
    if (type == ColumnType.VARCHAR && (moment || mayBeMoment())) {
      moment = !moment;
      type = tryAs(moment, field);
      wasMoment = moment;
    }
    boolean asWritten = field.length() == written.length();
    if (type == ColumnType.VARCHAR) {
      trait = traitOfText();
    } else if (moment) {
      trait = asWritten ? traitOfMoment(type) : ValueTrait.SPELLED_MOMENT;
    } else {
      trait =
          !isPlainNumber() || !asWritten
              ? ValueTrait.SPELLED_NUMBER
              : type == ColumnType.BIGINT ? ValueTrait.PLAIN_WHOLE : ValueTrait.PLAIN_FRACTION;
    }
    return type;
  }

  private ColumnType tryAs(boolean moment, Text field) {
    try {
      return moment ? judgeMoment() : judgeNumber(field);
    } catch (BadRecordException noneOrDoubtful) {
      return ColumnType.VARCHAR;
    }
  }

  private ColumnType judgeMoment() {
    ColumnType type = value.readMoment();
    boolean mayBeCode =
        type == ColumnType.DATE
            && !dated
            && !startsAsIso()
            && bare.length() > 4
            && bare.byteAt(4) < '0'
            && NO_DATE.matcher(TypedValue.string(bare)).matches();
    return mayBeCode && !fitsFormat() ? ColumnType.VARCHAR : type;
  }

  private ColumnType judgeNumber(Text field) {
    int first = bare.byteAt(0) == '-' ? 1 : 0;
    if ((!numbered
            && bare.length() > first + 1
            && bare.byteAt(first) == '0'
            && Character.isDigit(bare.byteAt(first + 1)))
        || (markWithheld && (has(',') || (pointGroups && has('.'))))) {
      return ColumnType.VARCHAR;
    }

    value.large = null;
    value.digits =
        bare.length() > 1 && bare.byteAt(0) == '(' && bare.byteAt(1) == '0'
            ? NOT_PLAIN
            : numbers.scanAmount(bare);
    value.scale = numbers.scale();
    if (value.digits != NOT_PLAIN && !numbers.isDoubtful(value.scale, false)) {
      return value.scale == 0 ? ColumnType.BIGINT : ColumnType.DECIMAL;
    } else if (!Numbers.mayBeNumber(bare)) {
      return ColumnType.VARCHAR;
    }
    String written = TypedValue.string(bare);
    BigDecimal number;
    if (SpelledNumber.hasStraySigns(written)) {
      return ColumnType.VARCHAR;
    } else if (written.indexOf('e') >= 0 || written.indexOf('E') >= 0) {
      value.real = numbers.toDouble(TypedValue.VALUE, bare);
      // 12E3 is a part's number. No program writes a double so.
      return written.chars().allMatch(Character::isLetterOrDigit) && written.contains("E")
          ? ColumnType.VARCHAR
          : ColumnType.DOUBLE;
    } else if (value.digits == NOT_PLAIN && !Double.isNaN(numbers.fullPrecision(bare))) {
      number = new BigDecimal(written);
    } else if (!numbered && (NO_AMOUNT.matcher(written).matches() || needsNaming(written))) {
      return ColumnType.VARCHAR;
    } else {
      number = numbers.toDecimal(TypedValue.VALUE, field);
    }
    if (number.scale() > MOST_EXACT_DECIMALS
        && number.stripTrailingZeros().scale() <= MOST_EXACT_DECIMALS) {
      // A database pads an amount with zeros to its column's scale.
      number = number.setScale(MOST_EXACT_DECIMALS, RoundingMode.UNNECESSARY);
    }
    value.large = number;
    value.scale = number.scale();
    return value.scale == 0 ? ColumnType.BIGINT : ColumnType.DECIMAL;
  }

  private boolean needsNaming(String written) {
    return OPEN_ENDED.matcher(written).matches()
        || (!hasMark && SPACED_DIGITS.matcher(written).matches());
  }

  /** Whether SQL's cast reads the number just so. It also finds any currency. */
  private boolean isPlainNumber() {
    boolean plain = bare.byteAt(bare.length() - 1) >= '0';
    boolean ascii = true;
    for (int at = 0; at < bare.length(); at++) {
      byte next = bare.byteAt(at);
      if (next < '0') {
        plain &= next == '-' || next == '+' || (next == '.' && !pointGroups);
        ascii &= next >= 0;
        currency = next == '$' ? '$' : currency;
      }
    }
    if (!ascii) {
      for (char next : TypedValue.string(bare).toCharArray()) {
        currency = Character.getType(next) == Character.CURRENCY_SYMBOL ? next : currency;
      }
    }
    return plain;
  }

  private ValueTrait traitOfMoment(ColumnType type) {
    if (type == ColumnType.DATE) {
      return startsAsIso() && value.dates.readsIso()
          ? ValueTrait.PLAIN_DATE
          : ValueTrait.SPELLED_MOMENT;
    }
    boolean plain = type == ColumnType.TIME || (startsAsIso() && value.dates.readsIso());
    return plain && !has('M') && !has('m') ? ValueTrait.PLAIN_TIME : ValueTrait.SPELLED_MOMENT;
  }

  /** Asks the parsers whether any option would make a number or a date of it. */
  private ValueTrait traitOfText() {
    String written = TypedValue.string(bare);
    if (digitsIn(written) == 0 || ERROR.matcher(written).matches()) {
      return ValueTrait.WORD;
    } else if (!NO_AMOUNT.matcher(written).matches()
        && (SpelledNumber.valueOf(written, ".") != null
            || SpelledNumber.valueOf(written, ",") != null)) {
      boolean marked = has('.') || has(',');
      if (marked ? markWithheld || (hasMark && needsNaming(written)) : needsNaming(written)) {
        return ValueTrait.NEEDS_NUMBER_COLUMNS;
      }
      return marked ? ValueTrait.NEEDS_DECIMAL_MARK : ValueTrait.CODED;
    }
    if (fitsFormat() || Dates.mayBeDate(bare)) {
      return ValueTrait.NEEDS_DATE_FORMAT;
    }
    return UntypedSpellings.traitOf(written);
  }

  private boolean fitsFormat() {
    try {
      return value.hasFormat && value.dates.respell(TypedValue.VALUE, bare) != null;
    } catch (BadRecordException inTwoWays) {
      return true;
    }
  }

  /** Spares the formatters ids and words. Digits alone may be an amount or an id. */
  private boolean mayBeMoment() {
    String written = TypedValue.string(bare);
    long figures = digitsIn(written);
    return figures >= 3
        && figures < written.length()
        && (value.hasFormat || Character.isDigit(written.charAt(0)) || written.contains(" "));
  }

  private static int digitsIn(String written) {
    int digits = 0;
    for (int at = 0; at < written.length(); at++) {
      digits += Character.isDigit(written.charAt(at)) ? 1 : 0;
    }
    return digits;
  }

  private boolean startsAsIso() {
    return bare.length() >= Digits.DATE_LENGTH && bare.byteAt(4) == '-' && bare.byteAt(7) == '-';
  }

  private boolean has(char character) {
    return indexOf(character) >= 0;
  }

  private int indexOf(char character) {
    for (int at = 0; at < bare.length(); at++) {
      if (bare.byteAt(at) == character) {
        return at;
      }
    }
    return -1;
  }
}
