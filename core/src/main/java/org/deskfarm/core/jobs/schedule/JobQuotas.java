package org.deskfarm.core.jobs.schedule;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.store.state.Usage;
import org.deskfarm.format.declared.ChangeColumns;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/** Ends the jobs of users who are over their quotas, and so frees what those have written. */
public final class JobQuotas {
  /** Whoever is over a quota can still ask a small question. */
  private static final long SMALL_STAGE_BYTES = 1_000_000;

  private static final long REVIEW_MILLIS = 500;

  private final JobTable jobs;
  private final SchedulerContext context;
  private final Runnable changed;

  /** The jobs whose end is on its way through the log. */
  private final Set<Long> ending = new HashSet<>();

  private long reviewAt = Long.MIN_VALUE;

  /** {@code changed} is called when a job has given way. */
  public JobQuotas(JobTable jobs, SchedulerContext context, Runnable changed) {
    this.jobs = jobs;
    this.context = context;
    this.changed = changed;
    context.store.quotas().mayAbandon(jobs, this::end);
  }

  /** Why the job may not be submitted, or null. */
  public @Nullable String objection(SubmitJob job, String user) {
    return job.getOutput().isEmpty()
            || isPartOfARead(job.getProgram())
            || ChangeColumns.erases(job.getProgram().getQuery().getChange())
        ? null
        : context.store.quotas().objection(user, Usage.NONE);
  }

  /** Why the job may not go on or commit, or null. */
  static @Nullable String objection(LoggedJob job, SchedulerContext context) {
    return isJudged(job) ? context.store.quotas().objectionToJobs(job.history.user()) : null;
  }

  /** Each user's largest running job goes first, since that may be enough. */
  public void review() {
    if (!ending.isEmpty() || context.now() < reviewAt || !context.sessionManager.settled()) {
      return;
    }
    reviewAt = context.now() + REVIEW_MILLIS;
    Comparator<LoggedJob> sooner =
        Comparator.comparing((LoggedJob job) -> jobs.suspended(job.id()) == null)
            .thenComparingLong(job -> job.winners.usage().size());
    Map<String, LoggedJob> first = new TreeMap<>();
    Stream.concat(jobs.suspended().stream(), jobs.running().stream())
        .filter(JobQuotas::isJudged)
        .forEach(job -> first.merge(job.history.user(), job, BinaryOperator.maxBy(sooner)));
    for (LoggedJob job : first.values()) {
      String why = objection(job, context);
      if (why != null) {
        end(job, why);
      }
    }
  }

  private static boolean isJudged(LoggedJob job) {
    OptionalLong replaced = job.erasedTableSize();
    if (replaced.isPresent()) {
      return job.publishes()
          && job.winners.usage().size() > replaced.getAsLong() + SMALL_STAGE_BYTES;
    }
    return !isPartOfARead(job.spec.getProgram())
        && job.winners.usage().size() > (job.publishes() ? 0 : SMALL_STAGE_BYTES);
  }

  /** A survey writes only a table's types, which its client removes at once. */
  private static boolean isPartOfARead(Program program) {
    return program.getSurvey();
  }

  private void end(LoggedJob job, String why) {
    if (ending.add(job.id())) {
      var record = JobRecord.newBuilder().setJob(job.id());
      context.records.append(
          jobs.suspended(job.id()) != null ? record.setAbandon(why) : record.setStop(why),
          false,
          _ -> {
            ending.remove(job.id());
            changed.run();
          });
    }
  }
}
