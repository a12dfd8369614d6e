package org.deskfarm.core.jobs.shuffle;

import java.util.stream.IntStream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;

/**
 * When to give up a job's kept base. Every old file has records in every range, so one run that is
 * out of reach means mapping them all. The job waits for about as long as that takes.
 */
public final class BaseReach {
  private static final long LOOK_MILLIS = 500;
  private static final long LEAST_GRACE_MILLIS = 3_000;
  private static final double MAPPED_BYTES_PER_SLOT_MILLI = 50_000;

  private final LoggedJob job;
  private final SchedulerContext context;
  private long lookedAt = Long.MIN_VALUE / 2;
  private long reachedAt;

  public BaseReach(LoggedJob job, SchedulerContext context) {
    this.job = job;
    this.context = context;
    reachedAt = context.now();
  }

  public boolean lost() {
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
    return now - reachedAt > Math.clamp((long) mapping, LEAST_GRACE_MILLIS, Timing.NAP_MILLIS);
  }
}
