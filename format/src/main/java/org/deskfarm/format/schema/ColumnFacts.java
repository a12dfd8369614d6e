package org.deskfarm.format.schema;

import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.ValueTrait;

/**
 * What is known of some values of one column, and the type that follows from it. Values, splits and
 * files are all added to one of these, so neither their order nor their grouping changes the type.
 */
public final class ColumnFacts {
  /** A double gives back any decimal number of so many digits. */
  public static final int DOUBLE_DIGITS = 15;

  /** An amount or a rate has no more decimals, unless every value has as many. */
  public static final int MOST_AMOUNT_DECIMALS = 6;

  /** In place of a currency or a count of digits on which the values disagree. */
  public static final int SEVERAL = -1;

  private final Set<ColumnType> types = EnumSet.noneOf(ColumnType.class);
  private final Set<ValueTrait> traits = EnumSet.noneOf(ValueTrait.class);
  private final Set<TypedColumn> decimals = new HashSet<>();
  private int currency;
  private int digits;

  // Of the exact numbers.
  private int wholeDigits;
  private int leastScale = Integer.MAX_VALUE;
  private int scale;

  /** What the types have room for, where no range says how much of it is used. */
  private int wholeDigitsAtMost;

  public static Set<ValueTrait> traitsOf(TypedColumn column) {
    Set<ValueTrait> found = EnumSet.allOf(ValueTrait.class);
    found.removeIf(each -> each == ValueTrait.UNRECOGNIZED || !has(column, each));
    return found;
  }

  static boolean has(TypedColumn column, ValueTrait trait) {
    return (column.getTraits() & bit(trait)) != 0;
  }

  /** Names or notes, among which a number or a date is just another text. */
  public static ColumnFacts ofFreeText() {
    var text = new ColumnFacts();
    text.add(ColumnType.VARCHAR);
    text.add(ValueTrait.WORD);
    text.add(ValueTrait.MANY_TEXTS);
    return text;
  }

  public boolean has(ValueTrait trait) {
    return traits.contains(trait);
  }

  /** Returns whether it is the first value of this type. */
  public boolean add(ColumnType type) {
    return types.add(type);
  }

  public void add(ValueTrait trait) {
    traits.add(trait);
  }

  /** Adds a whole file or split that has values. */
  void add(TypedColumn column, Optional<ValueRange> range) {
    // A DOUBLE that has a scale is one only by its long fractions, and is exact as it was written.
    ColumnType type = column.getScale() > 0 ? ColumnType.DECIMAL : column.getType();
    types.add(type);
    traits.addAll(traitsOf(column));
    addCurrency(column.getCurrency());
    addDigits(
        type == ColumnType.VARCHAR
            ? column.getDigits()
            : range
                .filter(_ -> type == ColumnType.BIGINT)
                .map(ColumnFacts::digitsOf)
                .orElse(SEVERAL));
    int before = 0;
    if (ColumnTypes.isExact(type)) {
      before = range.map(ValueRange::wholeDigits).orElseGet(() -> roomOf(column));
      wholeDigitsAtMost = Math.max(wholeDigitsAtMost, before);
      range.ifPresent(this::addRange);
      addScale(column.getScale());
      decimals.add(
          TypedColumn.newBuilder()
              .setType(type)
              .setPrecision(column.getPrecision())
              .setScale(column.getScale())
              .build());
    }
    if (column.getTraits() == 0) {
      // Nothing is known of how the values of a declared type are written.
      traits.add(
          isNumber(type)
              ? ValueTrait.SPELLED_NUMBER
              : type == ColumnType.VARCHAR || type == ColumnType.BOOLEAN
                  ? ValueTrait.WORD
                  : ValueTrait.SPELLED_MOMENT);
      if (before + column.getScale() > DOUBLE_DIGITS) {
        traits.add(ValueTrait.BEYOND_DOUBLE);
      }
    }
  }

  /** A sign's code point, or 0 for none. */
  public void addCurrency(int sign) {
    currency = agreed(currency, sign);
  }

  /** Of a value that is nothing but digits. */
  public void addDigits(int count) {
    // A longer number may have no range to tell its digits by.
    digits = agreed(digits, count > ColumnTypes.SHORT_PRECISION ? SEVERAL : count);
  }

  /** The decimals with which an exact number is written. */
  public void addScale(int decimals) {
    leastScale = Math.min(leastScale, decimals);
    scale = Math.max(scale, decimals);
  }

  /** Of exact numbers. */
  public void addRange(ValueRange range) {
    wholeDigits = Math.max(wholeDigits, range.wholeDigits());
  }

  /** How many digits each whole number of a range has, or else {@link #SEVERAL}. */
  public static int digitsOf(ValueRange range) {
    int least = range.least().toBigInteger().toString().length();
    return range.least().signum() >= 0 && least == Math.max(1, range.wholeDigits())
        ? least
        : SEVERAL;
  }

  /** Whether the numbers are written as programs write doubles. */
  private boolean areReal() {
    return types.contains(ColumnType.DOUBLE)
        || types.contains(ColumnType.FLOAT)
        || (traits.contains(ValueTrait.LONG_FRACTION) && hasFewerDecimals());
  }

  /** The type that holds every value without loss, with the facts that a later join needs. */
  public TypedColumn.Builder column() {
    TypedColumn.Builder column = type().setCurrency(currency);
    Set<ValueTrait> kept = EnumSet.copyOf(traits);
    if (hasFewerDecimals()) {
      kept.add(ValueTrait.FEWER_DECIMALS);
    }
    // These no longer matter, and would keep files from sharing their lists of columns.
    if (kept.contains(ValueTrait.SURE_DECIMALS)) {
      kept.removeAll(Set.of(ValueTrait.PLAIN_WHOLE, ValueTrait.ROUND_THOUSANDS));
    }
    return column
        .setTraits(kept.stream().mapToInt(ColumnFacts::bit).sum())
        .setDigits(column.getType() == ColumnType.VARCHAR ? digits : 0);
  }

  /**
   * As {@link #column}, once no more can be added. No one format writes both 999 and 1.250 unless
   * its point groups thousands, but any file may yet show that it doesn't.
   */
  TypedColumn.Builder columnOfTable() {
    TypedColumn.Builder column = column();
    if (!traitsOf(column.build())
        .containsAll(Set.of(ValueTrait.PLAIN_WHOLE, ValueTrait.ROUND_THOUSANDS))) {
      return column;
    }
    return of(ColumnType.VARCHAR)
        .setTraits(column.getTraits() | bit(ValueTrait.NEEDS_DECIMAL_MARK));
  }

  private TypedColumn.Builder type() {
    if (types.isEmpty() || types.contains(ColumnType.UNSUPPORTED)) {
      return of(types.isEmpty() ? ColumnType.NO_VALUES : ColumnType.UNSUPPORTED);
    } else if (types.stream().allMatch(ColumnFacts::isNumber)) {
      return currency == SEVERAL ? of(ColumnType.VARCHAR) : numbers();
    }
    Set<ColumnType> widest = EnumSet.copyOf(types);
    if (types.contains(ColumnType.TIMESTAMP) || types.contains(ColumnType.TIMESTAMPTZ)) {
      widest.remove(ColumnType.DATE);
    }
    return of(widest.size() == 1 ? widest.iterator().next() : ColumnType.VARCHAR);
  }

  private TypedColumn.Builder numbers() {
    boolean exact = types.stream().allMatch(ColumnTypes::isExact);
    boolean tooLong = wholeDigits + scale > ColumnTypes.LONG_PRECISION;
    // Quotients were rounded when they were written, and a double only rounds them further.
    boolean quotients = has(ValueTrait.ENDLESS_FRACTION) || (exact && tooLong);
    boolean fitDouble =
        !has(ValueTrait.BEYOND_DOUBLE) && (quotients || !has(ValueTrait.FINER_THAN_DOUBLE));
    if (types.stream().allMatch(type -> ColumnTypes.bits(type) > 0)) {
      return of(Collections.max(types, Comparator.comparingInt(ColumnTypes::bits)));
    } else if (types.equals(Set.of(ColumnType.FLOAT))) {
      return of(ColumnType.FLOAT);
    } else if (((areReal() || quotients) && fitDouble) || !exact || tooLong) {
      return fitDouble ? of(ColumnType.DOUBLE).setScale(exact ? scale : 0) : of(ColumnType.VARCHAR);
    }
    // A sum's type has room for 38 digits, and uses few. A value that doesn't fit fails its query.
    return decimals.size() == 1 && decimals.iterator().next().getPrecision() > 0
        ? decimals.iterator().next().toBuilder()
        : ColumnTypes.decimal(Math.max(wholeDigits, wholeDigitsAtMost), scale);
  }

  private boolean hasFewerDecimals() {
    return traits.contains(ValueTrait.FEWER_DECIMALS)
        || (leastScale < scale && scale > MOST_AMOUNT_DECIMALS);
  }

  private static int agreed(int known, int added) {
    return known == 0 || known == added ? added : added == 0 ? known : SEVERAL;
  }

  private static int bit(ValueTrait trait) {
    return 1 << trait.getNumber();
  }

  private static TypedColumn.Builder of(ColumnType type) {
    return TypedColumn.newBuilder().setType(type);
  }

  private static boolean isNumber(ColumnType type) {
    return ColumnTypes.isExact(type) || ColumnTypes.isFloating(type);
  }

  private static int roomOf(TypedColumn column) {
    int bits = ColumnTypes.bits(column.getType());
    return bits == 0
        ? (column.getPrecision() == 0 ? ColumnTypes.LONG_PRECISION : column.getPrecision())
            - column.getScale()
        : BigInteger.ONE.shiftLeft(bits - 1).toString().length();
  }
}
