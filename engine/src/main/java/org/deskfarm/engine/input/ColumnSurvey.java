package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.format.column.Sums;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.table.Figures;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TextKind;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/** Finds the type and the range of one column of text, from all its values. */
final class ColumnSurvey {
  /** R writes so many digits of a double, and others up to 17. */
  private static final int DOUBLE_DIGITS = 15;

  /** An amount or a rate has no more decimals, unless every value has as many. */
  private static final int MOST_AMOUNT_DECIMALS = 6;

  private static final int TEXT_SAMPLE = 32;
  private static final Pattern DAY_AND_MONTH =
      Pattern.compile(
          "(?i)(%1$s[-./](%2$s|%3$s)|%2$s[-./]%1$s)[-./]\\d\\d(\\d\\d)?( .*)?"
              .formatted(
                  "(0?[1-9]|[12]\\d|3[01])",
                  "(0?[1-9]|1[0-2])",
                  "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"));

  private final TypedValue value;
  private final @Nullable TypedColumn declared;

  private final Set<ColumnType> seen = EnumSet.noneOf(ColumnType.class);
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

  private int leastScale = Integer.MAX_VALUE;
  private int scale;
  private boolean hasFullPrecision;

  private final Set<TextKind> textKinds = EnumSet.noneOf(TextKind.class);
  private int texts;

  ColumnSurvey(TypedValue value, @Nullable TypedColumn declared) {
    this.value = value;
    this.declared = declared;
    isText = declared != null && declared.getType() == ColumnType.VARCHAR;
    texts = declared != null ? TEXT_SAMPLE : 0;
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
  }

  /** Whether no further value can change anything. */
  boolean isSettled() {
    return isText && texts >= TEXT_SAMPLE;
  }

  /** Throws {@link BadRecordException} if the value isn't of the declared type. */
  void add(Text field) {
    if (declared == null) {
      note(value.judge(field), field);
    } else if (value.read(field, declared)) {
      note(declared.getType(), field);
    }
  }

  /** Takes the numbers of a stored table, or returns false if their text must be judged. */
  boolean addNumbers(Figures stored, int rows) {
    long high = Sums.largest(stored.values(), rows);
    long low = leastFilled(stored.values(), rows);
    int written = Math.max(stored.scale(), stored.leastDecimals());
    if (declared != null
        ? !(ColumnTypes.isExact(declared.getType())
            && written <= declared.getScale()
            && TypedValue.holds(declared, BigDecimal.valueOf(low, stored.scale()))
            && TypedValue.holds(declared, BigDecimal.valueOf(high, stored.scale())))
        : written > MOST_AMOUNT_DECIMALS || value.isDated()) {
      return false;
    }
    see(written == 0 ? ColumnType.BIGINT : ColumnType.DECIMAL);
    widen(stored.scale(), low);
    widen(stored.scale(), high);
    leastScale = Math.min(leastScale, stored.leastDecimals());
    scale = Math.max(scale, written);
    return true;
  }

  /** The same for its dates, as {@link Digits#date} gives them. */
  boolean addDates(long[] written, int rows, Dates calendar) {
    boolean real = declared == null || declared.getType() == ColumnType.DATE;
    for (int row = 0; row < rows; row++) {
      real &= written[row] == NOT_PLAIN || calendar.inCalendar(written[row]) != NOT_PLAIN;
    }
    if (real) {
      see(ColumnType.DATE);
      for (long date : new long[] {leastFilled(written, rows), Sums.largest(written, rows)}) {
        widen(0, Dates.epochDay(calendar.inCalendar(date)) * ValueRange.MICROS_PER_DAY);
      }
    }
    return real;
  }

  TypedColumn.Builder column() {
    var column = TypedColumn.newBuilder();
    if (declared != null || seen.isEmpty()) {
      return declared != null ? declared.toBuilder() : column;
    }
    ValueRange range = finiteRange();
    ColumnType widest = Collections.max(seen);
    if (isText) {
      return text();
    } else if (!ColumnTypes.isExact(widest) || range == null) {
      return column.setType(widest);
    }
    boolean tooLong = range.wholeDigits() + scale > ColumnTypes.LONG_PRECISION;
    if (scale > 0) {
      return tooLong || (hasFullPrecision && leastScale < scale)
          ? column.setType(ColumnType.DOUBLE)
          : ColumnTypes.decimal(range.wholeDigits(), scale);
    }
    TypedColumn whole = column.setType(ColumnType.BIGINT).build();
    if (TypedValue.holds(whole, range.least()) && TypedValue.holds(whole, range.greatest())) {
      return column;
    }
    return tooLong ? text() : ColumnTypes.decimal(range.wholeDigits(), 0);
  }

  Optional<ValueRange> range() {
    return Optional.ofNullable(allFinite ? finiteRange() : null);
  }

  /** Whether every value so far has had its place in a range. */
  boolean hasRange() {
    return allFinite && !isText && !seen.contains(ColumnType.BOOLEAN);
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
        !value.isDated() && (declared == null || ColumnTypes.isExact(declared.getType()));
    for (int at = 0; at < field.length() && plain; at++) {
      plain = field.byteAt(at) >= (at == 0 ? '1' : '0') && field.byteAt(at) <= '9';
    }
    try {
      ColumnType type =
          plain
              ? ColumnType.NO_VALUES
              : declared == null
                  ? value.judge(field)
                  : value.read(field, declared) ? declared.getType() : ColumnType.NO_VALUES;
      return type == ColumnType.DATE
          ? BigDecimal.valueOf(value.micros())
          : ColumnTypes.isExact(type) ? value.decimal() : null;
    } catch (BadRecordException refusedWhenItIsAdded) {
      return null;
    }
  }

  private TypedColumn.Builder text() {
    TextKind kind = textKinds.size() == 1 ? textKinds.iterator().next() : TextKind.MIXED_TEXT;
    boolean typedToo = !EnumSet.of(ColumnType.VARCHAR, ColumnType.BOOLEAN).containsAll(seen);
    return TypedColumn.newBuilder()
        .setType(ColumnType.VARCHAR)
        .setText(kind == TextKind.WORDS && typedToo ? TextKind.MIXED_TEXT : kind);
  }

  private void note(ColumnType type, Text field) {
    switch (type) {
      case NO_VALUES -> {
        return;
      }
      case VARCHAR -> noteText(new String(field.bytes(), field.offset(), field.length(), UTF_8));
      case BOOLEAN -> {}
      case FLOAT, DOUBLE ->
          noteReal(type == ColumnType.FLOAT ? (float) value.real() : value.real());
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> widen(0, value.micros());
      default -> noteExact();
    }
    see(type);
  }

  private void noteText(String written) {
    texts++;
    if (written.chars().noneMatch(Character::isDigit)) {
      if (!HeaderCheck.isNull(written.strip())) {
        textKinds.add(TextKind.WORDS);
      }
    } else if (SpelledNumber.valueOf(written, ".") != null
        || SpelledNumber.valueOf(written, ",") != null) {
      textKinds.add(
          written.matches("(?!-?0\\d).*[.,].*") ? TextKind.UNMARKED_NUMBERS : TextKind.MIXED_TEXT);
    } else {
      textKinds.add(
          DAY_AND_MONTH.matcher(written).matches()
              ? TextKind.UNFORMATTED_DATES
              : TextKind.MIXED_TEXT);
    }
    texts = textKinds.size() > 1 || textKinds.contains(TextKind.MIXED_TEXT) ? TEXT_SAMPLE : texts;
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
    leastScale = Math.min(leastScale, value.scale);
    scale = Math.max(scale, value.scale);
    if (!hasFullPrecision && value.scale > MOST_AMOUNT_DECIMALS) {
      hasFullPrecision = value.decimal().precision() >= DOUBLE_DIGITS;
    }
    value.expectsReal = hasFullPrecision && leastScale < scale;
  }

  private void widen(int place, long digits) {
    least[place] = Math.min(least[place], digits);
    greatest[place] = Math.max(greatest[place], digits);
  }

  private void see(ColumnType type) {
    if (seen.add(type) && declared == null) {
      isText |=
          type == ColumnType.VARCHAR
              || !(seen.size() == 1
                  || EnumSet.of(ColumnType.BIGINT, ColumnType.DECIMAL, ColumnType.DOUBLE)
                      .containsAll(seen)
                  || EnumSet.of(ColumnType.DATE, ColumnType.TIMESTAMP).containsAll(seen));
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
