package org.deskfarm.engine.input.infer.totals;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.deskfarm.engine.input.values.Currencies;
import org.deskfarm.engine.input.values.MissingValues;
import org.jspecify.annotations.Nullable;

/**
 * What the words of a row add to the evidence of its figures. They never make a total by
 * themselves, but small sums need them: 10, 20 and 30 may be three claims.
 *
 * @param cells by column, the values that set the row apart. If other rows have them, they don't
 * @param saysTotal it has a word for a total, or is the label of the row before with words added
 */
record RowLabel(Map<Integer, String> cells, boolean saysTotal, double bits) {
  private static final double SAYS_TOTAL = 15;
  private static final double BLANK = 4;
  private static final double SAME_AS_LAST_TOTAL = 6;

  /** A total has one label, and a record has values of its own in many columns. */
  private static final double OWN_VALUE = -2;

  private static final int MOST_OWN_VALUES = 3;

  private static final String WORDS =
      "(sub|sous|eind|del)?-?(total[eist]?|totaux|totaal|sum|summa|summe)|suma|soma|somm[ae]"
          + "|gesamt\\p{L}*|\\p{L}+summe|(teil)?ergebnis|insgesamt|razem|celkem|összesen|yhteensä"
          + "|i alt|toplam|ukupno|итого?|всего|σύνολο|[合小総集总][計计]|합계";
  private static final Pattern WORD = Pattern.compile("(?iU)\\b(" + WORDS + ")\\b");
  private static final Pattern WORD_ALONE =
      Pattern.compile("(?iU)(grand )?(" + WORDS + ")( g.(n.)?ral| complessivo)? ?:?");
  private static final Pattern GRAND =
      Pattern.compile("(?iU)^grand | g.(n.)?ral| complessivo|^gesamtergebnis|^eindtotaal");

  /**
   * @param figures NaN where the row has none
   * @param lastTotal the label of the total that the row's terms follow, if any
   */
  static RowLabel of(
      SeenRow row, double[] figures, @Nullable SeenRow previous, @Nullable RowLabel lastTotal) {
    Map<Integer, String> all = new TreeMap<>();
    Map<Integer, String> telling = Map.of();
    double best = 0;
    int own = 0;
    for (int column = 0; column < figures.length; column++) {
      if (Double.isNaN(figures[column])) {
        String value = row.value(column);
        String above = previous == null ? "" : previous.value(column);
        double bits = weigh(value, above, lastTotal == null ? null : lastTotal.cells.get(column));
        if (bits > best) {
          best = bits;
          telling = Map.of(column, value);
        }
        own += isOwnValue(value, above) ? 1 : 0;
        all.put(column, value);
      }
    }
    return new RowLabel(
        best > 0 ? telling : all,
        best == SAYS_TOTAL,
        best + OWN_VALUE * Math.clamp(own - 1L, 0, MOST_OWN_VALUES));
  }

  /**
   * Whether a row says as much as a record does. A total has one label, and leaves out or repeats
   * the rest, so a recovery that has its claim and its kind is none, unless its amount leaves no
   * doubt.
   */
  static boolean isOfRecord(SeenRow row, double[] figures, SeenRow neighbour) {
    int texts = 0;
    int own = 0;
    boolean leavesOut = false;
    for (int column = 0; column < figures.length; column++) {
      String value = row.value(column);
      if (hasWord(value)) {
        return false;
      } else if (Double.isNaN(figures[column])) {
        texts += isOwnValue(value, "") && !Currencies.isName(value) ? 1 : 0;
        own += isOwnValue(value, neighbour.value(column)) ? 1 : 0;
        leavesOut |= !isOwnValue(value, "") && isOwnValue(neighbour.value(column), "");
      }
    }
    // With one column, no label could tell them apart.
    return figures.length == 1 || own > 1 || (texts > 1 && !leavesOut);
  }

  static boolean hasWord(String value) {
    return WORD.matcher(value).find();
  }

  static boolean isWordAlone(String value) {
    return WORD_ALONE.matcher(value).matches();
  }

  /** Unlike "Total", these are no kind of loss and no firm. */
  static boolean saysGrandTotal(String value) {
    return GRAND.matcher(value).find();
  }

  static boolean isOwnValue(String value, String above) {
    return !value.equals(above)
        && !MissingValues.include(value)
        && value.codePoints().anyMatch(Character::isLetterOrDigit);
  }

  boolean isOn(SeenRow row) {
    return !cells.isEmpty()
        && cells.entrySet().stream()
            .allMatch(cell -> row.value(cell.getKey()).equals(cell.getValue()));
  }

  private static double weigh(String value, String above, @Nullable String ofLastTotal) {
    if (value.equals(above)) {
      return 0;
    } else if (hasWord(value)
        || value.equals(ClosingRow.MARGIN)
        || (!above.isEmpty() && (value.startsWith(above + " ") || value.endsWith(" " + above)))) {
      return SAYS_TOTAL;
    }
    return value.equals(ofLastTotal)
        ? SAME_AS_LAST_TOTAL
        : MissingValues.include(value) ? BLANK : 0;
  }
}
