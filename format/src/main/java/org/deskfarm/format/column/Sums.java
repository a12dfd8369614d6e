package org.deskfarm.format.column;

/**
 * Reduces a stretch of an array to one number. The JIT compiler gives vectors only to a loop that
 * does more than reduce, so each of these does a little to each value first.
 */
public final class Sums {
  private Sums() {}

  /** A checksum that any change to one value changes. */
  public static long check(long[] values, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i] ^ (values[i] >>> 1);
    }
    return sum;
  }

  /** {@code Long.MAX_VALUE} if there are none. */
  public static long smallest(long[] values, int count) {
    return smallest(values, 0, count);
  }

  public static long smallest(long[] values, int from, int to) {
    return ~largest(values, from, to, -1);
  }

  /** {@code Long.MIN_VALUE} if there are none. */
  public static long largest(long[] values, int count) {
    return largest(values, 0, count);
  }

  public static long largest(long[] values, int from, int to) {
    return largest(values, from, to, 0);
  }

  private static long largest(long[] values, int from, int to, long flip) {
    // The compiler can't tell that it is.
    long zero = flip ^ (flip >> 1);
    long largest = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      largest = Math.max(largest, (values[i] ^ flip) + zero);
    }
    return largest;
  }
}
