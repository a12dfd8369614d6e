package org.deskfarm.engine.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.deskfarm.format.wire.WorkerReport;

/**
 * Times how long a task has shown no life. Only what its worker vouches for counts in full: a busy
 * PC may be slow to start a worker, or give it no processor for a while.
 */
final class Silence {
  /** The longest wait for a report. */
  static final long TICK_MILLIS = 250;

  private static final long TICK_NANOS = MILLISECONDS.toNanos(TICK_MILLIS);

  /** A step that took longer means that the worker or the whole PC stood still. */
  private static final long LONGEST_STEP_NANOS = 2 * TICK_NANOS;

  /** What a task has on top of its limit to start, and a worker to report. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(60_000);

  private final long limitNanos;
  private long silentNanos = -GRACE_NANOS;
  private long unreportedNanos;
  private long waitedNanos;

  /** A limit of 0 is none. */
  Silence(long limitMillis) {
    limitNanos = MILLISECONDS.toNanos(limitMillis);
  }

  void waited(long nanos) {
    unreportedNanos += Math.min(nanos, LONGEST_STEP_NANOS);
    waitedNanos += Math.min(nanos, LONGEST_STEP_NANOS);
  }

  /** How long the task has run, silent or not. */
  long waitedMillis() {
    return NANOSECONDS.toMillis(waitedNanos);
  }

  void heard(WorkerReport report) {
    if (report.getAlive()) {
      silentNanos = report.getStarting() ? -GRACE_NANOS : 0;
    } else {
      silentNanos += Math.min(unreportedNanos, LONGEST_STEP_NANOS);
    }
    unreportedNanos = 0;
  }

  boolean isTooLong() {
    return limitNanos > 0
        && Math.max(silentNanos - TICK_NANOS, unreportedNanos - GRACE_NANOS) > limitNanos;
  }
}
