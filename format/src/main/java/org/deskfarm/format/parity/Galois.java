package org.deskfarm.format.parity;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/** Arithmetic in GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1. Elements are 0 to 255; + is XOR. */
public final class Galois {
  private static final int POLYNOMIAL = 0x11d;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final int BLOCK_WORDS = 512;

  /** Powers of x, twice over so that a sum of two logarithms needs no reducing. */
  private static final int[] POWERS = new int[510];

  private static final int[] LOGARITHMS = new int[256];

  static {
    int power = 1;
    for (int exponent = 0; exponent < 255; exponent++) {
      POWERS[exponent] = power;
      POWERS[exponent + 255] = power;
      LOGARITHMS[power] = exponent;
      power = power < 128 ? power << 1 : (power << 1) ^ POLYNOMIAL;
    }
  }

  private Galois() {}

  public static int multiply(int a, int b) {
    return a == 0 || b == 0 ? 0 : POWERS[LOGARITHMS[a] + LOGARITHMS[b]];
  }

  public static int inverse(int a) {
    if (a == 0) {
      throw new ArithmeticException("0 has no inverse");
    }
    return POWERS[255 - LOGARITHMS[a]];
  }

  /**
   * Adds {@code coefficient} times each of the first {@code length} bytes of {@code term} to {@code
   * sum}. It takes eight bytes at a time: each bit of a byte selects its own multiple of the
   * coefficient, and 0 or 1 times a byte never carries into the next.
   */
  public static void multiplyAndAdd(int coefficient, byte[] term, byte[] sum, int length) {
    // Copied in blocks: a peer's quick compiler would make a call of each word read from bytes.
    LongBuffer terms = words(term);
    LongBuffer sums = words(sum);
    long[] termBlock = new long[BLOCK_WORDS];
    long[] sumBlock = new long[BLOCK_WORDS];
    int wholeWords = length / Long.BYTES;
    for (int at = 0; at < wholeWords; at += BLOCK_WORDS) {
      int count = Math.min(BLOCK_WORDS, wholeWords - at);
      terms.get(at, termBlock, 0, count);
      sums.get(at, sumBlock, 0, count);
      multiplyAndAdd(coefficient, termBlock, sumBlock, count);
      sums.put(at, sumBlock, 0, count);
    }
    for (int at = wholeWords * Long.BYTES; at < length; at++) {
      sum[at] ^= (byte) multiply(coefficient, term[at] & 0xff);
    }
  }

  private static void multiplyAndAdd(int coefficient, long[] term, long[] sum, int count) {
    if (coefficient == 1) {
      for (int at = 0; at < count; at++) {
        sum[at] ^= term[at];
      }
      return;
    }
    long times1 = coefficient;
    long times2 = multiply(coefficient, 2);
    long times4 = multiply(coefficient, 4);
    long times8 = multiply(coefficient, 8);
    long times16 = multiply(coefficient, 16);
    long times32 = multiply(coefficient, 32);
    long times64 = multiply(coefficient, 64);
    long times128 = multiply(coefficient, 128);
    for (int at = 0; at < count; at++) {
      long word = term[at];
      sum[at] ^=
          ((word & LOW_BITS) * times1)
              ^ (((word >>> 1) & LOW_BITS) * times2)
              ^ (((word >>> 2) & LOW_BITS) * times4)
              ^ (((word >>> 3) & LOW_BITS) * times8)
              ^ (((word >>> 4) & LOW_BITS) * times16)
              ^ (((word >>> 5) & LOW_BITS) * times32)
              ^ (((word >>> 6) & LOW_BITS) * times64)
              ^ (((word >>> 7) & LOW_BITS) * times128);
    }
  }

  private static LongBuffer words(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asLongBuffer();
  }
}
