package org.deskfarm.core.transfer;

import org.deskfarm.format.wire.Contact;

/**
 * One request for all that another home has of a range. It needs neither the lists nor the runs,
 * some of which may have been lost since (journal/second-homes.md).
 */
public final class RangeCopy {
  /** A home that sends more slowly may be the very one whose range had to move. */
  private static final long LEAST_BYTES_PER_MILLI = 5_000;

  private static final long LEAST_AWAITED_BYTES_PER_MILLI = 25_000;

  public final int range;
  public final Contact home;

  private boolean begun;
  private long begunAt;
  private long advancedAt;
  private long bytes;

  RangeCopy(int range, Contact home) {
    this.range = range;
    this.home = home;
  }

  /** Returns false if it had begun already. */
  boolean begin(long now) {
    if (begun) {
      return false;
    }
    begun = true;
    begunAt = now;
    advancedAt = now;
    return true;
  }

  void advanced(long moreBytes, long now) {
    bytes += moreBytes;
    advancedAt = now;
  }

  /** {@code awaited} if a reduce is waiting on this peer. */
  boolean lags(long now, double patienceMillis, boolean awaited) {
    long allowed = bytes / (awaited ? LEAST_AWAITED_BYTES_PER_MILLI : LEAST_BYTES_PER_MILLI);
    return begun && now - Math.min(advancedAt, begunAt + allowed) > patienceMillis;
  }
}
