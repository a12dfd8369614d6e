package org.deskfarm.transfer;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Runs checks on transfers ten times a second, on one thread, and is idle while there are none.
 * They count ticks and not time, so a process that was itself asleep blames nobody.
 */
final class Ticks {
  static final long MILLIS = 100;

  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("transfer-ticks").daemon().factory());

  private final Queue<BooleanSupplier> checks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private long count;

  /** Runs the check, which must not block, at each tick until it returns false. */
  void repeat(BooleanSupplier check) {
    checks.add(check);
    schedule();
  }

  /** For the checks themselves. */
  long count() {
    return count;
  }

  private void schedule() {
    if (!checks.isEmpty() && scheduled.compareAndSet(false, true)) {
      var _ = TIMER.schedule(this::tick, MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void tick() {
    count++;
    try {
      for (var each = checks.iterator(); each.hasNext(); ) {
        if (!each.next().getAsBoolean()) {
          each.remove();
        }
      }
    } finally {
      scheduled.set(false);
      schedule();
    }
  }
}
