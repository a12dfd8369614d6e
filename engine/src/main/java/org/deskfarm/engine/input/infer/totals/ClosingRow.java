package org.deskfarm.engine.input.infer.totals;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The last row of a pivot table, which can sum up the others without being their sum. It may hold a
 * mean or a spread of records that the file doesn't have, so no arithmetic can confirm it. It is
 * known by its label, by a key of its own in each other row, and by figures that are possible.
 */
final class ClosingRow {
  /** What pandas calls a margin, whatever the language. */
  static final String MARGIN = "All";

  private static final int FEWEST_TERMS = 3;

  private final SeenRow row;
  private final double[] figures;
  private final RunningSum[] sums;

  /** The sums have the row's figures in them. */
  ClosingRow(SeenRow row, double[] figures, RunningSum[] sums) {
    this.row = row;
    this.figures = figures;
    this.sums = sums;
  }

  boolean sumsUp(List<SeenRow> firstRows) {
    // After reset_index the rows' numbers come first.
    int place = figures.length > 2 && figures[0] == sums[0].figures() - 1.0 ? 1 : 0;
    String label = row.value(place);
    boolean margin = label.equals(MARGIN);
    if (!margin && !RowLabel.isWordAlone(label)) {
      return false;
    }
    int[] filled = IntStream.range(place + 1, figures.length).filter(c -> !isMissing(c)).toArray();
    if (filled.length == 0 || Arrays.stream(filled).anyMatch(c -> Double.isNaN(figures[c]))) {
      return false;
    }
    // An index's further levels are empty in the margin.
    List<List<String>> keys =
        firstRows.stream()
            .filter(other -> other.line() != row.line())
            .map(other -> IntStream.range(place, filled[0]).mapToObj(other::value).toList())
            .toList();
    return !keys.isEmpty()
        && keys.stream().noneMatch(key -> key.getFirst().equals(label))
        && ((!margin && Arrays.stream(filled).anyMatch(this::followsSubtotals))
            || (Set.copyOf(keys).size() == keys.size()
                && Arrays.stream(filled).anyMatch(margin ? this::mayBeMargin : this::mayBeTotal)));
  }

  private boolean isMissing(int column) {
    return Set.of("", "NaN", "nan", "NA", "inf", "-inf").contains(row.value(column));
  }

  /**
   * pandas writes a mean, a median or a spread with a point, and a spread of all the records is at
   * least about the least group's. A whole number is a count, a sum or an extreme.
   */
  private boolean mayBeMargin(int column) {
    double own = figures[column];
    RunningSum sum = sums[column];
    if (!row.value(column).matches("-?\\d+")) {
      return sum.leastBeforeLast() <= 0 || own >= sum.leastBeforeLast() / 2;
    }
    return own == sum.leastBeforeLast()
        || own == sum.greatestBeforeLast()
        || isMean(column)
        || (own > sum.greatestBeforeLast() && own <= others(column));
  }

  /** Their mean, their count, or the sum of more rows than were saved. */
  private boolean mayBeTotal(int column) {
    double terms = sums[column].figures() - 1.0;
    return terms >= FEWEST_TERMS
        && (isMean(column)
            || figures[column] == terms
            || (sums[column].leastBeforeLast() >= 0 && figures[column] > others(column)));
  }

  /** Excel's pivot tables put each group's total above it. */
  private boolean followsSubtotals(int column) {
    return sums[column].figures() > FEWEST_TERMS
        && figures[column] != 0
        && IntStream.of(2, 3)
            .anyMatch(
                levels ->
                    Math.abs(others(column) - levels * figures[column]) < sums[column].unit() / 2);
  }

  private boolean isMean(int column) {
    double mean = others(column) / (sums[column].figures() - 1.0);
    return Math.abs(mean - figures[column]) <= sums[column].unit() / 2;
  }

  private double others(int column) {
    return sums[column].sum() - figures[column];
  }
}
