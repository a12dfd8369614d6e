package org.deskfarm.engine.input.values;

import java.util.Currency;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Currencies that are written in letters. */
public final class Currencies {
  private static final Set<String> NAMES =
      Stream.concat(
              Currency.getAvailableCurrencies().stream().map(Currency::getCurrencyCode),
              Stream.of("kr", "kr.", "zł", "Kč", "Ft", "lei", "Fr.", "Rs", "Rs.", "R$", "US$"))
          .collect(Collectors.toUnmodifiableSet());

  private static final Pattern AMOUNT =
      Pattern.compile(
          "(?<before>\\p{L}\\S{1,2})(?:\\h|(?<=\\$))(?<rest>.+)|(?<start>.+)\\h(?<after>\\p{L}\\S{1,2})");

  /** A ledger's credit or debit. */
  private static final Pattern SIDE = Pattern.compile("([\\d.,]+[.,]\\d\\d)\\h?([CD])R");

  private static final int LONGEST_NAME = 3;

  public static final int LONGEST_AMOUNT = 40;

  private Currencies() {}

  public static boolean isName(String value) {
    return NAMES.contains(value);
  }

  public static int letters(String value) {
    int letters = 0;
    for (int at = 0; at < value.length(); at++) {
      letters += Character.isLetter(value.charAt(at)) ? 1 : 0;
    }
    return letters;
  }

  /**
   * The figure of an amount such as {@code 12.50 EUR} or {@code 12.50CR}. Any other value is
   * returned as it is.
   */
  public static String without(String value) {
    if (letters(value) > LONGEST_NAME) {
      return value;
    }
    Matcher side = SIDE.matcher(value);
    if (value.length() <= LONGEST_AMOUNT && side.matches()) {
      return (side.group(2).equals("C") ? "-" : "") + side.group(1);
    }
    Matcher parts = AMOUNT.matcher(value);
    if (value.length() > LONGEST_AMOUNT || !parts.matches()) {
      return value;
    }
    boolean leads = parts.group("before") != null;
    String figure = parts.group(leads ? "rest" : "start");
    return isName(parts.group(leads ? "before" : "after"))
            && figure.chars().noneMatch(Character::isLetter)
        ? figure
        : value;
  }
}
