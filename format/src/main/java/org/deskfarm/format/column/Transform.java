package org.deskfarm.format.column;

/** Turns a column's values into small codes, and back. Differences wrap, so each kind is exact. */
final class Transform {
  // The kinds. Their numbers are stored; the odd ones zigzag the differences.
  static final int ABOVE_SMALLEST = 0;
  static final int NEAR_ZERO = 1;
  static final int RISING = 2;
  static final int NEAR_PREVIOUS = 3;

  /** What the last call of {@link #apply} gave, and what it counted from. */
  long[] codes = {};

  long base;

  /** Codes the first {@code count} values, and returns the codes' {@link Bits#width width}. */
  int apply(int kind, long[] values, int count) {
    if (codes.length < count) {
      codes = new long[count + count / 8];
    }
    if (kind >= RISING) {
      base = values[0];
      return Bits.width(differences(values, count, kind & 1));
    }
    base = kind == NEAR_ZERO ? 0 : Sums.smallest(values, count);
    return Bits.width(distances(values, count, kind & 1));
  }

  /** What to add to each code as it is unpacked, before {@link #undo}. */
  static long added(int kind, long base) {
    return kind == ABOVE_SMALLEST ? base : 0;
  }

  /** Turns codes into values, and returns the base for the codes that follow them. */
  static long undo(int kind, long base, long[] values, int from, int to) {
    if ((kind & 1) != 0) {
      unzigzagAll(values, from, to);
    }
    return kind >= RISING ? addUp(base, values, from, to) : base;
  }

  static long zigzag(long value) {
    return code(value, 1);
  }

  static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  private long distances(long[] values, int count, int signed) {
    long[] codes = this.codes;
    long from = base;
    long all = 0;
    for (int i = 0; i < count; i++) {
      long code = code(values[i] - from, signed);
      codes[i] = code;
      all |= code;
    }
    return all;
  }

  private long differences(long[] values, int count, int signed) {
    long[] codes = this.codes;
    // A loop gets vectors only if it has one index for all of its arrays.
    codes[0] = base;
    System.arraycopy(values, 0, codes, 1, count - 1);
    long all = 0;
    for (int i = 0; i < count; i++) {
      long code = code(values[i] - codes[i], signed);
      codes[i] = code;
      all |= code;
    }
    return all;
  }

  private static void unzigzagAll(long[] values, int from, int to) {
    for (int i = from; i < to; i++) {
      values[i] = unzigzag(values[i]);
    }
  }

  private static long addUp(long base, long[] values, int from, int to) {
    long sum = base;
    for (int i = from; i < to; i++) {
      sum += values[i];
      values[i] = sum;
    }
    return sum;
  }

  /** A difference as it is if {@code signed} is 0, and zigzagged if it is 1. */
  private static long code(long difference, int signed) {
    return (difference << signed) ^ ((difference >> 63) & -signed);
  }
}
