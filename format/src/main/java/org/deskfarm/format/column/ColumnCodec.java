package org.deskfarm.format.column;

import java.nio.ByteBuffer;
import org.deskfarm.format.scan.Words;

/**
 * Packs a run of one column's values. A transform makes the values small; they are then written
 * either at one width, or each with its own length, which suits heavy tails and runs of zeros. A
 * run states both choices. Buffers are on the heap, and have {@link #SLACK} bytes after the runs.
 */
@SuppressWarnings("ByteBufferBackingArray") // No buffer here is a slice.
public final class ColumnCodec {
  public static final int SLACK = Long.BYTES;

  // The transforms. Their numbers are stored; the odd ones zigzag the differences.
  private static final int ABOVE_SMALLEST = 0;
  private static final int NEAR_ZERO = 1;
  private static final int RISING = 2;
  private static final int NEAR_PREVIOUS = 3;

  private static final int OWN_LENGTHS = 4;
  private static final int BASE_LENGTH_SHIFT = 3;

  /** The choices are made on a sample of this size, and kept for this many values. */
  private static final int SAMPLE = 256;

  private static final int VALUES_PER_TRIAL = 16_384;

  private static final String CUT_SHORT = "a packed run is cut short";

  private long[] codes = {};
  private long[] lengths = {};
  private int transform;
  private boolean ownLengths;
  private int valuesUntilTrial;

  /** What the last call of {@link #apply} counted from. */
  private long base;

  /** The most that a run can take, with its slack. */
  public static int maxBytes(int count) {
    return 2 + Long.BYTES * (count + 1) + SLACK;
  }

  /** Writes the first {@code count} values, which must be at least one. */
  public void write(long[] values, int count, ByteBuffer out) {
    if (codes.length < count) {
      codes = new long[Math.max(count + count / 8, SAMPLE)];
      lengths = new long[codes.length];
    }
    if (valuesUntilTrial <= 0) {
      int sample = Math.min(count, SAMPLE);
      choose(values, sample);
      // A choice that was made on few values doesn't last long.
      valuesUntilTrial = Math.min(VALUES_PER_TRIAL, sample * sample);
    }
    valuesUntilTrial -= count;
    int width = apply(values, count);
    boolean own = ownLengths && width <= Bits.WIDEST;
    int baseLength = Math.ceilDiv(Bits.length(zigzag(base)), Byte.SIZE);

    out.put((byte) (transform | (own ? OWN_LENGTHS : 0) | baseLength << BASE_LENGTH_SHIFT));
    out.put((byte) width);
    byte[] bytes = out.array();
    Words.put(bytes, out.position(), zigzag(base));
    int at = out.position() + baseLength;
    if (own) {
      measureLengths(count);
      at = Bits.write(lengths, count, Bits.length(width), bytes, at);
      out.position(Bits.writeTails(codes, count, bytes, at));
    } else {
      out.position(Bits.write(codes, count, width, bytes, at));
    }
  }

  /** Makes the next run choose afresh, as it is not like the last. */
  public void forget() {
    valuesUntilTrial = 0;
  }

  /** Throws {@link MalformedException} unless a run of so many values ends within the limit. */
  public static void read(ByteBuffer in, int count, long[] values) {
    MalformedException.unless(in.remaining() >= 2, CUT_SHORT);
    int choices = Byte.toUnsignedInt(in.get());
    int width = Byte.toUnsignedInt(in.get());
    int transform = choices & NEAR_PREVIOUS;
    int baseLength = choices >>> BASE_LENGTH_SHIFT;
    boolean own = (choices & OWN_LENGTHS) != 0;
    MalformedException.unless(
        baseLength <= Long.BYTES && (width <= Bits.WIDEST || (width == Long.SIZE && !own)),
        "a packed run has an impossible width");
    long bits = (long) count * (own ? Bits.length(width) : width);
    MalformedException.unless(bits <= (long) Byte.SIZE * (in.remaining() - baseLength), CUT_SHORT);
    byte[] bytes = in.array();
    long base = unzigzag(Words.first(Words.at(bytes, in.position()), baseLength));
    long added = transform == ABOVE_SMALLEST ? base : 0;
    int at = in.position() + baseLength;
    if (own) {
      at = Bits.read(bytes, at, count, Bits.length(width), 0, values);
      at = Bits.readTails(bytes, at, count, added, values);
    } else {
      at = Bits.read(bytes, at, count, width, added, values);
    }
    MalformedException.unless(at <= in.limit(), CUT_SHORT);
    in.position(at);
    if (transform == NEAR_ZERO || transform == NEAR_PREVIOUS) {
      unzigzagAll(values, count);
    }
    if (transform >= RISING) {
      addUp(base, values, count);
    }
  }

  private void choose(long[] values, int count) {
    int best = ABOVE_SMALLEST;
    int fewestBits = Integer.MAX_VALUE;
    for (transform = ABOVE_SMALLEST; transform <= NEAR_PREVIOUS; transform++) {
      int width = apply(values, count);
      int atOneWidth = count * width;
      int withOwnLengths =
          width > Bits.WIDEST ? atOneWidth : count * Bits.length(width) + tailBits(count);
      if (Math.min(atOneWidth, withOwnLengths) < fewestBits) {
        best = transform;
        ownLengths = withOwnLengths < atOneWidth;
        fewestBits = Math.min(atOneWidth, withOwnLengths);
      }
    }
    transform = best;
  }

  /** Codes the values and returns their width. Differences wrap, so any transform is exact. */
  private int apply(long[] values, int count) {
    long all;
    if (transform >= RISING) {
      base = values[0];
      all = differences(values, count, transform & 1);
    } else {
      base = transform == NEAR_ZERO ? 0 : smallest(values, count);
      all = distances(values, count, transform & 1);
    }
    return Bits.length(all) > Bits.WIDEST ? Long.SIZE : Bits.length(all);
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
    long previous = base;
    long all = 0;
    for (int i = 0; i < count; i++) {
      long value = values[i];
      long code = code(value - previous, signed);
      previous = value;
      codes[i] = code;
      all |= code;
    }
    return all;
  }

  private int tailBits(int count) {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      bits += Bits.length(codes[i] >>> 1);
    }
    return bits;
  }

  private void measureLengths(int count) {
    for (int i = 0; i < count; i++) {
      lengths[i] = Bits.length(codes[i]);
    }
  }

  private static void unzigzagAll(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      values[i] = unzigzag(values[i]);
    }
  }

  private static void addUp(long base, long[] values, int count) {
    long sum = base;
    for (int i = 0; i < count; i++) {
      sum += values[i];
      values[i] = sum;
    }
  }

  private static long smallest(long[] values, int count) {
    long smallest = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      smallest = Math.min(smallest, values[i]);
    }
    return smallest;
  }

  /** A difference as it is if {@code signed} is 0, and zigzagged if it is 1. */
  private static long code(long difference, int signed) {
    return (difference << signed) ^ ((difference >> 63) & -signed);
  }

  private static long zigzag(long value) {
    return code(value, 1);
  }

  private static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }
}
