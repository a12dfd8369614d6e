package org.deskfarm.format.scan;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Looks at eight bytes at a time, in a long whose lowest byte is the first. */
public final class Words {
  public static final long HIGH_BITS = 0x8080808080808080L;
  public static final long LOW_BITS = ~HIGH_BITS;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  public static long at(byte[] bytes, int index) {
    return (long) LONGS.get(bytes, index);
  }

  public static void put(byte[] bytes, int index, long word) {
    LONGS.set(bytes, index, word);
  }

  /** The first {@code count} bytes of a word, and zeros in place of any others. */
  public static long first(long word, int count) {
    return word & (~(-1L << (Byte.SIZE * count)) | (Long.BYTES - 1 - count) >> 31);
  }

  /** It may look at up to seven bytes past the end. */
  public static boolean areAscii(byte[] bytes, int from, int to) {
    long all = 0;
    for (int word = 0, words = Math.ceilDiv(to - from, Long.BYTES); word < words; word++) {
      all |= at(bytes, from + word * Long.BYTES);
    }
    return (all & HIGH_BITS) == 0;
  }

  /** An ASCII character in all eight bytes. */
  public static long repeat(int character) {
    return character * 0x0101010101010101L;
  }

  /** The high bit of each byte of the word that is a digit. */
  public static long digits(long word) {
    return ~((((word & LOW_BITS) ^ repeat('0')) + repeat(0x7f - 9)) | word) & HIGH_BITS;
  }

  /** The high bit of each byte of the word that equals the repeated character. */
  public static long matches(long word, long repeated) {
    return ~((((word & LOW_BITS) ^ repeated) + LOW_BITS) | word) & HIGH_BITS;
  }
}
