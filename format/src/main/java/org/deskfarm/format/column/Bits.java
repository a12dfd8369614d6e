package org.deskfarm.format.column;

import org.deskfarm.format.scan.Words;

/**
 * Packs runs of values into bytes, lowest bit first. A run starts at any bit, and each method
 * returns the bit at which the next would. They touch up to eight bytes beyond that.
 */
public final class Bits {
  /** So many bits lie within one word, wherever in a byte they start. */
  public static final int WIDEST = Long.SIZE - Byte.SIZE;

  private Bits() {}

  /** The bits needed to write a value as an unsigned number; none for zero. */
  public static int length(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** The width at which to write values up to this one: up to {@link #WIDEST}, or a whole word. */
  public static int width(long largest) {
    return length(largest) > WIDEST ? Long.SIZE : length(largest);
  }

  /** The first byte that starts at or after a bit. */
  public static int nextByte(int bit) {
    return (bit + 7) >>> 3;
  }

  /** Writes the low {@code width} bits of each value less {@code base}. */
  public static int write(
      long[] values, int from, int to, int width, long base, byte[] bytes, int bit) {
    if (width == 0) {
      return bit;
    }
    if (width == Long.SIZE) {
      return writeWords(values, from, to, base, bytes, nextByte(bit));
    }
    long mask = ~(-1L << width);
    int at = bit >>> 3;
    int filled = bit & 7;
    long open = bytes[at] & ~(-1L << filled);
    int i = from;
    for (; i < to - 1 && 2 * width <= WIDEST; i += 2) {
      open |= (((values[i] - base) & mask) | ((values[i + 1] - base) & mask) << width) << filled;
      Words.put(bytes, at, open);
      filled += 2 * width;
      at += filled >>> 3;
      open >>>= filled & -Byte.SIZE;
      filled &= 7;
    }
    for (; i < to; i++) {
      open |= ((values[i] - base) & mask) << filled;
      Words.put(bytes, at, open);
      filled += width;
      at += filled >>> 3;
      open >>>= filled & -Byte.SIZE;
      filled &= 7;
    }
    return at * Byte.SIZE + filled;
  }

  /** Reads what {@link #write} wrote. */
  public static int read(
      byte[] bytes, int start, int width, long base, long[] values, int from, int to) {
    long mask = width == 0 ? 0 : -1L >>> -width;
    int bit = width == Long.SIZE ? nextByte(start) * Byte.SIZE : start;
    int i = from;
    if (4 * width <= WIDEST) {
      for (; i < to - 3; i += 4) {
        long word = peek(bytes, bit);
        values[i] = base + (word & mask);
        values[i + 1] = base + ((word >>>= width) & mask);
        values[i + 2] = base + ((word >>>= width) & mask);
        values[i + 3] = base + (word >>> width & mask);
        bit += 4 * width;
      }
    } else if (2 * width <= WIDEST) {
      for (; i < to - 1; i += 2) {
        long word = peek(bytes, bit);
        values[i] = base + (word & mask);
        values[i + 1] = base + (word >>> width & mask);
        bit += 2 * width;
      }
    }
    for (; i < to; i++) {
      values[i] = base + (peek(bytes, bit) & mask);
      bit += width;
    }
    return bit;
  }

  /** Writes the bits below each value's highest one, which its length already implies. */
  static int writeTails(long[] values, int from, int to, byte[] bytes, int bit) {
    int at = bit >>> 3;
    int filled = bit & 7;
    long open = bytes[at] & ~(-1L << filled);
    for (int i = from; i < to; i++) {
      int width = length(values[i] >>> 1);
      long tails = values[i] & ~(-1L << width);
      // Two tails mostly fit in one write.
      if (i + 1 < to) {
        long next = values[i + 1];
        int nextWidth = length(next >>> 1);
        if (width + nextWidth <= WIDEST) {
          tails |= (next & ~(-1L << nextWidth)) << width;
          width += nextWidth;
          i++;
        }
      }
      open |= tails << filled;
      Words.put(bytes, at, open);
      filled += width;
      at += filled >>> 3;
      open >>>= filled & -Byte.SIZE;
      filled &= 7;
    }
    return at * Byte.SIZE + filled;
  }

  /**
   * Replaces each length by the value that {@link #writeTails} wrote, plus {@code base}. If the
   * lengths lead beyond the array, so does the result.
   */
  static int readTails(byte[] bytes, int start, long base, long[] lengths, int from, int to) {
    int bit = start;
    try {
      for (int i = from; i < to; i++) {
        long highest = 1L << lengths[i] >>> 1;
        int width = Long.numberOfTrailingZeros(highest) & 63;
        lengths[i] = base + (highest | (peek(bytes, bit) & ~(-1L << width)));
        bit += width;
      }
    } catch (IndexOutOfBoundsException beyond) {
      // Adding the lengths up first would cost every sound run another pass.
      return bytes.length * Byte.SIZE;
    }
    return bit;
  }

  private static int writeWords(long[] values, int from, int to, long base, byte[] bytes, int at) {
    for (int i = from; i < to; i++) {
      Words.put(bytes, at + (i - from) * Long.BYTES, values[i] - base);
    }
    return (at + (to - from) * Long.BYTES) * Byte.SIZE;
  }

  static long peek(byte[] bytes, int bit) {
    return Words.at(bytes, bit >>> 3) >>> (bit & 7);
  }
}
