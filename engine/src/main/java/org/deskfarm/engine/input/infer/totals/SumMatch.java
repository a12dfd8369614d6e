package org.deskfarm.engine.input.infer.totals;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row whose figures are sums of other rows, by design or by chance.
 *
 * @param sums the evidence of its figures alone, in bits
 * @param score all the evidence for it, with that for the matches before it
 * @param earlier the match that it builds on, unless that is known to be a total. They stand or
 *     fall together
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record SumMatch(
    long line,
    double[] figures,
    RowLabel label,
    double sums,
    double score,
    @Nullable SumMatch earlier) {
  /** An id of 3 follows 1 and 2. Beside figures that are no sums, it takes more than that. */
  private static final double LEAST_BESIDE_OTHERS = 3;

  /** A total may have a mean, a ratio or a count beside its sums, but most have none. */
  private static final double OTHER_FIGURES = -3;

  /**
   * The evidence of all a row's figures, or NaN if they are no sums.
   *
   * @param bits each column's, or NaN where it says nothing
   */
  static double weigh(double[] bits) {
    // A column that is a multiple of another has the same evidence, and adds none.
    Set<Long> counted = new HashSet<>();
    double sum = 0;
    int others = 0;
    for (double each : bits) {
      others += each == RunningSum.NO_MATCH ? 1 : 0;
      sum += each >= 0 && counted.add(Math.round(1e6 * each)) ? each : 0;
    }
    return counted.isEmpty() || (others > 0 && sum < LEAST_BESIDE_OTHERS)
        ? Double.NaN
        : sum
            + Math.min(
                OTHER_FIGURES * RunningSum.log2(1 + others), -choices(counted.size(), others));
  }

  /** In bits, the ways to pick the columns that match. Of hundreds, some always do by chance. */
  private static double choices(int matching, int others) {
    return IntStream.rangeClosed(1, matching)
        .mapToDouble(each -> RunningSum.log2(1 + (double) others / each))
        .sum();
  }
}
