package org.deskfarm.core.jobs.schedule;

import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.Tally;

/** Logs one job's records. Each takes along what has been counted since the one before. */
final class JobLogWriter {
  final Tally.Builder tally = Tally.newBuilder();

  private final long job;
  private final SchedulerContext context;
  private final Runnable changed;
  private long appendedAt;
  private long appliedAsOf;

  /** {@code changed} is called whenever a record has been applied. */
  JobLogWriter(long job, SchedulerContext context, Runnable changed) {
    this.job = job;
    this.context = context;
    this.changed = changed;
    appendedAt = context.now();
    appliedAsOf = appendedAt;
  }

  long appendedAt() {
    return appendedAt;
  }

  /** Whatever this leader had been told by then is in the catalogue, such as a rescued copy. */
  long appliedAsOf() {
    return appliedAsOf;
  }

  void append(JobRecord.Builder record, Runnable applied) {
    append(record, false, applied);
  }

  void append(JobRecord.Builder record, boolean mayWait, Runnable applied) {
    record.setJob(job).setTally(tally.build());
    tally.clear();
    long now = context.now();
    appendedAt = now;
    context.records.append(
        record,
        mayWait,
        _ -> {
          appliedAsOf = now;
          applied.run();
          changed.run();
        });
  }
}
