package org.deskfarm.engine.shuffle;

/**
 * Packs one block's values of one field. A transform makes the values small; they are then written
 * either at one width, or each with its own length, which suits heavy tails and runs of zeros. Both
 * choices are made afresh for each column of each block.
 */
final class ColumnCodec {
  // The transforms. Their numbers are stored.
  private static final int ABOVE_SMALLEST = 0;
  private static final int NEAR_ZERO = 1;
  private static final int RISING = 2;
  private static final int NEAR_PREVIOUS = 3;

  private static final int TRANSFORM_BITS = 2;
  private static final int LENGTH_BITS = 7;

  /** How many values a transform is tried on. */
  private static final int SAMPLE = 24;

  private final long[] coded;
  private final long[] lengths;

  ColumnCodec(int maxCount) {
    coded = new long[maxCount];
    lengths = new long[maxCount];
  }

  /** The most bits that a column can take. */
  static int maxBits(int count) {
    return TRANSFORM_BITS + 1 + 2 * LENGTH_BITS + Long.SIZE * (count + 1);
  }

  void write(long[] values, int count, Bits out) {
    long smallest = smallest(values, count);
    int transform = bestTransform(values, Math.min(count, SAMPLE), smallest);
    long base = base(transform, values[0], smallest);
    apply(transform, base, values, count);
    int width = widest(count);
    boolean ownLengths = sizeWithOwnLengths(count, width) < count * width;

    out.write(transform, TRANSFORM_BITS);
    out.write(ownLengths ? 1 : 0, 1);
    out.write(width, LENGTH_BITS);
    out.write(Bits.length(zigzag(base)), LENGTH_BITS);
    out.write(zigzag(base), Bits.length(zigzag(base)));
    if (ownLengths) {
      out.writeAll(lengths, count, Bits.length(width));
      out.writeTails(coded, lengths, count);
    } else {
      out.writeAll(coded, count, width);
    }
  }

  /** Reads a column into every {@code stride}th cell, starting at {@code first}. */
  void read(Bits in, int count, long[] cells, int first, int stride) {
    int transform = (int) in.read(TRANSFORM_BITS);
    boolean ownLengths = in.read(1) == 1;
    int width = (int) in.read(LENGTH_BITS);
    long base = unzigzag(in.read((int) in.read(LENGTH_BITS)));
    in.readAll(coded, count, ownLengths ? Bits.length(width) : width);
    if (ownLengths) {
      in.readTails(coded, count);
    }
    undo(transform, base, count, cells, first, stride);
  }

  private int bestTransform(long[] values, int count, long smallest) {
    int best = ABOVE_SMALLEST;
    int bestSize = Integer.MAX_VALUE;
    for (int transform = ABOVE_SMALLEST; transform <= NEAR_PREVIOUS; transform++) {
      apply(transform, base(transform, values[0], smallest), values, count);
      int width = widest(count);
      int size = Math.min(count * width, sizeWithOwnLengths(count, width));
      if (size < bestSize) {
        best = transform;
        bestSize = size;
      }
    }
    return best;
  }

  private static long base(int transform, long first, long smallest) {
    return switch (transform) {
      case ABOVE_SMALLEST -> smallest;
      case NEAR_ZERO -> 0;
      default -> first;
    };
  }

  /** Differences wrap around, so every transform is exact for any values. */
  private void apply(int transform, long base, long[] values, int count) {
    long follows = followsPrevious(transform);
    int signed = transform & 1;
    for (int i = 0; i < count; i++) {
      long difference = values[i] - base;
      coded[i] = (difference << signed) ^ ((difference >> 63) & -signed);
      base += difference & follows;
    }
  }

  private void undo(int transform, long base, int count, long[] cells, int first, int stride) {
    long follows = followsPrevious(transform);
    int signed = transform & 1;
    for (int i = 0; i < count; i++) {
      long difference = (coded[i] >>> signed) ^ -(coded[i] & signed);
      cells[first + i * stride] = base + difference;
      base += difference & follows;
    }
  }

  /** All ones if each value is the next one's base. One loop then serves every transform. */
  private static long followsPrevious(int transform) {
    return transform >= RISING ? -1 : 0;
  }

  private int widest(int count) {
    long all = 0;
    for (int i = 0; i < count; i++) {
      all |= coded[i];
    }
    return Bits.length(all);
  }

  /** Also fills {@link #lengths}. */
  private int sizeWithOwnLengths(int count, int width) {
    int size = count * Bits.length(width);
    for (int i = 0; i < count; i++) {
      int length = Bits.length(coded[i]);
      lengths[i] = length;
      size += Math.max(length - 1, 0);
    }
    return size;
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
