package org.deskfarm.format.parity;

import java.nio.ByteBuffer;

/**
 * An algebraic signature: the XOR of a stream's runs of eight bytes. It is linear over GF(256), and
 * trailing zeros don't change it, so a group's signatures obey the same sums as its blocks do.
 */
public final class Signature {
  private final byte[] block = new byte[4096];
  private final byte[] lanes = new byte[Long.BYTES];
  private int lane;

  /** Takes in the buffer's remaining bytes, and leaves its position alone. */
  public void update(ByteBuffer bytes) {
    for (int at = bytes.position(); at < bytes.limit(); at += block.length) {
      int count = Math.min(block.length, bytes.limit() - at);
      bytes.get(at, block, 0, count);
      for (int i = 0; i < count; i++) {
        lanes[(lane + i) & (Long.BYTES - 1)] ^= block[i];
      }
      lane = (lane + count) % Long.BYTES;
    }
  }

  public long value() {
    return ByteBuffer.wrap(lanes).getLong();
  }

  /** The signature of the sum of these signatures' streams, each times its coefficient. */
  public static long ofSum(int[] coefficients, long[] signatures) {
    var sum = ByteBuffer.allocate(Long.BYTES);
    var term = ByteBuffer.allocate(Long.BYTES);
    for (int i = 0; i < signatures.length; i++) {
      term.putLong(0, signatures[i]);
      Galois.multiplyAndAdd(coefficients[i], term.array(), sum.array(), Long.BYTES);
    }
    return sum.getLong();
  }
}
