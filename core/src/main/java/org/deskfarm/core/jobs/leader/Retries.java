package org.deskfarm.core.jobs.leader;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobResumption;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.RetryJob;

/** The leader's side of {@code job retry}: who may, and when a failed job's work is given up. */
final class Retries {
  private static final int MOST_SUSPENDED = 50;

  /** Of a disk. The store starts to give up parity a little below this, and that matters more. */
  private static final double LEAST_FREE = 0.12;

  /** Long enough for the disks to report the room that the last job gave up. */
  private static final long ROOM_REVIEW_MILLIS = 2_000;

  private static final String FOR_ROOM = "its work was given up to make room";

  private final JobTable jobs;
  private final PrincipalRegistry principals;
  private final LateStarts lateStarts;
  private final SchedulerContext context;
  private final Runnable changed;
  private boolean awaitingLog;
  private long roomReviewAt;

  /** {@code changed} is called when a job has given way. */
  Retries(
      JobTable jobs,
      PrincipalRegistry principals,
      LateStarts lateStarts,
      SchedulerContext context,
      Runnable changed) {
    this.changed = changed;
    this.jobs = jobs;
    this.principals = principals;
    this.lateStarts = lateStarts;
    this.context = context;
    roomReviewAt = context.now();
  }

  JobResumption.Builder decide(RetryJob request, Identity caller) {
    JobHistory history = jobs.ownHistory(request.getJob(), caller);
    LoggedJob job = jobs.suspended(history.id());
    if (job == null) {
      throw JobStates.notRetryable(history.status());
    }
    job.checkUnchanged();
    String output = job.spec.getOutput();
    if (!jobs.storage().spelling(output).equals(output)) {
      throw new Refused(
          Reason.INVALID,
          "job %d can't be retried: a name in %s has been made with its accents written another way; submit it again"
              .formatted(history.id(), output));
    }
    LoggedQuery query = jobs.queries().suspended(history.id());
    List<PrincipalSet> readers = query == null ? lateStarts.check(job) : lateStarts.check(query);
    Identity owner = history.submitter();
    if (caller.role() != Identity.Role.ADMIN) {
      principals.checkPriority(owner, job.spec.getPriority());
    }
    return JobResumption.newBuilder()
        .setOutput(jobs.storage().planOutput(output, owner, job.spec.getReplace()))
        .setMemoryBytes(Math.max(0, request.getMemoryBytes()))
        .addAllInputReaders(readers)
        .setLeader(context.mark);
  }

  /** {@code memoryWanted}: a job is short of the memory that suspended jobs take. */
  void review(boolean memoryWanted) {
    if (awaitingLog || jobs.suspended().isEmpty()) {
      return;
    }
    boolean disksFull = false;
    // The first PCs to find a new leader may be the full ones.
    if (context.now() >= roomReviewAt && context.sessionManager.settled()) {
      roomReviewAt = context.now() + ROOM_REVIEW_MILLIS;
      disksFull = disksFull();
    }
    if (memoryWanted || disksFull || jobs.suspended().size() > MOST_SUSPENDED) {
      abandon(leastMissed(), FOR_ROOM);
    } else {
      jobs.suspended().stream()
          .filter(LoggedJob::expired)
          .findFirst()
          .ifPresent(job -> abandon(job, "its work was kept for 16 hours, which have passed"));
    }
  }

  /** Within a decision of the log: gives up one suspended job's work. */
  void giveWay() {
    context.records.appendDecided(
        JobRecord.newBuilder().setJob(leastMissed().id()).setAbandon(FOR_ROOM), _ -> changed.run());
  }

  private boolean disksFull() {
    List<Session> present = List.copyOf(context.sessionManager.present());
    long full =
        present.stream()
            .map(Session::disk)
            .filter(
                disk ->
                    disk.getFreeBytes() < LEAST_FREE * (disk.getFreeBytes() + disk.getUsedBytes()))
            .count();
    return context.store.outOfRoom() || 2 * full > present.size();
  }

  /** The oldest of the user who has most, so that one user's failures don't push out another's. */
  private LoggedJob leastMissed() {
    Map<String, Long> counts =
        jobs.suspended().stream().collect(groupingBy(job -> job.history.user(), counting()));
    return jobs.suspended().stream()
        .min(
            Comparator.<LoggedJob>comparingLong(job -> -counts.getOrDefault(job.history.user(), 0L))
                .thenComparingInt(job -> job.spec.getPriority())
                .thenComparingLong(job -> StageIds.shown(job.id())))
        .orElseThrow();
  }

  private void abandon(LoggedJob job, String why) {
    awaitingLog = true;
    context.records.append(
        JobRecord.newBuilder().setJob(job.id()).setAbandon(why), false, _ -> awaitingLog = false);
  }
}
