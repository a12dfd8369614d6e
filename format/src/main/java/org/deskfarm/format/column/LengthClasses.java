package org.deskfarm.format.column;

import java.util.Arrays;
import org.deskfarm.format.scan.Words;

/**
 * Packs a column's codes in two, four or eight classes of bit lengths. A code is the number of its
 * class, and then as many bits as the class's longest length: one fewer if that is its only length.
 * With classes fitted to the column, that comes near the entropy of heavy-tailed amounts and of the
 * gaps between sorted keys, and no code has to be decoded before the next can be found.
 *
 * <p>The classes are one long, with the longest length of each in a byte, the first lowest.
 */
final class LengthClasses {
  static final int MOST_CLASS_BITS = 3;
  private static final int MOST_CLASSES = 1 << MOST_CLASS_BITS;
  private static final int LENGTHS = Bits.WIDEST + 1;

  // A class's shape is the bits that are written, plus this if a highest bit is implied.
  private static final int IMPLIED = Long.SIZE;
  private static final int SHAPES = 2 * IMPLIED;
  private static final long[] MASKS = new long[SHAPES];
  private static final long[] BASES = new long[SHAPES];

  static {
    for (int shape = 0; shape < SHAPES; shape++) {
      MASKS[shape] = ~(-1L << shape);
      BASES[shape] = (long) (shape / IMPLIED) << shape;
    }
  }

  /** The classes are fitted again when the bits that a code needs or wastes have moved so much. */
  private static final double NEEDED_DRIFT = 1.5;

  private static final double WASTED_DRIFT = 0.5;

  /**
   * A fitting takes as long as packing thousands of codes, so it must save a block these bits too.
   */
  private static final double WORTH_FITTING = 48;

  // The classes go unquestioned for so many codes, unless the longest falls by more bits than this.
  private static final int TRUSTED_CODES = 4096;
  private static final int TRUSTED_WIDTHS = 5;

  // What the last call of choose found best.
  int classBits;
  long classes;

  private final int[] counts = new int[Long.SIZE];

  // By a code's leading zeros: its class, and the bits of it that are written.
  private final byte[] classOf = new byte[2 * Long.SIZE];
  private final long[] masks = new long[2 * Long.SIZE];

  // For each number of classes, and each count of lengths that they cover: the fewest bits, and
  // how many of the lengths lie before the last class.
  private final int[][] fewest = new int[MOST_CLASSES + 1][LENGTHS + 1];
  private final byte[][] before = new byte[MOST_CLASSES + 1][LENGTHS + 1];

  // The mean bits of a code, when the classes were fitted. NaN makes the next choice afresh.
  private double fittedNeeded = Double.NaN;
  private double fittedWasted;

  private int trusted;

  /** The longest length that has a class. */
  private int widest;

  private long[] selectors = {};

  /** Makes the next choice afresh. */
  void forget() {
    fittedNeeded = Double.NaN;
    trusted = 0;
  }

  /**
   * Chooses classes for codes of up to {@code width} bits, by a sample of the first so many, and
   * returns the mean bits that they take.
   */
  double choose(long[] codes, int count, int sample, int width) {
    // A map's pieces are much alike, and small ones would spend longer on this than on packing.
    trusted -= count;
    if (trusted > 0 && width <= widest && width >= widest - TRUSTED_WIDTHS) {
      return fittedNeeded + fittedWasted;
    }
    trusted = TRUSTED_CODES;
    int sampled = countLengths(codes, count, Math.max(1, count / sample));
    double needed = (double) neededBits(width) / sampled;
    double slack = WORTH_FITTING / count;
    boolean alike = Math.abs(needed - fittedNeeded) < NEEDED_DRIFT + slack;
    if (!alike || spellOut(width) > (needed + fittedWasted + WASTED_DRIFT + slack) * sampled) {
      // Classes that were fitted to a sample would suit its accidents.
      sampled = countLengths(codes, count, 1);
      needed = (double) neededBits(width) / sampled;
      fit(sampled, width);
      fittedNeeded = needed;
      fittedWasted = (double) spellOut(width) / sampled - needed;
    }
    return needed + fittedWasted;
  }

  /** Writes the classes of some codes, and then the codes. */
  int write(long[] codes, int from, int to, byte[] out, int start) {
    return writeCodes(codes, from, to, out, writeClasses(codes, from, to, out, start));
  }

  /** Whether stored classes are ones that {@link #read} can take. */
  static boolean areValid(long classes) {
    return (((classes + Words.repeat(0x7f - Bits.WIDEST)) | classes) & Words.HIGH_BITS) == 0;
  }

  /** Turns stored classes into what {@link #read} takes: a byte for each, which indexes tables. */
  static long shapes(long classes) {
    long shapes = 0;
    for (int each = 0, previous = -1; each < MOST_CLASSES; each++) {
      int longest = longest(classes, each);
      int width = Long.bitCount(mask(previous, longest));
      shapes |= (long) (width < longest ? width | IMPLIED : width) << (Byte.SIZE * each);
      previous = longest;
    }
    return shapes;
  }

  /** Reads what {@link #write} wrote, and adds a number to each. */
  static int read(
      int classBits,
      long shapes,
      byte[] in,
      int start,
      long added,
      long[] values,
      int from,
      int to) {
    int classMask = ((1 << classBits) - 1) * Byte.SIZE;
    int bit = start + (to - from) * classBits;
    int classesAt = start;
    int i = from;
    for (; i < to - 1; i += 2) {
      int both = (int) Bits.peek(in, classesAt) * Byte.SIZE;
      classesAt += 2 * classBits;
      int first = (int) (shapes >>> (both & classMask)) & (SHAPES - 1);
      int second = (int) (shapes >>> (both >>> classBits & classMask)) & (SHAPES - 1);
      long word = Bits.peek(in, bit);
      int width = first & ~IMPLIED;
      int widths = width + (second & ~IMPLIED);
      values[i] = added + BASES[first] + (word & MASKS[first]);
      word = widths <= Bits.WIDEST ? word >>> width : Bits.peek(in, bit + width);
      values[i + 1] = added + BASES[second] + (word & MASKS[second]);
      bit += widths;
    }
    if (i < to) {
      int last =
          (int) (shapes >>> ((Bits.peek(in, classesAt) * Byte.SIZE) & classMask)) & (SHAPES - 1);
      values[i] = added + BASES[last] + (Bits.peek(in, bit) & MASKS[last]);
      bit += last & ~IMPLIED;
    }
    return bit;
  }

  private static int longest(long classes, int each) {
    return (int) (classes >>> (Byte.SIZE * each)) & 0xff;
  }

  /** The bits that are written in a class, whose lengths lie above one and up to another. */
  private static long mask(int previous, int longest) {
    return ~(-1L << longest) >>> (longest == previous + 1 ? 1 : 0);
  }

  /** Counts one code in so many, and returns how many that is. */
  private int countLengths(long[] codes, int count, int step) {
    Arrays.fill(counts, 0);
    int sampled = Math.ceilDiv(count, step);
    for (int i = 0; i < sampled; i++) {
      counts[Bits.length(codes[i * step]) & (Long.SIZE - 1)]++;
    }
    return sampled;
  }

  private long neededBits(int width) {
    long bits = 0;
    for (int length = 1; length <= width; length++) {
      bits += (long) counts[length] * (length - 1);
    }
    return bits;
  }

  /** Ends the classes at a width, and fills the tables. Returns the bits that the sample takes. */
  private long spellOut(int width) {
    int last = (1 << classBits) - 1;
    widest = Math.max(width, longest(classes, last));
    long longest = widest;
    classes = (classes & ~(0xffL << (Byte.SIZE * last))) | longest << (Byte.SIZE * last);
    long bits = 0;
    for (int each = 0, length = 0; each <= last; each++) {
      long mask = mask(length - 1, longest(classes, each));
      for (; length <= longest(classes, each); length++) {
        classOf[Long.SIZE - length] = (byte) each;
        masks[Long.SIZE - length] = mask;
        bits += (long) counts[length] * (classBits + Long.bitCount(mask));
      }
    }
    return bits;
  }

  /** Finds the best classes for the counts, by dynamic programming. */
  private void fit(int sampled, int width) {
    Arrays.fill(fewest[0], Integer.MAX_VALUE / 2);
    fewest[0][0] = 0;
    for (int count = 1; count <= MOST_CLASSES; count++) {
      for (int longest = 0; longest <= width; longest++) {
        addClass(count, longest);
      }
    }
    classBits = 1;
    for (int bits = 2; bits <= MOST_CLASS_BITS; bits++) {
      if (fewest[1 << bits][width + 1] + bits * sampled
          < fewest[1 << classBits][width + 1] + classBits * sampled) {
        classBits = bits;
      }
    }
    classes = 0;
    int spare = 0;
    for (int count = 1 << classBits, covered = width + 1; count > 0; count--) {
      spare += covered == 0 ? 1 : 0;
      classes = covered == 0 ? classes : classes << Byte.SIZE | (covered - 1);
      covered = before[count][covered];
    }
    // Classes that have no length left go last.
    for (int each = (1 << classBits) - spare; each < 1 << classBits; each++) {
      classes |= (long) width << (Byte.SIZE * each);
    }
  }

  private void addClass(int count, int longest) {
    int[] shorter = fewest[count - 1];
    int members = counts[longest];
    int best = shorter[longest] + members * Math.max(0, longest - 1);
    int bestStart = longest;
    for (int start = longest - 1; start >= 0; start--) {
      members += counts[start];
      if (shorter[start] + members * longest < best) {
        best = shorter[start] + members * longest;
        bestStart = start;
      }
    }
    fewest[count][longest + 1] = best;
    before[count][longest + 1] = (byte) bestStart;
  }

  /** Eight classes make one value, of whole bytes. */
  private int writeClasses(long[] codes, int from, int to, byte[] out, int bit) {
    int groups = (to - from) / Byte.SIZE;
    if (selectors.length <= groups) {
      selectors = new long[2 * groups + 1];
    }
    for (int group = 0; group < groups; group++) {
      int first = from + group * Byte.SIZE;
      selectors[group] =
          fourClasses(codes, first + 4) << (4 * classBits) | fourClasses(codes, first);
    }
    long rest = 0;
    for (int i = to - 1; i >= from + groups * Byte.SIZE; i--) {
      rest = rest << classBits | classOf[Long.numberOfLeadingZeros(codes[i])];
    }
    selectors[groups] = rest;
    Bits.write(selectors, 0, groups + 1, Byte.SIZE * classBits, 0, out, bit);
    return bit + (to - from) * classBits;
  }

  private long fourClasses(long[] codes, int first) {
    long classes = classOf[Long.numberOfLeadingZeros(codes[first + 3])];
    classes = classes << classBits | classOf[Long.numberOfLeadingZeros(codes[first + 2])];
    classes = classes << classBits | classOf[Long.numberOfLeadingZeros(codes[first + 1])];
    return classes << classBits | classOf[Long.numberOfLeadingZeros(codes[first])];
  }

  private int writeCodes(long[] codes, int from, int to, byte[] out, int start) {
    long[] masks = this.masks;
    int bit = start;
    long open = out[bit >>> 3] & ~(-1L << (bit & 7));
    int i = from;
    for (; i < to - 1; i += 2) {
      long mask = masks[Long.numberOfLeadingZeros(codes[i])];
      long nextMask = masks[Long.numberOfLeadingZeros(codes[i + 1])];
      int width = Long.bitCount(mask);
      int widths = width + Long.bitCount(nextMask);
      // Two codes mostly fit in one write.
      if (widths <= Bits.WIDEST) {
        open = put(out, bit, open, (codes[i] & mask) | (codes[i + 1] & nextMask) << width, widths);
      } else {
        open = put(out, bit, open, codes[i] & mask, width);
        open = put(out, bit + width, open, codes[i + 1] & nextMask, widths - width);
      }
      bit += widths;
    }
    long mask = i < to ? masks[Long.numberOfLeadingZeros(codes[i])] : 0;
    put(out, bit, open, codes[to - 1] & mask, 0);
    return bit + Long.bitCount(mask);
  }

  /** Writes after the open byte's bits, and returns those of the byte that is then open. */
  private static long put(byte[] out, int bit, long open, long bits, int width) {
    long word = open | bits << (bit & 7);
    Words.put(out, bit >>> 3, word);
    return word >>> (((bit & 7) + width) & -Byte.SIZE);
  }
}
