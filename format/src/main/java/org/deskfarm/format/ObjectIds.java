package org.deskfarm.format;

import java.util.HexFormat;
import java.util.stream.LongStream;

/**
 * An object's id is the lease that it was written under, then a serial number. Leases are logged,
 * but a log can be put back to an earlier day, so a lease's serials start at a place that is left
 * to chance. Lease 0 doesn't exist, and id 0 means "none".
 */
public final class ObjectIds {
  /** How many objects one task attempt may write; its id is the first of them. */
  public static final long PER_ATTEMPT = 1L << 16;

  private static final int SERIAL_BITS = 36;

  public static final int LAST_LEASE = lease(-1);

  private ObjectIds() {}

  public static long first(int lease) {
    return (long) lease << SERIAL_BITS;
  }

  /** Where a writer starts to number. At least half of the lease lies beyond it. */
  public static long start(int lease, long chance) {
    return first(lease) + (hash(chance) >>> (Long.SIZE - SERIAL_BITS + 1));
  }

  /** Where the parity of these chunks starts. Two logs that agree on it agree on the chunks. */
  public static long startOfParity(int lease, LongStream chunks) {
    return start(lease, chunks.reduce(0, (sum, id) -> hash(sum) + id));
  }

  public static int lease(long id) {
    return (int) (id >>> SERIAL_BITS);
  }

  /** An id for a tag of empty files, which have no object. Such ids have lease 0. */
  public static long objectless(long chance) {
    return start(0, chance) + 1;
  }

  public static boolean isObjectless(long id) {
    return lease(id) == 0;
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
