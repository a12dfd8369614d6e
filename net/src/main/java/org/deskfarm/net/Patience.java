package org.deskfarm.net;

import java.time.Duration;
import java.util.function.LongSupplier;

/** How much silence one process's streams bear. */
final class Patience {
  /** Two missed pings. */
  private static final long LEAST_MILLIS = 1_250;

  private static final long MILLIS_PER_FALSE_ALARM = 250;
  private static final long MOST_ADDED_MILLIS = 6_750;
  private static final double HALF_LIFE_NANOS = 10e9;

  private final LongSupplier nanoClock;
  private volatile Duration usual = BulkStream.PATIENCE;
  private double addedMillis;
  private long addedAt;

  Patience(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    addedAt = nanoClock.getAsLong();
  }

  /** This much ends a connection. */
  Duration usual() {
    return usual;
  }

  void stretch(double times) {
    usual = Duration.ofMillis((long) (BulkStream.PATIENCE.toMillis() * times));
  }

  /** A peer that was given up on has spoken after all. */
  synchronized void falseAlarm() {
    addedMillis = Math.min(added() + MILLIS_PER_FALSE_ALARM, MOST_ADDED_MILLIS);
    addedAt = nanoClock.getAsLong();
  }

  synchronized Duration learned() {
    return Duration.ofMillis(LEAST_MILLIS + Math.round(added()));
  }

  private double added() {
    return addedMillis * Math.pow(0.5, (nanoClock.getAsLong() - addedAt) / HALF_LIFE_NANOS);
  }
}
