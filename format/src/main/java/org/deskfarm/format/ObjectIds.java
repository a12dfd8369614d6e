package org.deskfarm.format;

import java.util.HexFormat;

/**
 * An object's id is the lease that it was written under, then a serial number. Leases are logged
 * and never reused, so ids aren't either. Lease 0 doesn't exist, and id 0 means "none".
 */
public final class ObjectIds {
  /** How many objects one task attempt may write; its id is the first of them. */
  public static final long PER_ATTEMPT = 1L << 16;

  private static final int SERIAL_BITS = 36;

  private ObjectIds() {}

  public static long first(int lease) {
    return (long) lease << SERIAL_BITS;
  }

  public static int lease(long id) {
    return (int) (id >>> SERIAL_BITS);
  }

  /** The id as a file name. */
  public static String name(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Spreads an id over 64 bits, so that sums of hashes can stand for sets of ids. */
  public static long hash(long id) {
    long mixed = (id ^ (id >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
