package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import org.deskfarm.format.column.Sums;

/**
 * Chooses packings by the smallest and the largest values of the batches that it is shown. It
 * leaves room to grow, so that nearly all batches fit the last packing, and needn't be shown.
 */
final class Extremes {
  /** A column that keeps outgrowing its room, as a rising id does, gets more each time. */
  private static final int GROWTH_BITS = 4;

  private static final int MOST_GROWTH_BITS = 8;

  private final long[] smallest;
  private final long[] largest;
  private final int[] extraBits;

  Extremes(int columns) {
    smallest = new long[columns];
    largest = new long[columns];
    extraBits = new int[columns];
    Arrays.fill(smallest, Long.MAX_VALUE);
    Arrays.fill(largest, Long.MIN_VALUE);
    Arrays.fill(extraBits, 1);
  }

  void outgrown(int column) {
    extraBits[column] = Math.min(extraBits[column] + GROWTH_BITS, MOST_GROWTH_BITS);
  }

  /** A packing for some rows, at least one. */
  RowPacking add(long[][] columns, int count) {
    int[] widths = new int[columns.length];
    int total = 0;
    for (int column = 0; column < columns.length; column++) {
      smallest[column] = Math.min(smallest[column], Sums.smallest(columns[column], count));
      largest[column] = Math.max(largest[column], Sums.largest(columns[column], count));
      int needed = RowPacking.width(smallest[column], largest[column]);
      widths[column] = Math.min(Long.SIZE, needed + 1);
      total += widths[column];
    }
    // Room is worth no further word, which every row would have to carry.
    int spare = Math.floorMod(-total, Long.SIZE);
    for (int column = 0; column < widths.length; column++) {
      int added = Math.min(Math.min(extraBits[column] - 1, spare), Long.SIZE - widths[column]);
      widths[column] += added;
      spare -= added;
    }
    for (int column = 0; column < widths.length; column++) {
      widths[column] = Math.min(Long.SIZE, widths[column] + spare / widths.length);
    }
    return new RowPacking(smallest, largest, widths);
  }
}
