package org.deskfarm.core.jobs.schedule;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.JobWeight;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.JobRecord;

/**
 * What begun jobs take of the seats' memory, and what gives way when there is too little: a job
 * whose results have outgrown it, and the histories of jobs that have left no output.
 */
public final class JobMemory {
  /** The seats' reserve covers a job that takes this much more than was expected. */
  private static final long SLACK_BYTES = 8_000_000;

  /** Ended jobs may have this part of the memory that is free without them. */
  private static final int HISTORIES_PART = 4;

  /** Its submitter may still be asking how it ended. */
  private static final long JUST_ENDED_MILLIS = 60_000;

  /** Finding the stored outputs means walking the whole tree. */
  private static final long HISTORY_REVIEW_MILLIS = 20_000;

  private final JobTable jobs;
  private final SchedulerContext context;
  private final Runnable changed;
  private final Map<Long, Long> expected = new HashMap<>();
  private boolean awaitingLog;
  private long historyReviewAt;

  /** {@code changed} is called whenever a record that this logged has been applied. */
  JobMemory(JobTable jobs, SchedulerContext context, Runnable changed) {
    this.jobs = jobs;
    this.context = context;
    this.changed = changed;
    historyReviewAt = context.now();
  }

  /** What a job takes once it has begun. */
  long of(LoggedJob job) {
    return Math.max(expected(job), JobWeight.done(job));
  }

  /** Returns whether memory is wanted that suspended jobs have. */
  public boolean review() {
    expected.keySet().removeIf(id -> jobs.running(id) == null && jobs.suspended(id) == null);
    if (awaitingLog) {
      return false;
    }
    if (context.now() >= historyReviewAt) {
      historyReviewAt = context.now() + HISTORY_REVIEW_MILLIS;
      forgetHistories();
    }
    Optional<LoggedJob> outgrown = outgrown();
    if (outgrown.isPresent() && jobs.suspended().isEmpty()) {
      append(
          JobRecord.newBuilder()
              .setJob(outgrown.get().id())
              .setStop(
                  "what its tasks report has outgrown the coordinator's memory. Give it fewer maps,"
                      + " counters, kept files or partitions, or have DESKFARM_PEER_MEMORY raised"
                      + " on the PCs that may hold a seat"));
    }
    return outgrown.isPresent();
  }

  private Optional<LoggedJob> outgrown() {
    return jobs.running().stream()
        .filter(job -> excess(job) > SLACK_BYTES)
        .max(Comparator.comparingLong(this::excess))
        .filter(
            _ ->
                Stream.concat(jobs.running().stream(), jobs.suspended().stream())
                        .mapToLong(JobWeight::done)
                        .sum()
                    > context.store.memoryForJobs());
  }

  private long excess(LoggedJob job) {
    return JobWeight.done(job) - expected(job);
  }

  private long expected(LoggedJob job) {
    return expected.computeIfAbsent(
        job.id(), _ -> JobWeight.work(job.spec, job.splits, context.slots()));
  }

  private void forgetHistories() {
    long bytes = jobs.histories().footprint();
    long allowed = Math.max(SLACK_BYTES, context.store.memoryForJobs() / (HISTORIES_PART - 1));
    if (bytes <= allowed) {
      return;
    }
    LongSet stored = jobs.storage().storedOutputs();
    Set<Long> awaited =
        jobs.waiting().stream()
            .flatMap(job -> jobs.histories().chainOf(job.spec().getAfterList()).stream())
            .map(JobHistory::id)
            .collect(Collectors.toSet());
    long now = context.loop.wallClock();
    List<JobHistory> needless =
        jobs.histories()
            .all()
            .filter(job -> !jobs.inUse(job.id()) && now - job.endedAt() > JUST_ENDED_MILLIS)
            .filter(job -> !stored.contains(job.id()) && !awaited.contains(job.id()))
            .sorted(Comparator.comparingLong(JobHistory::footprint).reversed())
            .toList();
    var record = JobRecord.newBuilder();
    for (int next = 0; next < needless.size() && bytes > allowed; next++) {
      bytes -= needless.get(next).footprint();
      record.addForget(needless.get(next).id());
    }
    if (record.getForgetCount() > 0) {
      append(record);
    }
  }

  private void append(JobRecord.Builder record) {
    awaitingLog = true;
    context.records.append(
        record,
        false,
        _ -> {
          awaitingLog = false;
          changed.run();
        });
  }
}
