package org.deskfarm.core.jobs.schedule;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.JobRecord;
import org.jspecify.annotations.Nullable;

/** Ends the jobs of users who are over their quotas, and so frees what those have written. */
public final class JobQuotas {
  /** Whoever is over a quota can still ask a small question. */
  private static final long SMALL_STAGE_BYTES = 1_000_000;

  private static final long REVIEW_MILLIS = 500;

  private final JobTable jobs;
  private final SchedulerContext context;
  private final Runnable changed;
  private boolean awaitingLog;
  private long reviewAt = Long.MIN_VALUE;

  /** {@code changed} is called when a job has given way. */
  public JobQuotas(JobTable jobs, SchedulerContext context, Runnable changed) {
    this.jobs = jobs;
    this.context = context;
    this.changed = changed;
  }

  /** Why the job may not go on or commit, or null. */
  static @Nullable String objection(LoggedJob job, SchedulerContext context) {
    return job.winners.usage().size() <= (job.publishes() ? 0 : SMALL_STAGE_BYTES)
        ? null
        : context.store.quotas().objectionToJobs(job.history.user());
  }

  /** The largest goes first, since that may be enough. */
  public void review() {
    if (awaitingLog || context.now() < reviewAt || !context.sessionManager.settled()) {
      return;
    }
    reviewAt = context.now() + REVIEW_MILLIS;
    Map<String, LoggedJob> largest = new TreeMap<>();
    Stream.concat(jobs.suspended().stream(), jobs.running().stream())
        .forEach(
            job ->
                largest.merge(
                    job.history.user(),
                    job,
                    BinaryOperator.maxBy(
                        Comparator.comparingLong(each -> each.winners.usage().size()))));
    for (LoggedJob job : largest.values()) {
      String why = objection(job, context);
      if (why != null) {
        var record = JobRecord.newBuilder().setJob(job.id());
        awaitingLog = true;
        context.records.append(
            jobs.suspended(job.id()) != null ? record.setAbandon(why) : record.setStop(why),
            false,
            _ -> {
              awaitingLog = false;
              changed.run();
            });
      }
    }
  }
}
