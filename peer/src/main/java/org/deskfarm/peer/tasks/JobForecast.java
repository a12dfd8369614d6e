package org.deskfarm.peer.tasks;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Expects a job when much data has just arrived, since data is usually put in order to be read. A
 * trickle is no reason to spend the owner's memory on a worker.
 */
final class JobForecast {
  /** Stored bytes. A job that reads less here is over before compiled code would repay its cost. */
  static final long ENOUGH_BYTES = 50_000_000;

  /** After a pause this long, the count starts again. */
  static final Duration PAUSE = Duration.ofMinutes(1);

  private final LongSupplier nanoClock;
  private final Runnable prepare;
  private long bytes;
  private long lastArrival;

  /** {@code prepare} is called at each arrival for as long as a job is expected. */
  JobForecast(LongSupplier nanoClock, Runnable prepare) {
    this.nanoClock = nanoClock;
    this.prepare = prepare;
  }

  /** Any thread may call this. */
  void arrived(long size) {
    if (count(size) >= ENOUGH_BYTES) {
      prepare.run();
    }
  }

  private synchronized long count(long size) {
    long now = nanoClock.getAsLong();
    bytes = now - lastArrival > PAUSE.toNanos() ? size : bytes + size;
    lastArrival = now;
    return bytes;
  }
}
