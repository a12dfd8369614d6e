package org.deskfarm.core.jobs;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;

/**
 * Where a job's kept base is, and when to give it up. Every old file has records in every range, so
 * one run that is out of reach means mapping them all. The job waits for about as long as that
 * takes.
 */
final class BaseReach {
  private static final long LOOK_MILLIS = 500;
  private static final long LEAST_GRACE_MILLIS = 3_000;
  private static final double MAPPED_BYTES_PER_SLOT_MILLI = 50_000;

  private final Job job;
  private final SchedulerContext context;
  private long lookedAt = Long.MIN_VALUE / 2;
  private long reachedAt;

  BaseReach(Job job, SchedulerContext context) {
    this.job = job;
    this.context = context;
    reachedAt = context.now();
  }

  /** The peers that can reduce a range without fetching the largest of its kept runs. */
  static List<WorkerState> holders(Job job, SchedulerContext context, int range) {
    return job.kept.base(range).stream()
        .map(MapOutput::getObject)
        .max(Comparator.comparingLong(ObjectRef::getSize))
        .stream()
        .flatMap(run -> context.store.presentHolders(run.getId()).stream())
        .map(context::worker)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean lost() {
    long now = context.now();
    if (!job.kept.hasBase() || now - lookedAt < LOOK_MILLIS) {
      return false;
    }
    lookedAt = now;
    boolean inReach =
        IntStream.range(0, job.winners.reduceTasks())
            .filter(range -> job.winners.open(Tasks.reduce(range)))
            .allMatch(
                range ->
                    job.kept.base(range).stream()
                        .allMatch(run -> context.store.readable(run.getObject().getId())));
    if (inReach || !context.sessionManager.settled()) {
      reachedAt = now;
    }
    double mapping =
        job.history.inputBytes() / MAPPED_BYTES_PER_SLOT_MILLI / Math.max(1, context.slots());
    return now - reachedAt > Math.clamp((long) mapping, LEAST_GRACE_MILLIS, LostOutputs.NAP_MILLIS);
  }
}
