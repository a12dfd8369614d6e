package org.deskfarm.engine.shuffle;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.column.Bits;

/**
 * A number field that a block stores less a multiple of an earlier one, as a payment's date may be
 * stored less 365 times its claim's year. The arithmetic wraps, so any slope is exact.
 */
record Prediction(int field, int source, long slope) {
  /** How many of the fields just before it are tried as a field's source. */
  private static final int SOURCES = 4;

  private static final int SAMPLE = 256;

  /** Fewer rows than this would find chance likenesses. */
  static final int SMALLEST_SAMPLE = 64;

  /** Those that save at least a bit a record, in the order of their fields. */
  static List<Prediction> find(RecordLayout layout, Rows block) {
    int count = Math.min(block.size, SAMPLE);
    List<Prediction> found = new ArrayList<>();
    for (int field = layout.partitionFields(); field < block.width; field++) {
      long[] values = block.columns[field];
      int fewest = block.isText[field] ? 0 : bits(values, values, 0, count) - count;
      Prediction best = null;
      for (int source = Math.max(0, field - SOURCES); source < field && fewest > 0; source++) {
        long[] sources = block.columns[source];
        long slope = block.isText[source] ? 0 : slope(values, sources, count);
        int bits = slope == 0 ? fewest : bits(values, sources, slope, count);
        if (bits < fewest) {
          fewest = bits;
          best = new Prediction(field, source, slope);
        }
      }
      if (best != null) {
        found.add(best);
      }
    }
    return found;
  }

  /** Writes what is stored for all the rows. */
  long[] subtract(Rows rows, long[] into) {
    combine(rows.columns[field], -slope, rows.columns[source], 0, rows.size, into);
    return into;
  }

  /** Turns what was stored for some rows into their values. */
  void add(Rows rows, int from, int to) {
    combine(rows.columns[field], slope, rows.columns[source], from, to, rows.columns[field]);
  }

  private static void combine(
      long[] values, long factor, long[] sources, int from, int to, long[] into) {
    for (int row = from; row < to; row++) {
      into[row] = values[row] + factor * sources[row];
    }
  }

  /** By least squares, on the steps from row to row. */
  private static long slope(long[] values, long[] sources, int count) {
    double products = 0;
    double squares = 0;
    for (int row = 1; row < count; row++) {
      double step = (double) (sources[row] - sources[row - 1]);
      products += step * (double) (values[row] - values[row - 1]);
      squares += step * step;
    }
    return Math.round(products / squares);
  }

  /** Measures the spread of what would be stored in a way that a few outliers don't sway. */
  static int bits(long[] values, long[] sources, long slope, int count) {
    int bits = 0;
    for (int row = 1; row < count; row++) {
      long step = values[row] - values[row - 1] - slope * (sources[row] - sources[row - 1]);
      bits += Bits.length(step ^ (step >> 63));
    }
    return bits;
  }
}
