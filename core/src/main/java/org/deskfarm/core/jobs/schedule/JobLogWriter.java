package org.deskfarm.core.jobs.schedule;

import java.util.function.IntSupplier;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Tally;

/** Logs one job's records. Each takes along what has been counted since the one before. */
final class JobLogWriter {
  /** How long the log may have a wrong number of open attempts. */
  private static final long STALE_MILLIS = 1_000;

  final Tally.Builder tally = Tally.newBuilder();

  private final long job;
  private final JobHistory history;
  private final SchedulerContext context;
  private final Runnable changed;
  private final IntSupplier openAttempts;
  private int openAsLogged;

  /** The earlier leader's attempts that no PC has brought to this one. They count as departed. */
  private int unclaimed;

  private boolean changeDue;
  private boolean closed;
  private long appendedAt;
  private long appliedAsOf;

  /** {@code changed} is called whenever a record has been applied. */
  JobLogWriter(
      LoggedJob job, SchedulerContext context, IntSupplier openAttempts, Runnable changed) {
    this.job = job.id();
    history = job.history;
    this.openAttempts = openAttempts;
    this.context = context;
    this.changed = changed;
    appendedAt = context.now();
    appliedAsOf = appendedAt;
    openAsLogged = job.history.openAttempts();
    context.times.open(job);
    if (job.leaseOf(context.mark) == 0) {
      countUnclaimed(openAsLogged);
    }
  }

  /** A PC has brought an attempt that this leader didn't know. */
  void adopted() {
    if (unclaimed > 0) {
      countUnclaimed(-1);
    }
  }

  /** A job of long tasks has no other record on which the number could ride. */
  void logOpenAttemptsIfStale() {
    if (openAttempts.getAsInt() != openAsLogged && context.now() - appendedAt >= STALE_MILLIS) {
      append(JobRecord.newBuilder(), () -> {});
    }
  }

  private void countUnclaimed(int more) {
    unclaimed += more;
    tally.setDiscardedAttempts(tally.getDiscardedAttempts() + more);
    tally.setDepartedAttempts(tally.getDepartedAttempts() + more);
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
    openAsLogged = openAttempts.getAsInt();
    context.times.addTo(tally, record.setJob(job));
    record.setTally(tally.setOpenAttempts(openAsLogged).build());
    tally.clear();
    long now = context.now();
    appendedAt = now;
    context.records.append(
        record,
        mayWait,
        _ -> {
          appliedAsOf = now;
          applied.run();
          if (mayWait && history.state() == JobState.RUNNING) {
            changedSoon();
          } else {
            changed.run();
          }
        });
  }

  /** Once for all the winners of one entry. */
  private void changedSoon() {
    if (!changeDue) {
      changeDue = true;
      context.loop.execute(
          () -> {
            changeDue = false;
            if (!closed) {
              changed.run();
            }
          });
    }
  }

  /** The job has ended, or this leader is deposed. */
  void close() {
    closed = true;
  }
}
