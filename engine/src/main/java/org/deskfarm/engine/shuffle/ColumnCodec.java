package org.deskfarm.engine.shuffle;

/**
 * Packs one block's values of one field. A transform makes the values small; they are then written
 * either at one width, or each with its own length, which suits heavy tails and runs of zeros. A
 * block states both choices.
 */
final class ColumnCodec {
  // The transforms. Their numbers are stored; the odd ones zigzag the differences.
  private static final int ABOVE_SMALLEST = 0;
  private static final int NEAR_ZERO = 1;
  private static final int RISING = 2;
  private static final int NEAR_PREVIOUS = 3;

  private static final int TRANSFORM_BITS = 2;
  private static final int LENGTH_BITS = 7;

  /** A column keeps its transform for this many values before the others are tried again. */
  private static final int VALUES_PER_TRIAL = 8192;

  private final long[] coded;
  private final long[] lengths;
  private int transform;
  private int valuesUntilTrial;

  // What the last call of apply found.
  private int width;
  private int bitsWithOwnLengths;

  ColumnCodec(int maxCount) {
    coded = new long[maxCount];
    lengths = new long[maxCount];
  }

  /** The most bits that a column can take. */
  static int maxBits(int count) {
    return TRANSFORM_BITS + 1 + 2 * LENGTH_BITS + Long.SIZE * (count + 1);
  }

  void write(long[] values, int count, Bits out) {
    if (valuesUntilTrial <= 0) {
      chooseTransform(values, count);
      // A choice that was made on few values doesn't last long.
      valuesUntilTrial = Math.min(VALUES_PER_TRIAL, count * count);
    }
    valuesUntilTrial -= count;
    long base = base(values, count);
    apply(base, values, count);
    boolean ownLengths = bitsWithOwnLengths < count * width;

    out.write(transform, TRANSFORM_BITS);
    out.write(ownLengths ? 1 : 0, 1);
    out.write(width, LENGTH_BITS);
    out.write(Bits.length(zigzag(base)), LENGTH_BITS);
    out.write(zigzag(base), Bits.length(zigzag(base)));
    if (ownLengths) {
      measureLengths(count);
      out.writeAll(lengths, count, Bits.length(width));
      out.writeTails(coded, count);
    } else {
      out.writeAll(coded, count, width);
    }
  }

  /** Reads a column into every {@code stride}th cell, starting at {@code first}. */
  void read(Bits in, int count, long[] cells, int first, int stride) {
    transform = (int) in.read(TRANSFORM_BITS);
    boolean ownLengths = in.read(1) == 1;
    width = (int) in.read(LENGTH_BITS);
    long base = unzigzag(in.read((int) in.read(LENGTH_BITS)));
    in.readAll(coded, count, ownLengths ? Bits.length(width) : width);
    if (ownLengths) {
      in.readTails(coded, count);
    }
    undo(base, count, cells, first, stride);
  }

  private void chooseTransform(long[] values, int count) {
    int best = ABOVE_SMALLEST;
    int fewestBits = Integer.MAX_VALUE;
    for (transform = ABOVE_SMALLEST; transform <= NEAR_PREVIOUS; transform++) {
      apply(base(values, count), values, count);
      int bits = Math.min(count * width, bitsWithOwnLengths);
      if (bits < fewestBits) {
        best = transform;
        fewestBits = bits;
      }
    }
    transform = best;
  }

  private long base(long[] values, int count) {
    return switch (transform) {
      case ABOVE_SMALLEST -> smallest(values, count);
      case NEAR_ZERO -> 0;
      default -> values[0];
    };
  }

  /** Codes and measures the values. Differences wrap around, so any transform is exact for any. */
  private void apply(long base, long[] values, int count) {
    long follows = followsPrevious();
    long signed = -(transform & 1);
    long fixedBase = base & ~follows;
    long all = 0;
    int tailBits = 0;
    for (int i = 0; i < count; i++) {
      long difference = values[i] - base;
      base = fixedBase | (values[i] & follows);
      long code = (difference + (difference & signed)) ^ ((difference >> 63) & signed);
      coded[i] = code;
      all |= code;
      tailBits += Bits.length(code >>> 1);
    }
    width = Bits.length(all);
    bitsWithOwnLengths = count * Bits.length(width) + tailBits;
  }

  private void undo(long base, int count, long[] cells, int first, int stride) {
    long follows = followsPrevious();
    int signed = transform & 1;
    for (int i = 0; i < count; i++) {
      long difference = (coded[i] >>> signed) ^ -(coded[i] & signed);
      cells[first + i * stride] = base + difference;
      base += difference & follows;
    }
  }

  /** All ones if each value is the next one's base. One loop then serves every transform. */
  private long followsPrevious() {
    return transform >= RISING ? -1 : 0;
  }

  private void measureLengths(int count) {
    for (int i = 0; i < count; i++) {
      lengths[i] = Bits.length(coded[i]);
    }
  }

  private static long smallest(long[] values, int count) {
    long smallest = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      smallest = Math.min(smallest, values[i]);
    }
    return smallest;
  }

  private static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }
}
