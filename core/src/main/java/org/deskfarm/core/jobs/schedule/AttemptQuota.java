package org.deskfarm.core.jobs.schedule;

import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.format.wire.Stage;

/** How many of one job's attempts a peer may have at once. */
final class AttemptQuota {
  /** Bounds the attempts that wait for input or for their copies on one peer. */
  private static final int ATTEMPTS_PER_SLOT = 3;

  private static final int SHORT_ATTEMPTS_PER_SLOT = 5;
  private static final int LARGE_MAPS_PER_SLOT = 2;

  /** One that has been ordered can't move to a peer that turns out to have time for it. */
  private static final int LONG_REDUCES_PER_SLOT = 2;

  /** Very short maps go on through a pause this long in their holders' syncs. */
  private static final long BRIDGED_MILLIS = 1_200;

  private static final long LEAST_MAP_MILLIS = 100;

  /** A peer that is fetching this much takes no other task that it must fetch. */
  private static final long BUSY_PORT_BYTES = 100_000_000;

  private final long job;
  private final Speculator speculator;
  private final ToLongFunction<Attempt> inputBytes;

  AttemptQuota(long job, Speculator speculator, ToLongFunction<Attempt> inputBytes) {
    this.job = job;
    this.speculator = speculator;
    this.inputBytes = inputBytes;
  }

  /** How many maps such as this one a slot may have under way. */
  int window(Attempt map) {
    return map.isLargeMap() ? LARGE_MAPS_PER_SLOT : mapsPerSlot();
  }

  boolean isFilled(WorkerState worker, boolean reducing) {
    int room = (reducing ? SHORT_ATTEMPTS_PER_SLOT : mapsPerSlot()) * worker.slots();
    return (worker.attempts.size() >= room && counted(worker, reducing).count() >= room)
        || (!reducing && isBehindWithStoring(worker));
  }

  /** Whether each slot has a long reduce to run, and another that fetches meanwhile. */
  boolean hasEnoughLongReduces(WorkerState worker) {
    int reduces = 0;
    for (Attempt each : worker.attempts) {
      reduces += each.job == job && each.task.hasRange() && each.stage != Stage.STORING ? 1 : 0;
    }
    return reduces >= LONG_REDUCES_PER_SLOT * worker.slots();
  }

  /** Behind a full uplink it would go on taking splits that their other holders could store. */
  boolean isBehindWithStoring(WorkerState worker) {
    int storing = 0;
    for (Attempt each : worker.attempts) {
      storing += each.job == job && each.stage == Stage.STORING && each.isLargeMap() ? 1 : 0;
    }
    return storing >= worker.slots();
  }

  boolean portIsBusy(WorkerState worker, boolean reducing) {
    return counted(worker, reducing)
            .filter(each -> each.stage == Stage.FETCHING)
            .mapToLong(each -> inputBytes.applyAsLong(each) - each.localBytes)
            .sum()
        > BUSY_PORT_BYTES;
  }

  private int mapsPerSlot() {
    long bridging = BRIDGED_MILLIS / Math.max(LEAST_MAP_MILLIS, speculator.maps.meanMillis());
    return speculator.mapsAreShort()
        ? (int) Math.max(SHORT_ATTEMPTS_PER_SLOT, bridging)
        : ATTEMPTS_PER_SLOT;
  }

  /** A reduce never keeps a map out. */
  private Stream<Attempt> counted(WorkerState worker, boolean reducing) {
    return worker.attempts.stream()
        .filter(each -> each.job == job && (reducing || !each.task.hasRange()));
  }
}
