package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import org.deskfarm.format.column.Sums;
import org.jspecify.annotations.Nullable;

/**
 * Follows the smallest and the largest value in each column of a map's batches, and keeps a packing
 * that covers them all. It leaves room to grow, so that most batches share the last packing.
 */
final class Extremes {
  private static final int SHORT_KEY_BITS = 32;

  private final long[] smallest;
  private final long[] largest;
  private final int keyFields;

  /** 1 for a column that has outgrown a packing, and so gets twice the range that it needs. */
  private final int[] extraBits;

  private @Nullable RowPacking packing;

  Extremes(int columns, int keyFields) {
    this.keyFields = keyFields;
    smallest = new long[columns];
    largest = new long[columns];
    extraBits = new int[columns];
    clear();
  }

  /** Forgets all values. */
  void clear() {
    Arrays.fill(smallest, Long.MAX_VALUE);
    Arrays.fill(largest, Long.MIN_VALUE);
    packing = null;
  }

  /** A packing for some rows, at least one, and for all those before them. */
  RowPacking add(long[][] columns, int count) {
    boolean covered = true;
    for (int column = 0; column < columns.length; column++) {
      if (packing != null
          && Sums.within(columns[column], count, smallest[column], largest[column])) {
        continue;
      }
      smallest[column] = Math.min(smallest[column], Sums.smallest(columns[column], count));
      largest[column] = Math.max(largest[column], Sums.largest(columns[column], count));
      if (packing != null && !packing.covers(column, smallest[column], largest[column])) {
        extraBits[column] = 1;
        covered = false;
      }
    }
    if (packing == null || !covered) {
      packing = new RowPacking(smallest, largest, widths());
    }
    return packing;
  }

  /**
   * What the last word has to spare goes to the values. In a key it would slow the sort, and so it
   * would in a value that the sort reads with a short key.
   */
  private int[] widths() {
    int[] widths = new int[smallest.length];
    int total = 0;
    for (int column = 0; column < widths.length; column++) {
      int needed = RowPacking.width(smallest[column], largest[column]);
      widths[column] = Math.min(Long.SIZE, needed + extraBits[column]);
      total += widths[column];
    }
    // The last column is not a field.
    int keyBits = Arrays.stream(widths, 0, keyFields).sum();
    int first = keyBits < SHORT_KEY_BITS ? keyFields + 1 : keyFields;
    int values = widths.length - 1 - first;
    for (int column = first; column < widths.length - 1; column++) {
      widths[column] =
          Math.min(Long.SIZE, widths[column] + Math.floorMod(-total, Long.SIZE) / values);
    }
    return widths;
  }
}
