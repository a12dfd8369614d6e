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

  private static final int OWN_LENGTHS = 4;
  private static final int BASE_LENGTH_SHIFT = 3;

  /** The choices are made on a sample of this size, and kept for this many values. */
  private static final int SAMPLE = 256;

  private static final int VALUES_PER_TRIAL = 16_384;

  private static final String CUT_SHORT = "a packed run is cut short";

  private final Transform coded = new Transform();
  private long[] lengths = {};
  private int transform;
  private boolean ownLengths;
  private int valuesUntilTrial;

  /** The most that a run can take, with its slack. */
  public static int maxBytes(int count) {
    return 2 + Long.BYTES * (count + 1) + SLACK;
  }

  /** Writes the first {@code count} values, which must be at least one. */
  public void write(long[] values, int count, ByteBuffer out) {
    if (lengths.length < count) {
      lengths = new long[count + count / 8];
    }
    if (valuesUntilTrial <= 0) {
      int sample = Math.min(count, SAMPLE);
      choose(values, sample);
      // A choice that was made on few values doesn't last long.
      valuesUntilTrial = Math.min(VALUES_PER_TRIAL, sample * sample);
    }
    valuesUntilTrial -= count;
    int width = coded.apply(transform, values, count);
    if (width > Bits.WIDEST && transform == Transform.RISING) {
      // The sample only rose, and one fall would give every value 64 bits.
      choose(values, count);
      width = coded.apply(transform, values, count);
    }
    boolean own = ownLengths && width <= Bits.WIDEST;
    int baseLength = Math.ceilDiv(Bits.length(Transform.zigzag(coded.base)), Byte.SIZE);

    out.put((byte) (transform | (own ? OWN_LENGTHS : 0) | baseLength << BASE_LENGTH_SHIFT));
    out.put((byte) width);
    byte[] bytes = out.array();
    Words.put(bytes, out.position(), Transform.zigzag(coded.base));
    int bit = (out.position() + baseLength) * Byte.SIZE;
    if (own) {
      measureLengths(count);
      bit = Bits.write(lengths, 0, count, Bits.length(width), 0, bytes, bit);
      bit = Bits.writeTails(coded.codes, 0, count, bytes, Bits.nextByte(bit) * Byte.SIZE);
    } else {
      bit = Bits.write(coded.codes, 0, count, width, 0, bytes, bit);
    }
    out.position(Bits.nextByte(bit));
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
    int transform = choices & Transform.NEAR_PREVIOUS;
    int baseLength = choices >>> BASE_LENGTH_SHIFT;
    boolean own = (choices & OWN_LENGTHS) != 0;
    MalformedException.unless(
        baseLength <= Long.BYTES && (width <= Bits.WIDEST || (width == Long.SIZE && !own)),
        "a packed run has an impossible width");
    long bits = (long) count * (own ? Bits.length(width) : width);
    MalformedException.unless(bits <= (long) Byte.SIZE * (in.remaining() - baseLength), CUT_SHORT);
    byte[] bytes = in.array();
    long base = Transform.unzigzag(Words.first(Words.at(bytes, in.position()), baseLength));
    long added = Transform.added(transform, base);
    int bit = (in.position() + baseLength) * Byte.SIZE;
    if (own) {
      bit = Bits.read(bytes, bit, Bits.length(width), 0, values, 0, count);
      bit = Bits.readTails(bytes, Bits.nextByte(bit) * Byte.SIZE, added, values, 0, count);
    } else {
      bit = Bits.read(bytes, bit, width, added, values, 0, count);
    }
    MalformedException.unless(Bits.nextByte(bit) <= in.limit(), CUT_SHORT);
    in.position(Bits.nextByte(bit));
    Transform.undo(transform, base, values, 0, count);
  }

  private void choose(long[] values, int count) {
    int best = Transform.ABOVE_SMALLEST;
    int fewestBits = Integer.MAX_VALUE;
    for (transform = 0; transform <= Transform.NEAR_PREVIOUS; transform++) {
      int width = coded.apply(transform, values, count);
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

  private int tailBits(int count) {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      bits += Bits.length(coded.codes[i] >>> 1);
    }
    return bits;
  }

  private void measureLengths(int count) {
    for (int i = 0; i < count; i++) {
      lengths[i] = Bits.length(coded.codes[i]);
    }
  }
}
