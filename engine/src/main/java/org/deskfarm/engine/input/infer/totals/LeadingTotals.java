package org.deskfarm.engine.input.infer.totals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.deskfarm.engine.input.values.MissingValues;

/**
 * Finds subtotals that stand above their groups, and have their labels in one column. Each must be
 * the sum of the rows from it to the next label. Past a table's first rows, it looks at a row's
 * text only where such a sum has just been reached.
 */
final class LeadingTotals {
  private static final int LONGEST_LABEL = 30;
  private static final int MOST_KNOWN = 256;

  private final int column;
  private final Map<String, Boolean> known = new HashMap<>();
  private final RunningSum[] sums;
  private final List<Long> lines = new ArrayList<>();

  // The latest labelled row's figures, and the sums just after it.
  private double[] open = {};
  private List<RunningSum.Mark> marks = List.of();

  private long rows;
  private int labelsInARow;
  private long groups;
  private long matches;
  private double evidence;
  private boolean allSayTotal = true;

  LeadingTotals(int column, RunningSum[] sums) {
    this.column = column;
    this.sums = sums;
  }

  /**
   * Takes a row that the sums have just had. Returns false if later rows can't matter.
   *
   * @param early it is among the table's first
   */
  boolean add(double[] figures, Supplier<SeenRow> row, boolean early) {
    if (!(early || isDue(figures))) {
      return isWithinReach();
    }
    String value = Double.isNaN(figures[column]) ? row.get().value(column) : "0";
    boolean missing = MissingValues.include(value);
    if (!missing && !saysTotal(value, rows++ < TotalFinder.MOST_LEVELS || !lines.isEmpty())) {
      labelsInARow = 0;
      return true;
    }
    close(figures);
    allSayTotal &= !missing;
    if (lines.size() <= TotalFinder.MOST_TOTALS) {
      lines.add(row.get().line());
    }
    open = figures.clone();
    marks = Arrays.stream(sums).map(RunningSum::mark).toList();
    // Records have the label, if it keeps coming with no sum.
    return ++labelsInARow <= TotalFinder.MOST_LEVELS
        && groups - 2 * matches <= TotalFinder.MOST_LEVELS;
  }

  /** After the last row. */
  List<Long> finish() {
    close(new double[sums.length]);
    boolean enough =
        allSayTotal
            ? evidence >= TotalFinder.BEYOND_DOUBT / 2
            : evidence >= TotalFinder.BEYOND_DOUBT && matches > 1;
    return enough && 2 * matches > groups ? lines : List.of();
  }

  /** Seeking the word is slow, so ids and free text are searched only where a label is expected. */
  private boolean saysTotal(String value, boolean expected) {
    return (expected || (value.length() <= LONGEST_LABEL && !hasDigit(value)))
        && (value.equals(ClosingRow.MARGIN)
            || (known.size() < MOST_KNOWN
                ? known.computeIfAbsent(value, RowLabel::hasWord)
                : RowLabel.hasWord(value)));
  }

  private static boolean hasDigit(String value) {
    for (int at = 0; at < value.length(); at++) {
      if (Character.isDigit(value.charAt(at))) {
        return true;
      }
    }
    return false;
  }

  private boolean isDue(double[] figures) {
    boolean due = labelsInARow > 0;
    for (int at = 0; at < open.length && !due; at++) {
      double start = marks.get(at).sum() + (Double.isNaN(figures[at]) ? 0 : figures[at]);
      due = sums[at].mayMatch(open[at], start, start);
    }
    return due;
  }

  private boolean isWithinReach() {
    for (int at = 0; at < open.length; at++) {
      if (sums[at].mark().size() - marks.get(at).size() < 4 * Math.abs(open[at])) {
        return true;
      }
    }
    return false;
  }

  /** Ends the open group before a row that has these figures. */
  private void close(double[] next) {
    if (open.length == 0 || labelsInARow > 0) {
      return;
    }
    double[] bits = new double[open.length];
    Arrays.setAll(
        bits,
        at ->
            Math.abs(open[at]) > 0
                ? sums[at].evidence(open[at], marks.get(at).with(next[at]), 1)
                : Double.NaN);
    double weight = SumMatch.weigh(bits);
    groups++;
    if (!Double.isNaN(weight)) {
      matches++;
      evidence += weight;
    }
  }
}
