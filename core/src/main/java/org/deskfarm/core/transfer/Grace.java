package org.deskfarm.core.transfer;

import java.util.function.LongSupplier;

/**
 * How long a transfer may be kept waiting before it gives up on its peer and tries another. A long
 * job fills every queue, of disks and of cores, so a wait of seconds is no sign of illness then,
 * and costs that job little. The limit therefore grows with the time for which this PC has had
 * tasks without a break (journal/gray-failures.md).
 */
public final class Grace {
  static final long LEAST_MILLIS = 750;
  static final long MOST_MILLIS = 15_000;

  private final LongSupplier clock;
  private double leniency = 1;
  private int attempts;
  private long busySince;

  /** The clock is in milliseconds. */
  Grace(LongSupplier clock) {
    this.clock = clock;
  }

  public synchronized void attemptBegan() {
    if (attempts++ == 0) {
      busySince = clock.getAsLong();
    }
  }

  public synchronized void attemptEnded() {
    attempts--;
  }

  synchronized void leniency(double times) {
    leniency = times;
  }

  public synchronized long millis() {
    long busy = attempts == 0 ? 0 : clock.getAsLong() - busySince;
    return Math.min((long) (leniency * Math.max(LEAST_MILLIS, busy / 2)), MOST_MILLIS);
  }
}
