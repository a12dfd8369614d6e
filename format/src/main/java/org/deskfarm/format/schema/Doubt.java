package org.deskfarm.format.schema;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.format.wire.ColumnDoubt.Allowed;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.ValueTrait;

/**
 * Why a query can't use a column freely. Most such columns are text that holds numbers or dates,
 * which would be compared by the alphabet.
 *
 * @param cause follows the column's name in a sentence
 * @param cure one or more sentences
 */
public record Doubt(Allowed allowed, String cause, String cure) {
  private static final Set<ValueTrait> NUMBERS =
      EnumSet.of(ValueTrait.PLAIN_WHOLE, ValueTrait.PLAIN_FRACTION, ValueTrait.SPELLED_NUMBER);
  private static final Set<ValueTrait> MOMENTS =
      EnumSet.of(ValueTrait.PLAIN_DATE, ValueTrait.PLAIN_TIME, ValueTrait.SPELLED_MOMENT);

  /** Those of any value that is, or may be, a number or a date. */
  static final Set<ValueTrait> FIGURES =
      EnumSet.complementOf(EnumSet.of(ValueTrait.WORD, ValueTrait.CODED, ValueTrait.MANY_TEXTS));

  private static final Doubt UNTYPED =
      new Doubt(
          Allowed.MATCHING,
          "has numbers or dates that no type keeps as they are written, as none keeps 9.5% or"
              + " Jan-24",
          "Put its files with --types if it is text. Or read it in the query with replace() and a"
              + " cast, with strptime(), or as text with concat().");

  /**
   * The doubt that a column's values raise.
   *
   * @param mostlyText most values of the whole table can be no number or date
   */
  static Optional<Doubt> of(TypedColumn column, boolean mostlyText) {
    if (column.getType() != ColumnType.VARCHAR) {
      return Optional.empty();
    }
    Set<ValueTrait> traits = ColumnFacts.traitsOf(column);
    boolean numbers = !Collections.disjoint(traits, NUMBERS);
    boolean moments = !Collections.disjoint(traits, MOMENTS);
    if (traits.contains(ValueTrait.NEEDS_DECIMAL_MARK)) {
      return ofValues(
          Allowed.PRINTING,
          "numbers whose mark may start decimals or group thousands",
          "the --decimal-mark that fits them all",
          "replace");
    } else if (traits.contains(ValueTrait.NEEDS_DATE_FORMAT)) {
      return ofValues(
          Allowed.PRINTING,
          "dates or times in a spelling that has two readings",
          "a --date-format or --first-year that settles them",
          "strptime");
    } else if (traits.contains(ValueTrait.NEEDS_DATE_COLUMNS)) {
      return ofValues(
          Allowed.PRINTING, "digits that may be dates or numbers", "--date-columns", "strptime");
    } else if (column.getCurrency() == ColumnFacts.SEVERAL) {
      return ofValues(
          Allowed.PRINTING,
          "amounts in several currencies",
          "a type of numbers in --types to drop the signs",
          "replace");
    } else if (traits.contains(ValueTrait.NEEDS_NUMBER_COLUMNS)) {
      return ofValues(
          numbers || moments ? Allowed.PRINTING : Allowed.MATCHING,
          "values that may be amounts or codes",
          "its name in --number-columns",
          "replace");
    }
    Allowed allowed = allowedBy(traits);
    if (traits.contains(ValueTrait.FINER_THAN_MICROS)) {
      return ofValues(
          allowed,
          "times finer than a microsecond",
          "a type of times in --types to drop the last digits",
          allowed != Allowed.PRINTING ? "CAST" : "strptime");
    }
    // Postcodes, say, which have the same order as text and as numbers.
    boolean sortAlike =
        allowed == Allowed.MATCHING && column.getDigits() > 0 && !traits.contains(ValueTrait.WORD);
    if (!moments && (!numbers || sortAlike)) {
      // Words may stand for missing months, however many they are.
      boolean codes = mostlyText && !traits.contains(ValueTrait.WORD);
      return traits.contains(ValueTrait.UNTYPED)
              || (traits.contains(ValueTrait.UNTYPED_OR_CODE) && !codes)
          ? Optional.of(UNTYPED)
          : Optional.empty();
    }
    return ofValues(
        allowed,
        (moments ? "dates or times" : "numbers")
            + " beside values that no one type holds with them",
        (traits.contains(ValueTrait.SPELLED_MOMENT) ? "--date-format if all are dates, with " : "")
            + "--null if a word marks a missing value, as in --null NA",
        allowed != Allowed.PRINTING ? "TRY_CAST" : moments ? "try_strptime" : "replace");
  }

  private static Allowed allowedBy(Set<ValueTrait> traits) {
    if (traits.contains(ValueTrait.SPELLED_NUMBER) || traits.contains(ValueTrait.SPELLED_MOMENT)) {
      return Allowed.PRINTING;
    }
    // 12.5 and 12.50 are one number, but two texts.
    return traits.contains(ValueTrait.PLAIN_FRACTION) || traits.contains(ValueTrait.PLAIN_TIME)
        ? Allowed.CASTING
        : Allowed.MATCHING;
  }

  private static Optional<Doubt> ofValues(
      Allowed allowed, String values, String option, String function) {
    return Optional.of(
        new Doubt(
            allowed,
            "has " + values,
            "Put its files with %s, or with --types if it is text. Or read it in the query with %s(), or as text with concat()."
                .formatted(option, function)));
  }
}
