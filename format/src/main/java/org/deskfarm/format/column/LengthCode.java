package org.deskfarm.format.column;

import java.util.Arrays;
import org.deskfarm.format.scan.Words;

/**
 * A Rice code for the bit lengths of a column's codes. Lengths are ranked by their distance from a
 * usual length, perhaps after zero. A rank's high bits are written in unary, and then its low bits
 * as they are. That comes near the entropy of heavy-tailed amounts, and of gaps between sorted
 * keys, and needs no table for each column, so thousands of columns can be decoded in turn.
 *
 * <p>A code is one int: the usual length, whether zero comes first, and the number of low bits.
 */
final class LengthCode {
  static final int LENGTHS = 64;
  static final int MOST_LOW_BITS = 3;

  /** A longer code's rank might not fit in a word in unary. */
  static final int LONGEST = Bits.WIDEST - 1;

  private static final int ZERO_FIRST = LENGTHS;
  private static final int ORDERS = 2 * LENGTHS;
  private static final int LOW_BITS_SHIFT = 7;
  static final int CODES = (MOST_LOW_BITS + 1) << LOW_BITS_SHIFT;

  // For each order: the rank of each length, and the length of each rank.
  private static final byte[] RANKS = new byte[ORDERS * LENGTHS];
  private static final byte[] BY_RANK = new byte[ORDERS * LENGTHS];

  static {
    for (int order = 0; order < ORDERS; order++) {
      int shortest = order >= ZERO_FIRST ? 1 : 0;
      int rank = shortest;
      for (int distance = 0; distance < 2 * LENGTHS; distance++) {
        int length = order % LENGTHS + (int) Transform.unzigzag(distance);
        if (length >= shortest && length <= LONGEST) {
          RANKS[order * LENGTHS + length] = (byte) rank;
          BY_RANK[order * LENGTHS + rank++] = (byte) length;
        }
      }
    }
  }

  private final int[] counts = new int[LENGTHS];

  /** By a value's leading zeros: what is written for its length, above how many bits that is. */
  private final long[] words = new long[Long.SIZE + 1];

  /** What the last call of {@link #choose} found best. */
  int code;

  /**
   * Chooses a code for some values of up to {@code width} bits, and returns how many bits they take
   * with it, their tails included.
   */
  long choose(long[] values, int count, int width) {
    Arrays.fill(counts, 0);
    for (int i = 0; i < count; i++) {
      counts[Bits.length(values[i]) & (LENGTHS - 1)]++;
    }
    long tailBits = 0;
    int median = 0;
    for (int length = 1, shorter = 0; length <= width; length++) {
      tailBits += (long) counts[length] * (length - 1);
      median = 2 * shorter <= count - counts[0] ? length : median;
      shorter += counts[length];
    }
    long fewest = Long.MAX_VALUE;
    for (int usual = median; usual <= median + 1; usual++) {
      fewest = tryOrder(usual, count, width, fewest);
      if (counts[0] > 0) {
        fewest = tryOrder(usual | ZERO_FIRST, count, width, fewest);
      }
    }
    spellOut(width);
    return fewest + tailBits;
  }

  /** Writes the lengths of some values with the chosen code, and then their tails. */
  int write(long[] values, int from, int to, byte[] out, int start) {
    return Bits.writeTails(values, from, to, out, writeLengths(values, from, to, out, start));
  }

  static int read(int code, byte[] in, int start, long added, long[] values, int from, int to) {
    int bit = readLengths(code, in, start, values, from, to);
    return Bits.readTails(in, bit, added, values, from, to);
  }

  private void spellOut(int width) {
    int lowBits = code >>> LOW_BITS_SHIFT;
    for (int length = 0; length <= width; length++) {
      int rank = RANKS[code % ORDERS * LENGTHS + length];
      int zeros = rank >>> lowBits;
      long word = (long) ((rank & ((1 << lowBits) - 1)) << 1 | 1) << zeros;
      words[Long.SIZE - length] = word << Byte.SIZE | (zeros + 1 + lowBits);
    }
  }

  private int writeLengths(long[] values, int from, int to, byte[] out, int bit) {
    int at = bit >>> 3;
    int filled = bit & 7;
    long open = out[at] & ~(-1L << filled);
    for (int i = from; i < to; ) {
      long word = words[Long.numberOfLeadingZeros(values[i++])];
      long bits = word >>> Byte.SIZE;
      int width = (int) word & 0xff;
      // Four lengths nearly always fit in one write. A shift by a word is a shift by its low bits.
      if (i + 3 <= to) {
        long second = words[Long.numberOfLeadingZeros(values[i])];
        long third = words[Long.numberOfLeadingZeros(values[i + 1])];
        long fourth = words[Long.numberOfLeadingZeros(values[i + 2])];
        int all = (int) (word + second + third + fourth) & 0xff;
        if (all <= Bits.WIDEST) {
          long last = third >>> Byte.SIZE | (fourth >>> Byte.SIZE) << third;
          bits |= (second >>> Byte.SIZE | last << second) << width;
          width = all;
          i += 3;
        }
      }
      open |= bits << filled;
      Words.put(out, at, open);
      filled += width;
      at += filled >>> 3;
      open >>>= filled & -Byte.SIZE;
      filled &= 7;
    }
    return at * Byte.SIZE + filled;
  }

  /** Takes as many lengths from each word as it holds whole. */
  private static int readLengths(int code, byte[] in, int start, long[] lengths, int from, int to) {
    int lowBits = code >>> LOW_BITS_SHIFT;
    int lowMask = (1 << lowBits) - 1;
    int order = (code & (ORDERS - 1)) * LENGTHS;
    int fixedBits = 1 + lowBits;
    int wordEnd = start;
    int left = 0;
    long word = 0;
    for (int i = from; i < to; i++) {
      int zeros = Long.numberOfTrailingZeros(word);
      if (zeros + fixedBits > left) {
        int bit = wordEnd - left;
        word = Bits.peek(in, bit);
        wordEnd = bit + Bits.WIDEST;
        left = Bits.WIDEST;
        zeros = Long.numberOfTrailingZeros(word);
      }
      int rank = zeros << lowBits | ((int) (word >>> zeros) >>> 1 & lowMask);
      lengths[i] = BY_RANK[(order + rank) & (BY_RANK.length - 1)];
      word >>>= zeros + fixedBits;
      left -= zeros + fixedBits;
    }
    return wordEnd - left;
  }

  private long tryOrder(int order, int count, int width, long fewestSoFar) {
    long fewest = fewestSoFar;
    for (int lowBits = 0; lowBits <= MOST_LOW_BITS; lowBits++) {
      long bits = count * (lowBits + 1L) + unaryZeros(order * LENGTHS, width, lowBits);
      if (bits < fewest) {
        fewest = bits;
        code = order | lowBits << LOW_BITS_SHIFT;
      }
    }
    return fewest;
  }

  private int unaryZeros(int order, int width, int lowBits) {
    int zeros = 0;
    for (int length = 0; length <= width; length++) {
      zeros += counts[length] * (RANKS[order + length] >>> lowBits);
    }
    return zeros;
  }
}
