package org.deskfarm.core.jobs.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * Spaces out the looks through a peer's splits that find no map for it. While the links hold a job
 * back most peers have a free slot, and one look at each of them passes over the whole backlog.
 */
final class VainLooks {
  /** For each pending split that there is to a slot. */
  private static final int MILLIS_PER_SPLIT = 2;

  /** Up to this many are looked through as often as anyone asks. */
  private static final int FREE_SPLITS = 100_000;

  /** Near a large job's end each look is short, but nearly every peer asks for one. */
  private static final int SLOTS_PER_MILLI = 3;

  private boolean wasLarge;
  private final Map<String, Long> restsUntil = new HashMap<>();

  @Nullable TaskName unlessResting(
      WorkerState worker,
      int pendingSplits,
      int slots,
      long now,
      Supplier<@Nullable TaskName> look) {
    if (now < restsUntil.getOrDefault(worker.name(), Long.MIN_VALUE)) {
      return null;
    }
    TaskName map = look.get();
    wasLarge |= pendingSplits > FREE_SPLITS;
    if (map == null && wasLarge) {
      long forSplits =
          pendingSplits > FREE_SPLITS
              ? (long) MILLIS_PER_SPLIT * pendingSplits / Math.max(1, slots)
              : 0;
      restsUntil.put(worker.name(), now + Math.max(forSplits, slots / SLOTS_PER_MILLI));
    }
    return map;
  }
}
