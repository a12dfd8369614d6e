package org.deskfarm.format.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;

/**
 * A zone's Bloom filter has 256 equal parts, and each key lies in one. So a look-up reads a small
 * piece of many zones' filters. See docs/formats/indexes.md.
 */
public final class BloomFilters {
  public static final int PARTS = 256;

  // About one false match in a thousand.
  private static final int BITS_PER_KEY = 15;
  private static final int PROBES = 10;

  private static final long FNV_PRIME = 0x100000001b3L;
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private BloomFilters() {}

  /** Of a value in the column at this place. */
  public static long hash(int place, byte[] bytes, int start, int length) {
    long hash = mix(place + 1L);
    for (int at = start; at < start + length; at++) {
      hash = (hash ^ Byte.toUnsignedLong(bytes[at])) * FNV_PRIME;
    }
    return mix(mix(hash));
  }

  public static long hash(int place, String key) {
    byte[] bytes = key.getBytes(UTF_8);
    return hash(place, bytes, 0, bytes.length);
  }

  /** The one spelling of a number, or of a date's microseconds. */
  public static String key(BigDecimal value) {
    return value.stripTrailingZeros().toPlainString();
  }

  /** Of hashes that all differ. */
  public static byte[] of(long[] hashes) {
    int partBytes = (int) Math.ceilDiv((long) hashes.length * BITS_PER_KEY, PARTS * Byte.SIZE) + 1;
    byte[] filter = new byte[PARTS * partBytes];
    for (long hash : hashes) {
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bit(hash, probe, partBytes);
        filter[part(hash) * partBytes + (bit >>> 3)] |= (byte) (1 << (bit & 7));
      }
    }
    return filter;
  }

  static int part(long hash) {
    return (int) hash & (PARTS - 1);
  }

  static boolean mayHold(long hash, byte[] bytes, int partStart, int partBytes) {
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bit(hash, probe, partBytes);
      if ((bytes[partStart + (bit >>> 3)] & (1 << (bit & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int bit(long hash, int probe, int partBytes) {
    return (int) Math.unsignedMultiplyHigh(mix(hash + probe) * ODD, (long) partBytes * Byte.SIZE);
  }

  private static long mix(long value) {
    long product = value * ODD;
    return product ^ (product >>> 32);
  }
}
