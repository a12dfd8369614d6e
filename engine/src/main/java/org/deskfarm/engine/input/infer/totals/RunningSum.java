package org.deskfarm.engine.input.infer.totals;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Adds up one column, and says how surprising it is that a figure equals a part of that sum. */
final class RunningSum {
  /** The figure isn't that sum. */
  static final double NO_MATCH = -1;

  /** Finer differences than a millionth are taken for noise. */
  private static final long STEPS = 1_000_000;

  /** A spreadsheet adds what it holds, and shows it rounded. */
  private static final double MOST_ROUNDING = 0.01;

  private static final double NOISE = 1e-13;
  private static final int RECENT = 16;

  /**
   * The column at some row.
   *
   * @param size the sum of the terms without their signs
   * @param terms how many figures weren't zero
   */
  record Mark(double sum, double size, long terms) {
    /** As if a later figure, or NaN, had come before it. */
    Mark with(double figure) {
      return Math.abs(figure) > 0
          ? new Mark(sum + figure, size + Math.abs(figure), terms + 1)
          : this;
    }
  }

  private final double[] recent = new double[RECENT];
  private double sum;
  private double size;
  private long terms;
  private long figures;
  private double last = Double.NaN;

  // Of the figures before the last.
  private double least = Double.POSITIVE_INFINITY;
  private double greatest = Double.NEGATIVE_INFINITY;

  /** The greatest common divisor of the terms, in steps. Round figures coincide more often. */
  private long grain;

  private double perGrain = Double.NaN;

  private final double[] one = new double[1];

  /** Takes NaN for a value that is no figure. */
  void add(double figure) {
    one[0] = figure;
    addAll(one, 1);
  }

  /** The same for each of the first so many. */
  void addAll(double[] column, int count) {
    double newSum = sum;
    double newSize = size;
    double before = last;
    long newTerms = terms;
    int blanks = 0;
    for (int row = 0; row < count; row++) {
      double figure = column[row];
      if (Double.isNaN(figure)) {
        blanks++;
        continue;
      }
      if (before < least) {
        least = before;
      }
      if (before > greatest) {
        greatest = before;
      }
      before = figure;
      newSum += figure;
      newSize += Math.abs(figure);
      // A zero is written over by the next term.
      recent[(int) newTerms & (RECENT - 1)] = figure;
      newTerms += -(Double.doubleToRawLongBits(figure) & Long.MAX_VALUE) >>> 63;
      double grains = figure * perGrain;
      if (grain != 1 && !(Math.abs(grains - Math.rint(grains)) < 1e-4) && figure != 0) {
        refine(figure);
      }
    }
    sum = newSum;
    size = newSize;
    last = before;
    terms = newTerms;
    figures += count - blanks;
  }

  /** Whether {@link #mayMatch} would be true of any, were they added one by one. */
  boolean anyMayMatch(double[] column, int count, double lowest, double highest) {
    double reached = sum;
    for (int row = 0; row < count; row++) {
      double figure = column[row];
      if (mayMatch(reached, figure, lowest, highest)) {
        return true;
      } else if (!Double.isNaN(figure)) {
        reached += figure;
      }
    }
    return false;
  }

  Mark mark() {
    return new Mark(sum, size, terms);
  }

  double sum() {
    return sum;
  }

  long figures() {
    return figures;
  }

  double leastBeforeLast() {
    return least;
  }

  double greatestBeforeLast() {
    return greatest;
  }

  /** Quick, and true whenever the figure is the sum since a mark whose sum lies within bounds. */
  boolean mayMatch(double figure, double lowest, double highest) {
    return mayMatch(sum, figure, lowest, highest);
  }

  private static boolean mayMatch(double sum, double figure, double lowest, double highest) {
    double before = sum - figure;
    double slack = MOST_ROUNDING * Math.abs(figure);
    return before <= highest + slack && before >= lowest - slack && figure != 0;
  }

  /**
   * The evidence in bits that the next figure is a total of those since a mark, or else {@link
   * #NO_MATCH}.
   *
   * @param levels how often each term is among those: twice if they have subtotals
   */
  double evidence(double figure, Mark since, int levels) {
    long count = terms - since.terms;
    double span = sum - since.sum;
    double bits = evidence(figure, span / levels, count, size - since.size <= 2 * Math.abs(span));
    // Ledgers book an amount again, after others that cancel out.
    for (long term = terms - Math.min(count, RECENT - 1); term < terms && bits > 0; term++) {
      if (Math.abs(recent[(int) term & (RECENT - 1)] - figure) <= noise(size)) {
        return 0;
      }
    }
    return bits;
  }

  /** The same for a figure that has been added, as a total of all the others. */
  double evidenceAmongOthers(double figure) {
    double bits =
        size > 2 * Math.abs(sum) ? NO_MATCH : evidence(figure, sum - figure, terms - 1, true);
    return bits == NO_MATCH || Arrays.stream(recent).filter(term -> term == figure).count() > 1
        ? NO_MATCH
        : bits;
  }

  private double evidence(double figure, double expected, long count, boolean growing) {
    double error = Math.abs(expected - figure);
    boolean exact = error <= noise(size);
    if (count < 1 || figure == 0 || !(exact || isWithinRounding(figure, error, count, unit()))) {
      return NO_MATCH;
    } else if (count == 1 || continuesDoubling(figure)) {
      return 0;
    }
    double outcomes = Math.abs(figure) / ((double) grain / STEPS + (exact ? 0 : 16 * error));
    // Even with a heavy tail, only one row in so many reaches the sum of so many others. A sum
    // that wanders about zero is met again and again.
    double rarity = growing ? Math.min((double) count * count - 3, 2.0 * count) : 1.0 / count;
    // One or two huge terms swallow the others, and then any sum of those is within the noise.
    double peak = Math.max(Math.abs(last), Math.max(greatest, -least));
    double resolved =
        Math.abs(figure) > 2 * peak ? Double.POSITIVE_INFINITY : count * usualTerm() / noise(size);
    return resolved > 1 ? Math.max(0, log2(Math.min(outcomes * rarity, resolved))) : NO_MATCH;
  }

  /** The median size of the latest terms. */
  private double usualTerm() {
    double[] sizes =
        Arrays.stream(recent).map(Math::abs).filter(each -> each > 0).sorted().toArray();
    return sizes.length == 0 ? 0 : sizes[(sizes.length - 1) / 2];
  }

  static boolean isWithinRounding(double figure, double error, long terms, double unit) {
    // Four standard deviations of the terms' rounding. A total may also have fewer decimals.
    double rounding = Math.max(1.2 * Math.sqrt(terms + 1.0) * unit, figure % 1 == 0 ? 0.5 : 0);
    return terms > 1 && error <= Math.min(rounding, MOST_ROUNDING * Math.abs(figure));
  }

  /** In 1, 1, 2, 4, 8, as reinsurance layers go, each is the sum of those before it. */
  private boolean continuesDoubling(double figure) {
    return IntStream.range(0, RECENT)
        .anyMatch(at -> recent[at] == figure / 4 && recent[(at + 1) % RECENT] == figure / 2);
  }

  /** The last decimal place that the terms use. */
  double unit() {
    long unit = STEPS;
    while (grain % unit != 0) {
      unit /= 10;
    }
    return (double) unit / STEPS;
  }

  static double log2(double value) {
    return Math.log(value) / Math.log(2);
  }

  static double noise(double size) {
    return NOISE * size;
  }

  private void refine(double figure) {
    double magnitude = Math.abs(figure);
    // A large figure's steps wouldn't be exact, so it counts as one and its cents.
    long steps =
        magnitude < 1e9
            ? Math.max(1, Math.round(magnitude * STEPS))
            : STEPS + Math.round(magnitude % 1 * 100) * (STEPS / 100);
    grain = BigInteger.valueOf(grain).gcd(BigInteger.valueOf(steps)).longValue();
    perGrain = (double) STEPS / grain;
  }
}
