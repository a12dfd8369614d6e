package org.deskfarm.peer.disk;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Holds background work back while others use the disk. It is for one thread. */
final class Idleness {
  /** So that a disk that is never idle is still worked through in the end. */
  static final int MOST_PERIODS = 10;

  private final LongSupplier uses;
  private final Duration period;
  private long seen;

  /** {@code uses} counts the others' reads and writes. */
  Idleness(LongSupplier uses, Duration period) {
    this.uses = uses;
    this.period = period;
    seen = uses.getAsLong();
  }

  /** If the disk was used since the last call, waits for a whole period in which it isn't. */
  Duration await() throws InterruptedException {
    int periods = 0;
    for (; wasUsed() && periods < MOST_PERIODS; periods++) {
      Thread.sleep(period);
    }
    return period.multipliedBy(periods);
  }

  private boolean wasUsed() {
    long before = seen;
    seen = uses.getAsLong();
    return seen != before;
  }
}
