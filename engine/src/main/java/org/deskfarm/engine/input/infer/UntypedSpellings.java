package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Month;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.values.Currencies;
import org.deskfarm.format.wire.ValueTrait;

/**
 * Knows numbers and dates that stay text, since a type would lose a part of them or have to guess
 * one. The alphabet puts them in a wrong order.
 */
final class UntypedSpellings {
  private static final String NUMBER = "[-+(\\u2212]?[.,]?\\d[\\d.,'\\h]*+\\)?";
  private static final String MONTH =
      Stream.of(Month.values())
          .map(month -> month.name().substring(0, 3) + "|" + month.name())
          .collect(Collectors.joining("|", "(?i:SEPT|", ")"));

  private static final int MOST_LETTERS = "September".length();

  /** A far year stands for no end. */
  private static final String YEAR = "(?:(?:1[89]|2[01])\\d\\d|[29]999)";

  private static final String DAY_OR_YEAR = "(?:\\d\\d?|" + YEAR + ")";

  private static final Pattern LIKE_CODES =
      Pattern.compile(
          String.join(
              "|",
              MONTH + "[-/'\\h]" + DAY_OR_YEAR,
              DAY_OR_YEAR + "[-/\\h]" + MONTH,
              // A month or a week.
              "(?:[1-9]|[1-4]\\d|5[0-3])/" + YEAR,
              NUMBER + "[CD]R"));

  private static final Pattern SPELLINGS =
      Pattern.compile(
          String.join(
              "|",
              NUMBER + "\\h?[%\\u2030]\\)?",
              "[-+(]?\\p{Lu}{1,2}\\p{Sc}" + NUMBER,
              // Past dialling codes and offsets from UTC, and too short for a telephone number.
              "\\+(?:[2-9]\\d{3}|[1-9]\\d{4,5})",
              // A ledger's fixed width.
              "-0\\d[\\d.,]*",
              // A month or a week.
              "0[1-9]/(19|20)\\d\\d",
              // A date or a version.
              "(19|20)\\d\\d\\.(\\d\\.\\d\\d?|\\d\\d\\.\\d)"));

  private static final Pattern AMOUNT = Pattern.compile(NUMBER);

  /** With no decimals, letters in front make a code, as in PEN1001. */
  private static final Pattern JOINED_TO_LETTERS =
      Pattern.compile(
          "[-+(]?(?<before>\\p{Lu}{3})-?\\d[\\d.,']*[.,]\\d{2,3}\\)?|"
              + NUMBER
              + "(?<after>\\p{L}{2,3})");

  private static final Pattern SIZE = Pattern.compile("\\d\\d?\\h?\\p{L}{2}");

  private static final int CURRENCY_LETTERS = 3;
  private static final Pattern WITH_MONTH =
      Pattern.compile("\\d\\d?[-/\\h]" + MONTH + "[-/\\h]" + DAY_OR_YEAR);

  private UntypedSpellings() {}

  /** Of a text that has a digit, and that no option makes a number or a date of. */
  static ValueTrait traitOf(String value) {
    if (value.length() > Currencies.LONGEST_AMOUNT || Currencies.letters(value) > MOST_LETTERS) {
      return ValueTrait.CODED;
    }
    String figure = Currencies.without(value);
    if ((figure.equals(value) ? SPELLINGS : AMOUNT).matcher(figure).matches()) {
      return ValueTrait.UNTYPED;
    }
    ValueTrait trait = traitByLetters(value);
    return trait == ValueTrait.UNTYPED_OR_CODE && SIZE.matcher(value).matches()
        ? ValueTrait.CODED
        : trait;
  }

  /**
   * Whether a code, such as 2DR or 20Ft, is also how a small amount is written. It raises no doubt,
   * but nor may it outweigh the larger amounts beside it.
   */
  static boolean mayBeSmallAmount(String code) {
    return SIZE.matcher(code).matches() && traitByLetters(code) == ValueTrait.UNTYPED_OR_CODE;
  }

  /** Whether a code is a figure with at most a currency in front, or a date as 3-Sept-24 is. */
  static boolean mayBeAmountOrDate(String code) {
    int letters =
        code.length() > CURRENCY_LETTERS && Currencies.isName(code.substring(0, CURRENCY_LETTERS))
            ? CURRENCY_LETTERS
            : 0;
    return AMOUNT.matcher(code).region(letters, code.length()).matches()
        || WITH_MONTH.matcher(code).matches();
  }

  /** Quick. Whether a currency's code stands before or after a digit, as in EUR 900. */
  static boolean hasCurrencyCode(Text value) {
    int last = value.length() - 1;
    if (last < CURRENCY_LETTERS
        || last >= Currencies.LONGEST_AMOUNT
        || isDigit(value, 0) == isDigit(value, last)) {
      return false;
    }
    int from = isDigit(value, 0) ? value.length() - CURRENCY_LETTERS : 0;
    return Character.isUpperCase(value.byteAt(from + CURRENCY_LETTERS - 1))
        && value.byteAt(from == 0 ? CURRENCY_LETTERS : from - 1) <= '9'
        && Currencies.isName(
            new String(value.bytes(), value.offset() + from, CURRENCY_LETTERS, UTF_8));
  }

  private static boolean isDigit(Text value, int at) {
    return value.byteAt(at) >= '0' && value.byteAt(at) <= '9';
  }

  private static ValueTrait traitByLetters(String value) {
    Matcher joined = JOINED_TO_LETTERS.matcher(value);
    if (joined.matches()) {
      boolean leads = joined.group("before") != null;
      if (Currencies.isName(joined.group(leads ? "before" : "after"))) {
        // The whole amounts beside EUR12.50 pass for codes, so codes must not outweigh it.
        return leads ? ValueTrait.UNTYPED : ValueTrait.UNTYPED_OR_CODE;
      }
    }
    return LIKE_CODES.matcher(value).matches() ? ValueTrait.UNTYPED_OR_CODE : ValueTrait.CODED;
  }
}
