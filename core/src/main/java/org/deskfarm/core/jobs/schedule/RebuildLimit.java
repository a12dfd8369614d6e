package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;

/**
 * Admission control, while peers go fast, for the maps that must rebuild their input. A rebuild
 * loads 32 peers, and the longer it takes, the more of them leave. With one in every slot, few
 * finish and all else stands still. Most of those that wait get a holder back
 * (journal/rebuild-limit.md).
 */
final class RebuildLimit {
  /** Where one peer in a hundred goes in a second, there is a rebuild for every five slots. */
  private static final double SLOTS_PER_REBUILD_AND_RATE = 400;

  /** Any fewer would leave the cores idle while the job waits for its last maps. */
  private static final double STORMY_RATE = 0.01;

  private static final int LEAST_REBUILDS = 8;

  /** Maps that are made to rebuild are small, so a few splits tell. */
  private static final int SPLITS_LOOKED_AT = 4;

  private final IntPredicate hasNoHolder;

  /** Every peer is offered every map that waits here, so each is looked up once in a review. */
  private final Map<TaskName, Boolean> known = new HashMap<>();

  private long room = Long.MAX_VALUE;

  RebuildLimit(IntPredicate hasNoHolder) {
    this.hasNoHolder = hasNoHolder;
  }

  void review(Collection<Attempt> attempts, int slots, double departureRate) {
    known.clear();
    if (departureRate == 0) {
      room = Long.MAX_VALUE;
      return;
    }
    room =
        Math.max(
            LEAST_REBUILDS,
            Math.round(
                slots / (1 + SLOTS_PER_REBUILD_AND_RATE * Math.min(departureRate, STORMY_RATE))));
    for (Attempt attempt : attempts) {
      if (attempt.stage == Stage.FETCHING && !attempt.reported) {
        started(attempt.task);
      }
    }
  }

  void started(TaskName task) {
    room -= room < Long.MAX_VALUE && rebuilds(task) ? 1 : 0;
  }

  boolean hasRoom() {
    return room > 0;
  }

  boolean admits(TaskName task) {
    return hasRoom() || !known.computeIfAbsent(task, this::rebuilds);
  }

  boolean rebuilds(TaskName task) {
    return task.getSplitsList().stream().limit(SPLITS_LOOKED_AT).anyMatch(hasNoHolder::test);
  }
}
