package org.deskfarm.engine.input;

import java.time.Month;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.engine.totals.Currencies;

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

  private static final Pattern SPELLINGS =
      Pattern.compile(
          String.join(
              "|",
              NUMBER + "\\h?[%\\u2030]\\)?",
              // A ledger's fixed width.
              "-0\\d[\\d.,]*",
              // Parts of dates.
              MONTH + "[-/'\\h]\\d{1,4}|\\d{1,4}[-/\\h]" + MONTH,
              "(0[1-9]|1[0-2])/(19|20)\\d\\d",
              // A date or a version.
              "(19|20)\\d\\d\\.(\\d\\.\\d\\d?|\\d\\d\\.\\d)"));

  private static final Pattern AMOUNT = Pattern.compile(NUMBER);

  private UntypedSpellings() {}

  static boolean include(String value) {
    if (value.length() > Currencies.LONGEST_AMOUNT) {
      return false;
    }
    String figure = Currencies.without(value);
    return (figure.equals(value) ? SPELLINGS : AMOUNT).matcher(figure).matches();
  }
}
