package org.deskfarm.format.text;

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

  /** An ASCII character in all eight bytes. */
  public static long repeat(int character) {
    return character * 0x0101010101010101L;
  }

  /** The high bit of each byte of the word that equals the repeated character. */
  static long matches(long word, long repeated) {
    return ~((((word & LOW_BITS) ^ repeated) + LOW_BITS) | word) & HIGH_BITS;
  }
}
