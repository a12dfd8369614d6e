package org.deskfarm.engine.input.infer;

import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.PlainValues;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.column.Sums;
import org.deskfarm.format.scan.Words;
import org.deskfarm.format.schema.ColumnFacts;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.table.Figures;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.ValueTrait;
import org.jspecify.annotations.Nullable;

/** Gathers the facts and the range of one column of text, from all its values. */
final class ColumnSurvey {
  static final int JUDGE_AGAIN = Integer.MIN_VALUE;

  /** Past so many values with two readings, a column is in doubt whatever else it has. */
  private static final int ENOUGH_DOUBTS = 10_000;

  /** Programs write a double with up to so many digits. */
  private static final int MOST_DOUBLE_DIGITS = 17;

  private static final long LEAST_LONG_NUMBER = Math.powExact(10L, ColumnFacts.DOUBLE_DIGITS - 1);

  private static final Set<ColumnType> WITH_TIME =
      EnumSet.of(ColumnType.TIME, ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ);

  private final TypedValue value;
  private final ValueJudge judge;
  private final @Nullable TypedColumn declared;

  /** A query wrote it, in spellings that only {@code QuerySpellings} reads. */
  private final boolean unread;

  private final ColumnFacts facts = new ColumnFacts();
  private final TextShapes texts = new TextShapes();
  private int doubts;
  private boolean hasValues;
  private boolean hasTruths;
  private boolean hasSureDecimals;
  private boolean isText;

  // Of exact numbers, by their scales; and of dates and times, with the scale 0.
  private final long[] least = new long[Numbers.MOST_DIGITS + 1];
  private final long[] greatest = new long[least.length];

  /** Of the numbers that don't fit those. */
  private @Nullable ValueRange others;

  private @Nullable ValueRange taken;

  private double leastReal = Double.POSITIVE_INFINITY;
  private double greatestReal = Double.NEGATIVE_INFINITY;
  private boolean allFinite = true;

  ColumnSurvey(TypedValue value, @Nullable TypedColumn declared) {
    this.value = value;
    this.declared = declared;
    judge = new ValueJudge(value);
    unread =
        declared != null
            && value.options.getOutput().getFromQuery()
            && !ColumnTypes.isExact(declared.getType());
    isText = unread || (declared != null && declared.getType() == ColumnType.VARCHAR);
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
  }

  /** Whether no further value can change anything. */
  boolean isSettled() {
    return isText && (declared != null ? hasValues : doubts >= ENOUGH_DOUBTS && texts.lead() <= 0);
  }

  /**
   * Throws {@link BadRecordException} if the value isn't of the declared type. Returns its weight
   * if {@link #addAgain} will do for the same value, and otherwise {@link #JUDGE_AGAIN}. A weight
   * lasts until a range is taken or {@link #hasManyTexts} changes.
   */
  int add(Text field) {
    if (declared == null) {
      if (texts.areMany()
          && isSurelyText(field)
          && field.byteAt(0) != '#'
          && !UntypedSpellings.hasCurrencyCode(field)) {
        int weight = MissingMarkers.isWord(field) ? 0 : 1;
        texts.addUnjudged(weight);
        return weight;
      }
      int weight = texts.addIfKnown(field);
      return weight != TextShapes.UNKNOWN ? weight : addJudged(field);
    } else if (isText) {
      hasValues |= !field.isEmpty();
    } else if (field.length() > ColumnTypes.LONG_PRECISION
        && declared.getScale() == 0
        && value.options.getOutput().getFromQuery()) {
      // A HUGEINT may have a digit more than the DECIMAL in which a query stores it.
      hasValues = true;
      allFinite = false;
    } else if (value.read(field, declared)) {
      note(declared.getType());
    }
    return 0;
  }

  /** Takes a table's prose, or returns false if it might tell more than its count does. */
  boolean addProse(Prose prose) {
    boolean counts =
        declared == null
            && texts.areMany()
            && value.dates.knowsStrayWords()
            && (facts.has(ValueTrait.CODED) || !prose.hasDigits())
            // Or the order of the fields could decide whether the column is settled.
            && texts.lead() > prose.others().size();
    if (counts) {
      texts.addUnjudged(prose.count());
    }
    return counts;
  }

  /** Takes more of values that {@link #add} has weighed, by the sum of their weights. */
  void addAgain(int weight) {
    texts.addUnjudged(weight);
  }

  boolean hasManyTexts() {
    return texts.areMany();
  }

  private boolean isSurelyText(Text field) {
    return (judge.startsAsText(field) && (facts.has(ValueTrait.CODED) || !mayHaveDigit(field)))
        || judge.isSurelyText(field);
  }

  /** False only of eight or more bytes of ASCII with no digit. */
  static boolean mayHaveDigit(Text field) {
    int end = field.offset() + field.length();
    if (field.length() < Long.BYTES) {
      return true;
    }
    long last = Words.at(field.bytes(), end - Long.BYTES);
    long found = Words.digits(last) | (last & Words.HIGH_BITS);
    for (int at = field.offset(); at < end - Long.BYTES; at += Long.BYTES) {
      long word = Words.at(field.bytes(), at);
      found |= Words.digits(word) | (word & Words.HIGH_BITS);
    }
    return found != 0;
  }

  /** A query's output tells empty text from NULL. */
  void addEmptyText() {
    hasValues = true;
  }

  /** Takes ids that share a prefix, as P0012 does, by one of them. False unless it is text. */
  boolean addSerials(Text first, long count) {
    boolean codes =
        declared == null
            && Character.isLetter(first.byteAt(0))
            && (texts.knownWeight(first) == 1
                || (judge.judge(first) == ColumnType.VARCHAR
                    && TextShapes.PLAIN.contains(judge.trait)
                    && TextShapes.weigh(first, judge.trait) == 1));
    if (codes) {
      add(first);
      texts.addUnjudged(count - 1);
    }
    return codes;
  }

  /** Takes the numbers of a stored table, or returns false if their text must be judged. */
  boolean addNumbers(Figures stored, int rows, int filled) {
    long high = Sums.largest(stored.values(), rows);
    long low = leastFilled(stored.values(), rows);
    int written = Math.max(stored.scale(), stored.leastDecimals());
    var range =
        new ValueRange(
            BigDecimal.valueOf(low, stored.scale()), BigDecimal.valueOf(high, stored.scale()));
    if (declared != null
        ? !(ColumnTypes.isExact(declared.getType())
            && written <= declared.getScale()
            && TypedValue.holds(declared, range.least())
            && TypedValue.holds(declared, range.greatest()))
        : written > ColumnFacts.MOST_AMOUNT_DECIMALS
            || (written == 0 && !judge.takesDigitsForNumbers())
            || (written > 0 && range.wholeDigits() + written > ColumnFacts.DOUBLE_DIGITS)
            || (written == 3 && !hasSureDecimals)) {
      return false;
    }
    see(written == 0 ? ColumnType.BIGINT : ColumnType.DECIMAL);
    widen(stored.scale(), low);
    widen(stored.scale(), high);
    facts.addScale(stored.leastDecimals());
    facts.addScale(written);
    facts.add(written == 0 ? ValueTrait.PLAIN_WHOLE : ValueTrait.PLAIN_FRACTION);
    facts.addDigits(written == 0 ? ColumnFacts.digitsOf(range) : ColumnFacts.SEVERAL);
    if (written > 0) {
      facts.add(ValueTrait.SURE_DECIMALS);
    } else if (range.wholeDigits() > ColumnFacts.DOUBLE_DIGITS) {
      facts.add(ValueTrait.BEYOND_DOUBLE);
    }
    texts.addOthers(filled);
    return true;
  }

  /** The same for its dates, as {@link Digits#date} gives them. */
  boolean addDates(long[] written, int rows, int filled, long[] spare) {
    Dates calendar = value.dates;
    boolean real = declared == null || declared.getType() == ColumnType.DATE;
    if (filled == rows) {
      real &= calendar.arePlain(written, rows, spare);
    } else {
      for (int row = 0; row < rows; row++) {
        real &= written[row] == NOT_PLAIN || calendar.inCalendar(written[row]) != NOT_PLAIN;
      }
    }
    if (real) {
      see(ColumnType.DATE);
      facts.add(ValueTrait.PLAIN_DATE);
      facts.addDigits(ColumnFacts.SEVERAL);
      texts.addOthers(filled);
      for (long date : new long[] {leastFilled(written, rows), Sums.largest(written, rows)}) {
        widen(0, Dates.epochDay(calendar.inCalendar(date)) * ValueRange.MICROS_PER_DAY);
      }
    }
    return real;
  }

  /**
   * @param keepsLead its {@link #textLead} is stored, so its table can weigh it against other files
   */
  TypedColumn.Builder column(boolean keepsLead) {
    if (declared != null) {
      return declared.toBuilder().setAllNull(!hasValues);
    } else if (texts.areFreeText() && !keepsLead) {
      return ColumnFacts.ofFreeText().column();
    } else if (texts.areMany()) {
      // Some were only counted.
      facts.add(ValueTrait.WORD);
      facts.add(ValueTrait.MANY_TEXTS);
    }
    ValueRange range = finiteRange();
    if (range != null) {
      facts.addRange(range);
    }
    return facts.column();
  }

  /** At least so many more of these rows have text than a number or a date. */
  long textLead(long rows) {
    return declared != null || isSettled() ? -rows : texts.lead();
  }

  Optional<ValueRange> range() {
    return Optional.ofNullable(allFinite && !unread ? finiteRange() : null);
  }

  /** Whether every value so far has had its place in a range. */
  boolean hasRange() {
    return allFinite && !isText && !hasTruths;
  }

  /** That of the values since the last call. */
  @Nullable ValueRange takeRange() {
    ValueRange latest = latestRange();
    taken = finiteRange();
    others = null;
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
    leastReal = Double.POSITIVE_INFINITY;
    greatestReal = Double.NEGATIVE_INFINITY;
    return latest;
  }

  /** A field's exact number or its microseconds, unless it has none or is just that number. */
  @Nullable BigDecimal unlessPlain(Text field) {
    if (isText) {
      return null;
    }
    boolean plain =
        judge.takesDigitsForNumbers()
            && (declared == null || ColumnTypes.isExact(declared.getType()));
    for (int at = 0; at < field.length() && plain; at++) {
      plain = field.byteAt(at) >= (at == 0 ? '1' : '0') && field.byteAt(at) <= '9';
    }
    try {
      ColumnType type =
          plain
              ? ColumnType.NO_VALUES
              : declared == null
                  ? judge.judge(field)
                  : value.read(field, declared) ? declared.getType() : ColumnType.NO_VALUES;
      return type == ColumnType.DATE
          ? BigDecimal.valueOf(value.micros())
          : ColumnTypes.isExact(type) ? value.decimal() : null;
    } catch (BadRecordException refusedWhenItIsAdded) {
      return null;
    }
  }

  private int addJudged(Text field) {
    ColumnType type = judge.judge(field);
    if (type == ColumnType.NO_VALUES) {
      return 0;
    }
    ValueTrait trait = judge.trait;
    boolean plainText = type == ColumnType.VARCHAR && TextShapes.PLAIN.contains(trait);
    Text bare = judge.bare();
    facts.add(trait);
    facts.addCurrency(judge.currency);
    if (trait == ValueTrait.PLAIN_WHOLE
        ? bare.byteAt(0) != '-'
        : plainText && PlainValues.isDigitsAlone(bare)) {
      facts.addDigits(bare.length());
    } else if (!plainText || Numbers.mayBeNumber(bare)) {
      facts.addDigits(ColumnFacts.SEVERAL);
    }
    BigDecimal large = type == ColumnType.BIGINT ? value.large : null;
    note(
        large != null && large.toBigInteger().bitLength() >= Long.SIZE ? ColumnType.DECIMAL : type);
    if (ColumnTypes.isExact(type)) {
      notePrecision();
    } else if (WITH_TIME.contains(type) && value.isFinerThanMicros()) {
      facts.add(ValueTrait.FINER_THAN_MICROS);
      see(ColumnType.VARCHAR);
    }
    if (plainText) {
      texts.add(field, judge);
    } else {
      texts.addOthers(1);
      doubts += type == ColumnType.VARCHAR ? 1 : 0;
    }
    return type == ColumnType.VARCHAR ? JUDGE_AGAIN : -1;
  }

  private void note(ColumnType type) {
    switch (type) {
      case VARCHAR -> {}
      case BOOLEAN -> hasTruths = true;
      case FLOAT, DOUBLE ->
          noteReal(type == ColumnType.FLOAT ? (float) value.real() : value.real());
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> widen(0, value.micros());
      default -> noteExact();
    }
    see(type);
  }

  private void noteReal(double real) {
    if (Double.isFinite(real)) {
      leastReal = Math.min(leastReal, real);
      greatestReal = Math.max(greatestReal, real);
    } else {
      allFinite = false;
    }
  }

  private void noteExact() {
    BigDecimal large = value.large;
    if (large == null) {
      widen(value.scale, value.digits);
    } else {
      others = union(others, large, large);
    }
  }

  /** What the exact number at hand says of its column's type. */
  private void notePrecision() {
    facts.addScale(value.scale);
    long size = value.large == null ? Math.abs(value.digits) : Long.MAX_VALUE;
    if (value.scale == 3 && size >= 1_000 && size < 1_000_000 && !judge.knowsPoints()) {
      if (size % 10 == 0) {
        facts.add(ValueTrait.ROUND_THOUSANDS);
      }
    } else if (value.scale > 0) {
      facts.add(ValueTrait.SURE_DECIMALS);
      hasSureDecimals = true;
    }
    if (value.scale > ValueJudge.MOST_EXACT_DECIMALS) {
      facts.add(ValueTrait.ENDLESS_FRACTION);
    }
    if (size < LEAST_LONG_NUMBER) {
      return;
    }
    BigDecimal number = value.decimal();
    boolean fraction = value.scale > ColumnFacts.MOST_AMOUNT_DECIMALS;
    // A database pads an amount with zeros to its column's scale.
    BigDecimal unpadded = number.stripTrailingZeros();
    if (fraction
        && unpadded.precision() - Math.min(0, unpadded.scale()) < ColumnFacts.DOUBLE_DIGITS) {
      return;
    }
    if (fraction && number.precision() >= ColumnFacts.DOUBLE_DIGITS) {
      facts.add(ValueTrait.LONG_FRACTION);
    }
    boolean keepsWholePart =
        fraction && number.precision() - value.scale <= ColumnFacts.DOUBLE_DIGITS;
    ValueTrait loss = keepsWholePart ? ValueTrait.FINER_THAN_DOUBLE : ValueTrait.BEYOND_DOUBLE;
    if (!facts.has(loss)
        && number.precision() > (fraction ? MOST_DOUBLE_DIGITS : ColumnFacts.DOUBLE_DIGITS)
        && !isDouble(number)) {
      facts.add(loss);
    }
  }

  /** Whether a double, written with as many digits, is this number. A whole one may be an id. */
  private static boolean isDouble(BigDecimal number) {
    double real = number.doubleValue();
    return number.scale() > 0
        && Double.isFinite(real)
        && new BigDecimal(real, new MathContext(number.precision(), RoundingMode.HALF_EVEN))
                .compareTo(number)
            == 0;
  }

  private void widen(int place, long digits) {
    least[place] = Math.min(least[place], digits);
    greatest[place] = Math.max(greatest[place], digits);
  }

  private void see(ColumnType type) {
    hasValues = true;
    if (facts.add(type) && declared == null) {
      isText |= facts.column().getType() == ColumnType.VARCHAR;
    }
  }

  private @Nullable ValueRange finiteRange() {
    ValueRange latest = latestRange();
    return latest == null ? taken : union(taken, latest.least(), latest.greatest());
  }

  private @Nullable ValueRange latestRange() {
    ValueRange range = others;
    for (int place = 0; place < least.length; place++) {
      if (least[place] <= greatest[place]) {
        range =
            union(
                range,
                BigDecimal.valueOf(least[place], place),
                BigDecimal.valueOf(greatest[place], place));
      }
    }
    return leastReal > greatestReal
        ? range
        : union(range, BigDecimal.valueOf(leastReal), BigDecimal.valueOf(greatestReal));
  }

  private static ValueRange union(@Nullable ValueRange range, BigDecimal low, BigDecimal high) {
    var added = new ValueRange(low, high);
    return range == null ? added : range.union(added);
  }

  /** A blank is the least long, so one less than it is the greatest. */
  private static long leastFilled(long[] values, int rows) {
    long least = Long.MAX_VALUE;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, values[row] - 1);
    }
    return least + 1;
  }
}
