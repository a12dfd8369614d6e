package org.deskfarm.format.column;

import org.deskfarm.format.scan.Words;

/**
 * Packs runs of values into bytes, lowest bit first. Each run starts on a byte, and each method
 * returns where the next would. They touch up to eight bytes beyond that.
 */
public final class Bits {
  /** So many bits lie within one word, wherever in a byte they start. */
  static final int WIDEST = Long.SIZE - Byte.SIZE;

  private Bits() {}

  /** The bits needed to write a value as an unsigned number; none for zero. */
  public static int length(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Writes values that each fit in {@code width} bits: up to {@link #WIDEST}, or a whole word. */
  static int write(long[] values, int count, int width, byte[] bytes, int start) {
    int at = start;
    long open = 0;
    int filled = 0;
    long carries = width == Long.SIZE ? 0 : -1;
    for (int i = 0; i < count; i++) {
      open |= values[i] << filled;
      Words.put(bytes, at, open);
      filled += width;
      at += filled >>> 3;
      open = (open >>> (filled & -Byte.SIZE)) & carries;
      filled &= 7;
    }
    return end(bytes, at, open, filled);
  }

  /** Reads what {@link #write} wrote, and adds {@code base} to each value. */
  static int read(byte[] bytes, int start, int count, int width, long base, long[] values) {
    long mask = width == 0 ? 0 : -1L >>> -width;
    int bit = start * Byte.SIZE;
    for (int i = 0; i < count; i++) {
      values[i] = base + (peek(bytes, bit) & mask);
      bit += width;
    }
    return Math.ceilDiv(bit, Byte.SIZE);
  }

  /** Writes the bits below each value's highest one, which its length already implies. */
  static int writeTails(long[] values, int count, byte[] bytes, int start) {
    int at = start;
    long open = 0;
    int filled = 0;
    for (int i = 0; i < count; i++) {
      int width = length(values[i] >>> 1);
      open |= (values[i] & ~(-1L << width)) << filled;
      Words.put(bytes, at, open);
      filled += width;
      at += filled >>> 3;
      open >>>= filled & -Byte.SIZE;
      filled &= 7;
    }
    return end(bytes, at, open, filled);
  }

  /**
   * Replaces each length by the value that {@link #writeTails} wrote, plus {@code base}. If the
   * lengths lead beyond the array, so does the result.
   */
  static int readTails(byte[] bytes, int start, int count, long base, long[] lengths) {
    int bit = start * Byte.SIZE;
    try {
      for (int i = 0; i < count; i++) {
        int length = (int) lengths[i];
        long limit = 1L << length;
        lengths[i] = base + (limit >>> 1 | (peek(bytes, bit) & (limit - 1) >>> 1));
        bit += length - (-length >>> 31);
      }
    } catch (IndexOutOfBoundsException beyond) {
      // Adding the lengths up first would cost every sound run another pass.
      return Integer.MAX_VALUE;
    }
    return Math.ceilDiv(bit, Byte.SIZE);
  }

  private static int end(byte[] bytes, int at, long open, int filled) {
    bytes[at] = (byte) open;
    return at + Math.ceilDiv(filled, Byte.SIZE);
  }

  private static long peek(byte[] bytes, int bit) {
    return Words.at(bytes, bit >>> 3) >>> (bit & 7);
  }
}
