package org.deskfarm.core.jobs;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.Setback;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.Tally;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Victory;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * One job under one leader: its attempts, from their start until the log has their result. Nothing
 * here is needed for a right answer, which {@link Job} guards alone.
 */
final class Run {
  private static final long TALLY_MILLIS = 5_000;

  final Job job;
  final Planner planner;
  final Losses losses;
  final Feed feed;

  private final Office office;
  private final Runnable changed;
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private final Set<Attempt> pastComputing = new HashSet<>();
  private final Set<Long> rerun = new LinkedHashSet<>();
  private final Tally.Builder tally = Tally.newBuilder();
  private long nextAttempt;
  private boolean awaitingLog;
  private long servedAt = Long.MIN_VALUE;
  private long tickedAt;
  private long loggedAt;

  /** Whatever this leader had been told by then is in the catalogue, such as a rescued copy. */
  private long appliedAsOf;

  private String taskStatus = "";

  /** {@code changed} is called whenever one of the job's records has been applied. */
  Run(Job job, Office office, Runnable changed) {
    this.job = job;
    this.office = office;
    this.changed = changed;
    planner = new Planner(job, office);
    losses = new Losses(job, office.store);
    feed = new Feed(job, office);
    tickedAt = office.now();
    loggedAt = tickedAt;
    appliedAsOf = tickedAt;
    nextAttempt = ObjectIds.first(job.leaseOf(office.mark));
  }

  Collection<Attempt> attempts() {
    return attempts.values();
  }

  /** The attempts that have a slot or will need one. */
  int demand() {
    return attempts.size() - pastComputing.size();
  }

  /** When the job was last given a slot. */
  long servedAt() {
    return servedAt;
  }

  String taskStatus() {
    return taskStatus;
  }

  /** Whether this leader has a lease with room to number another attempt. */
  boolean leased() {
    int lease = job.leaseOf(office.mark);
    return lease != 0 && ObjectIds.lease(nextAttempt) == lease;
  }

  void start(TaskName task, Hand hand) {
    servedAt = office.now();
    Winner old = job.winners.of(task);
    Attempt attempt = enter(nextAttempt, task, hand, old == null ? 0 : old.getAttempt());
    nextAttempt += ObjectIds.PER_ATTEMPT;
    if (planner.contested(task)) {
      tally.setBackupAttempts(tally.getBackupAttempts() + 1);
    }
    if (old != null && rerun.add(old.getAttempt())) {
      if (task.hasRange()) {
        tally.setFinishedReducesRerun(tally.getFinishedReducesRerun() + 1);
      } else {
        tally.setFinishedMapsRerun(tally.getFinishedMapsRerun() + 1);
      }
      append(JobRecord.newBuilder(), () -> {});
    }
    var start =
        StartAttempt.newBuilder()
            .setTask(job.task(attempt.id, task))
            .setName(task)
            .setPriority(job.spec.getPriority());
    String homeFloor = planner.homeFloor();
    if (homeFloor != null) {
      start.setHomeFloor(homeFloor);
      List<Chunk> chunks =
          task.getSplitsList().stream()
              .flatMap(s -> job.splits.chunks(s).stream())
              .distinct()
              .toList();
      start.setRecipes(office.store.recipesOn(Tasks.objects(chunks), hand.session.floor()));
    }
    hand.order(JobOrder.newBuilder().setStart(start));
  }

  void gathered(Hand hand, Gather gather) {
    planner.homes.adopt(hand, gather.getRangesList());
  }

  void progress(Hand hand, AttemptProgress progress, boolean joining) {
    Attempt attempt = find(progress.getAttempt(), progress.getTask(), hand, joining);
    if (attempt != null) {
      attempt.update(progress, office.now());
      if (attempt.stage == Stage.STORING) {
        pastComputing.add(attempt);
      }
      taskStatus = progress.getStatus().isEmpty() ? taskStatus : progress.getStatus();
    }
  }

  void done(Hand hand, AttemptDone done, boolean joining) {
    Attempt attempt = find(done.getAttempt(), done.getTask(), hand, joining);
    if (attempt == null) {
      return;
    }
    if (done.getResult().hasOutput()) {
      propose(attempt, done);
    } else if (done.getResult().hasFailure()) {
      attempt.setback = Span.Outcome.FAILED;
      planner.failed(attempt, done.getResult().getFailure().getBlame());
      waste(attempt);
      remove(attempt);
      var setback =
          Setback.newBuilder()
              .setTask(attempt.task)
              .setPeer(hand.name())
              .setAlone(office.hasOneHand())
              .setResult(done.getResult());
      append(JobRecord.newBuilder().setFailed(setback), () -> {});
    } else {
      planner.gaveUp(attempt);
      discard(attempt);
    }
  }

  /** A departure is nobody's failure: the tasks simply go back to the backlog. */
  void left(Hand hand) {
    if (planner.homes.evict(hand) && feed.crowded()) {
      losses.allNeeded(office.now());
    }
    for (Attempt attempt : List.copyOf(hand.attempts)) {
      if (attempt.job == job.id() && !attempt.reported) {
        tally.setDepartedAttempts(tally.getDepartedAttempts() + 1);
        attempt.setback = Span.Outcome.DEPARTED;
        discard(attempt);
      }
    }
  }

  void tick() {
    long now = office.now();
    if (job.winners.complete()) {
      job.winners.parts().stream().filter(p -> !job.safe(p)).forEach(p -> losses.needed(p, now));
    }
    if (feed.crowded() ? !office.roster.settled() : now - tickedAt >= Losses.LEAST_GRACE_MILLIS) {
      losses.restart(now);
    }
    losses.review(now);
    List<TaskName> due = losses.due(now, appliedAsOf);
    boolean lossAwaitsLog = losses.due(now, now).size() > due.size();
    // Holders may still be on their way to a leader that is new.
    List<TaskName> lost = office.roster.settled() ? due : List.of();
    planner.review(attempts.values(), lost, losses.anyNeeded(now));
    if (attempts.isEmpty() && !planner.stranded().isEmpty()) {
      tally.setStalledMillis(tally.getStalledMillis() + now - tickedAt);
    }
    tickedAt = now;
    if (awaitingLog) {
      return;
    }
    if (!leased()) {
      awaitingLog = true;
      append(
          JobRecord.newBuilder().setOpenLease(office.mark),
          () -> {
            awaitingLog = false;
            nextAttempt = ObjectIds.first(job.leaseOf(office.mark));
          });
    } else if (job.ready()
        || lossAwaitsLog
        || (now - loggedAt > TALLY_MILLIS && tally.getStalledMillis() > 0)) {
      awaitingLog = true;
      append(JobRecord.newBuilder(), () -> awaitingLog = false);
    }
  }

  /** The job is over. */
  void close() {
    List.copyOf(attempts.values()).forEach(this::remove);
    office.everyHand().forEach(hand -> hand.order(JobOrder.newBuilder().setForget(job.id())));
  }

  /** The attempt that a report speaks of. A joining peer's attempts are adopted if still of use. */
  private @Nullable Attempt find(long id, TaskName task, Hand hand, boolean joining) {
    Attempt attempt = attempts.get(id);
    if (attempt != null) {
      // One that has reported may be heard of again, in its host's next session.
      attempt.hand = hand;
      return attempt.reported ? null : attempt;
    }
    if (joining && job.winners.open(task)) {
      return enter(id, task, hand, 0);
    }
    hand.retire(id);
    return null;
  }

  private Attempt enter(long id, TaskName task, Hand hand, long replaces) {
    var attempt = new Attempt(id, job.id(), task, hand, replaces, office.now());
    attempts.put(id, attempt);
    hand.attempts.add(attempt);
    planner.started(attempt);
    return attempt;
  }

  /** The host keeps the result until it is retired, in case this leader falls before the commit. */
  private void propose(Attempt attempt, AttemptDone done) {
    attempt.reported = true;
    pastComputing.add(attempt);
    attempt.hand.attempts.remove(attempt);
    planner.succeeded(attempt, done);
    if (planner.contested(attempt.task)) {
      attempts.values().stream()
          .filter(rival -> !rival.reported && rival.overlaps(attempt.task))
          .toList()
          .forEach(this::discard);
    }
    var victory =
        Victory.newBuilder()
            .setAttempt(done)
            .setPeer(attempt.hand.name())
            .setReplaces(attempt.replaces);
    append(JobRecord.newBuilder().setWon(victory), () -> remove(attempt));
  }

  private void discard(Attempt attempt) {
    tally.setDiscardedAttempts(tally.getDiscardedAttempts() + 1);
    waste(attempt);
    remove(attempt);
  }

  private void waste(Attempt attempt) {
    tally.setWastedTaskMillis(tally.getWastedTaskMillis() + office.now() - attempt.startedAt);
  }

  private void remove(Attempt attempt) {
    if (attempts.remove(attempt.id) == null) {
      return;
    }
    attempt.hand.attempts.remove(attempt);
    pastComputing.remove(attempt);
    planner.ended(attempt);
    office.chronicle.ended(attempt);
    attempt.hand.retire(attempt.id);
  }

  private void append(JobRecord.Builder record, Runnable applied) {
    record.setJob(job.id()).setTally(tally.build());
    tally.clear();
    long appendedAt = office.now();
    loggedAt = appendedAt;
    office.append(
        record,
        _ -> {
          appliedAsOf = appendedAt;
          applied.run();
          changed.run();
        });
  }
}
