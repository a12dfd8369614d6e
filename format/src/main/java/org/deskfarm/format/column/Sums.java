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
    long inverse = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      inverse = Math.max(inverse, ~values[i]);
    }
    return ~inverse;
  }

  /** {@code Long.MIN_VALUE} if there are none. */
  public static long largest(long[] values, int count) {
    return largest(values, 0, count);
  }

  public static long largest(long[] values, int from, int to) {
    long inverse = Long.MAX_VALUE;
    for (int i = from; i < to; i++) {
      inverse = Math.min(inverse, ~values[i]);
    }
    return ~inverse;
  }

  /**
   * True only if the first so many all lie from one bound to another that is not below it. It may
   * be false for bounds that are 2^63 or more apart. Unlike a least value, it gets vectors on any
   * processor.
   */
  public static boolean within(long[] values, int count, long least, long most) {
    long outside = 0;
    for (int i = 0; i < count; i++) {
      outside |= (values[i] - least) | (most - values[i]);
    }
    return outside >= 0;
  }
}
