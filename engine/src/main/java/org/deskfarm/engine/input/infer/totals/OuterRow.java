package org.deskfarm.engine.input.infer.totals;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table's first or last row, which can be a total and yet not add up: a spreadsheet saves the
 * rows that a filter hid from the sum, and those added outside its range. It is known by a label
 * that no other row has, and by something that a record with that label would hardly have.
 */
final class OuterRow {
  /** Beside fewer, the only total loss is too often first or last by chance. */
  private static final int MANY_ROWS = 8;

  private final SeenRow row;
  private final double[] figures;
  private final SeenRow neighbour;

  OuterRow(SeenRow row, double[] figures, SeenRow neighbour) {
    this.row = row;
    this.figures = figures;
    this.neighbour = neighbour;
  }

  boolean standsApart(List<SeenRow> firstRows) {
    int place = columns().filter(column -> !row.value(column).isEmpty()).findFirst().orElse(0);
    String label = row.value(place);
    if (!RowLabel.isWordAlone(label)
        || columns().allMatch(column -> Double.isNaN(figures[column]))
        || columns().anyMatch(column -> column != place && hasOwnText(column))) {
      return false;
    }
    List<SeenRow> others = firstRows.stream().filter(other -> other.line() != row.line()).toList();
    return Stream.concat(others.stream(), Stream.of(neighbour))
            .noneMatch(other -> other.value(place).equals(label))
        && (others.size() >= MANY_ROWS
            || RowLabel.saysGrandTotal(label)
            || columns().anyMatch(column -> isOnlyGap(column, others)));
  }

  private boolean hasOwnText(int column) {
    return Double.isNaN(figures[column])
        && RowLabel.isOwnValue(row.value(column), neighbour.value(column));
  }

  private boolean isOnlyGap(int column, List<SeenRow> others) {
    return row.value(column).isEmpty()
        && others.stream().noneMatch(other -> other.value(column).isEmpty());
  }

  private IntStream columns() {
    return IntStream.range(0, figures.length);
  }
}
