package org.deskfarm.format.column;

import org.deskfarm.format.scan.Words;

/**
 * Packs a block of one column's values as a header and then strips, which may lie between those of
 * other columns. A reader can thus decode a few rows at a time, and keep only three words for each
 * column in between. docs/formats/shuffle.md has the layout.
 *
 * <p>Positions are in bits. Arrays have {@link ColumnCodec#SLACK} bytes after what they hold. A
 * reader of bytes that no writer made may get an {@link IndexOutOfBoundsException}.
 */
public final class StripCodec {
  /** How many longs a reader keeps for a column. */
  public static final int STATE_WORDS = 3;

  public static final int MAX_HEADER_BYTES = 2 + 2 * Long.BYTES;
  public static final int MAX_VALUE_BYTES = Long.BYTES;

  // A header is a transform (2 bits), the base's length (4), a packing (10), and then the base.
  private static final int LENGTH_SHIFT = 2;
  private static final int PACKING_SHIFT = 6;

  /** A packing up to this is a width. Any other, less this, is the bits of a length's class. */
  private static final int BY_CLASS = Long.SIZE;

  /** Classes take longer to write and read, so they must save a code this many bits. */
  private static final double LEAST_SAVING = 0.25;

  /** With fewer values, the classes' own bytes and their fitting outweigh what they save. */
  private static final int FEWEST_BY_CLASS = 16;

  /** The transform is chosen on a sample of this size, and kept for this many values. */
  private static final int SAMPLE = 256;

  private static final int VALUES_PER_TRIAL = 131_072;

  private final Transform coded = new Transform();
  private final LengthClasses lengths = new LengthClasses();
  private int usualTransform;
  private boolean triesLengths;
  private int valuesUntilTrial;
  private int packing;

  /** Starts a block of the first {@code count} values, and writes its header from a byte on. */
  public int start(long[] values, int count, byte[] out, int at) {
    if (valuesUntilTrial <= 0) {
      int sample = Math.min(count, SAMPLE);
      chooseTransform(values, sample);
      lengths.forget();
      // A choice that was made on few values doesn't last long.
      valuesUntilTrial = Math.min(VALUES_PER_TRIAL, 2 * sample * sample);
    }
    valuesUntilTrial -= count;
    // A field is in order wherever those before it are constant, which may be in only some blocks.
    boolean rising = rises(values, count);
    int transform = rising ? Transform.RISING : usualTransform;
    pack(transform, values, count, rising || triesLengths);
    long base = Transform.zigzag(coded.base);
    int baseLength = Bits.nextByte(Bits.length(base));
    Words.put(out, at, transform | baseLength << LENGTH_SHIFT | packing << PACKING_SHIFT);
    Words.put(out, at + 2, base);
    Words.put(out, at + 2 + baseLength, lengths.classes);
    return at + 2 + baseLength + classes(packing);
  }

  /** Writes the block's values from one position up to another. */
  public int write(int from, int to, byte[] out, int bit) {
    return packing <= BY_CLASS
        ? Bits.write(coded.codes, from, to, packing, 0, out, bit)
        : lengths.write(coded.codes, from, to, out, bit);
  }

  /** Reads a header that starts at a byte into a column's state, and returns the byte after it. */
  public static int readHeader(byte[] in, int at, long[] states, int column) {
    int header = (int) Words.at(in, at) & 0xffff;
    int baseLength = header >>> LENGTH_SHIFT & 15;
    int packing = header >>> PACKING_SHIFT;
    MalformedException.unless(
        baseLength <= Long.BYTES
            && (packing <= Bits.WIDEST || packing >= Long.SIZE)
            && packing <= BY_CLASS + LengthClasses.MOST_CLASS_BITS,
        "a column has an impossible width");
    states[STATE_WORDS * column] = header;
    states[STATE_WORDS * column + 1] =
        Transform.unzigzag(Words.first(Words.at(in, at + 2), baseLength));
    long classes = Words.first(Words.at(in, at + 2 + baseLength), classes(packing));
    MalformedException.unless(LengthClasses.areValid(classes), "a column has an impossible width");
    states[STATE_WORDS * column + 2] = packing > BY_CLASS ? LengthClasses.shapes(classes) : 0;
    return at + 2 + baseLength + classes(packing);
  }

  /** Unpacks a column's next strip, from one position up to another, for {@link #undo}. */
  public static int read(
      byte[] in, int bit, long[] states, int column, long[] values, int from, int to) {
    int header = (int) states[STATE_WORDS * column];
    long base = states[STATE_WORDS * column + 1];
    int transform = header & Transform.NEAR_PREVIOUS;
    int packing = header >>> PACKING_SHIFT;
    long added = Transform.added(transform, base);
    return packing <= BY_CLASS
        ? Bits.read(in, bit, packing, added, values, from, to)
        : LengthClasses.read(
            packing - BY_CLASS, states[STATE_WORDS * column + 2], in, bit, added, values, from, to);
  }

  /** Turns what {@link #read} has given since the last call into values. */
  public static void undo(long[] states, int column, long[] values, int from, int to) {
    int transform = (int) states[STATE_WORDS * column] & Transform.NEAR_PREVIOUS;
    int base = STATE_WORDS * column + 1;
    states[base] = Transform.undo(transform, states[base], values, from, to);
  }

  /** Leaves out the transform for rising values, which is of no use for a block that falls once. */
  private void chooseTransform(long[] values, int count) {
    double fewest = Double.MAX_VALUE;
    for (int transform = 0; transform <= Transform.NEAR_PREVIOUS; transform++) {
      lengths.forget();
      double bits = transform == Transform.RISING ? fewest : pack(transform, values, count, true);
      if (bits < fewest) {
        fewest = bits;
        usualTransform = transform;
        triesLengths = packing > BY_CLASS;
      }
    }
  }

  /** Codes the values, chooses their packing, and returns the mean bits that they take. */
  private double pack(int transform, long[] values, int count, boolean tryLengths) {
    int width = coded.apply(transform, values, count);
    double byClass =
        tryLengths && count >= FEWEST_BY_CLASS && width > 1 && width <= Bits.WIDEST
            ? lengths.choose(coded.codes, count, SAMPLE, width) + LEAST_SAVING
            : width;
    packing = byClass < width ? BY_CLASS + lengths.classBits : width;
    return Math.min(byClass, width);
  }

  private static int classes(int packing) {
    return packing > BY_CLASS ? 1 << (packing - BY_CLASS) : 0;
  }

  private static boolean rises(long[] values, int count) {
    int i = 1;
    while (i < count && values[i - 1] <= values[i]) {
      i++;
    }
    return i == count;
  }
}
