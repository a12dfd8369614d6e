package org.deskfarm.engine.shuffle;

import java.util.stream.IntStream;
import org.deskfarm.format.column.Bits;

/** Some rows of numbers in order, which cut all others into buckets of about the same size. */
final class Splitters {
  /** With so many cells for each splitter, few rows fall into a cell that has one. */
  private static final int CELL_BITS = 5;

  private final Rows splitters;

  // The first field's range is cut into equal cells. For each, how many splitters lie before it.
  private char[] before = {};
  private long least;
  private long most;
  private int shift;

  Splitters(RecordLayout layout) {
    splitters = new Rows(layout);
  }

  /** Picks them from a sample, which {@code order} lists in order. */
  void choose(Rows sample, int[] order, int buckets) {
    int[] chosen =
        IntStream.range(1, buckets)
            .map(bucket -> order[(int) ((long) bucket * sample.size / buckets)])
            .toArray();
    splitters.gather(sample, chosen, 0, chosen.length);
    least = sample.cell(order[0], 0);
    most = sample.cell(order[sample.size - 1], 0);
    shift = Math.max(0, Bits.length(most - least) - Bits.length(buckets - 1) - CELL_BITS);
    before = new char[cell(most) + 2];
    for (int i = 0; i < splitters.size; i++) {
      before[cell(splitters.cell(i, 0)) + 1]++;
    }
    for (int cell = 1; cell < before.length; cell++) {
      before[cell] += before[cell - 1];
    }
  }

  /**
   * Writes each row's bucket: the number of splitters that are not above it. One that has a cell to
   * itself is taken to lie at that cell's end.
   */
  void place(Rows rows, long[] buckets) {
    long[] keys = rows.columns[0];
    char[] before = this.before;
    for (int row = 0; row < rows.size; row++) {
      int cell = cell(keys[row]);
      int first = before[cell];
      int end = before[cell + 1];
      buckets[row] = end - first <= 1 ? first : search(rows, row, first, end - first);
    }
  }

  private int cell(long key) {
    return (int) ((Math.min(Math.max(key, least), most) - least) >>> shift);
  }

  private int search(Rows rows, int row, int first, int count) {
    int last = first;
    for (int left = count; left > 1; left -= left >>> 1) {
      last += (left >>> 1) & (below(rows, row, last + (left >>> 1)) - 1);
    }
    return last + 1 - below(rows, row, last);
  }

  /** 1 if the row is below the splitter, or else 0. */
  private int below(Rows rows, int row, int splitter) {
    int field = 0;
    while (field < rows.width - 1 && rows.cell(row, field) == splitters.cell(splitter, field)) {
      field++;
    }
    return Rows.less(rows.cell(row, field), splitters.cell(splitter, field));
  }
}
