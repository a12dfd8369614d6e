package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.jspecify.annotations.Nullable;

/** Chooses which of one job's tasks a peer should run next. */
final class Planner {
  /** What the scheduler is looking for; it tries them in this order. */
  enum Search {
    /** For a free slot: work that is urgent, or whose input is on the peer. */
    LOCAL,
    /** For a slot that found none: anything that would bring the end nearer. */
    ANYWHERE,
    /** For a busy peer: a short map to queue, so that its slots don't wait for the leader. */
    AHEAD
  }

  /** Bounds the attempts that wait for input or for their copies on one peer. */
  private static final int ATTEMPTS_PER_SLOT = 5;

  /** For tasks this slow, moving their input costs little beside waiting for a slot near it. */
  private static final long SLOW_TASK_MILLIS = 3_000;

  private static final long SMALL_INPUT_BYTES = 16_000_000;

  final Backlog backlog;
  final Homes homes;

  private final Job job;
  private final Office office;
  private final HomeFloor floor;
  private final Ferry ferry;
  private final Suspects suspects = new Suspects();
  private final Veterans veterans = new Veterans();
  private final Stopwatch stopwatch;
  private final Set<TaskName> retries = new LinkedHashSet<>();
  private final List<TaskName> reruns = new ArrayList<>();
  private final List<Attempt> stragglers = new ArrayList<>();
  private final boolean smallInput;
  private long progressedAt;

  Planner(Job job, Office office) {
    this.job = job;
    this.office = office;
    backlog = new Backlog(job, office.store);
    stopwatch = new Stopwatch(job, backlog);
    homes = new Homes(job);
    floor = new HomeFloor(job, office, backlog, homes);
    ferry = new Ferry(floor, stopwatch.maps);
    backlog.keepTo(floor.floor());
    smallInput = job.story.status().getInputBytes() < SMALL_INPUT_BYTES;
    progressedAt = office.now();
  }

  /** False if {@link #next} is sure to find nothing, for any peer. */
  boolean hasWork() {
    return !backlog.isEmpty()
        || !retries.isEmpty()
        || !reruns.isEmpty()
        || !stragglers.isEmpty()
        || (job.winners.mapsComplete() && !job.winners.complete());
  }

  @Nullable TaskName next(Hand hand, Search search) {
    long now = office.now();
    boolean abroad = !floor.includes(hand) && !stuck();
    if (abroad && (search != Search.LOCAL || !ferry.hasRoom())) {
      return null;
    }
    if (search == Search.LOCAL) {
      TaskName urgent = urgent(hand, now);
      if (urgent != null) {
        return urgent;
      }
    }
    if (hand.attemptsOf(job.id()) >= (long) ATTEMPTS_PER_SLOT * hand.slots()
        || !trusted(hand, now)) {
      return null;
    }
    if (abroad) {
      // A map's output is usually smaller than its input.
      return backlog.lackedAtHome(hand.session, office.slots());
    }
    TaskName task = job.winners.mapsComplete() ? reduce(hand, search) : map(hand, search, now);
    return task == null && search == Search.ANYWHERE ? backup(hand) : task;
  }

  /** Null while the job uses every floor. */
  @Nullable String homeFloor() {
    return floor.floor();
  }

  void started(Attempt attempt) {
    claim(attempt.task);
    ferry.started(attempt);
  }

  private void claim(TaskName task) {
    backlog.claim(task);
    if (task.hasRange()) {
      homes.claim(task.getRange());
    }
    reruns.remove(task);
    if (retries.remove(task)) {
      release(task);
    }
  }

  private void release(TaskName task) {
    backlog.release(task);
    if (task.hasRange()) {
      homes.release(task.getRange());
    }
  }

  boolean contested(TaskName task) {
    return task.hasRange() ? homes.contested(task.getRange()) : backlog.contested(task);
  }

  void ended(Attempt attempt) {
    release(attempt.task);
    stragglers.remove(attempt);
    ferry.ended(attempt);
  }

  void succeeded(Attempt attempt, AttemptDone done) {
    long runMillis = done.getTimes().getRunMillis();
    TaskOutput output = done.getResult().getOutput();
    if (output.hasMap() && backlog.warm(attempt.hand.session)) {
      floor.warmMapFinished(output.getMap().getObject().getSize(), runMillis);
    }
    suspects.succeeded(attempt.hand.name());
    backlog.warmedUp(attempt.hand.session);
    veterans.finished(attempt.hand, attempt.task);
    stopwatch.finished(attempt.task, done.getTimes());
    progressedAt = office.now();
  }

  /** The task is held together and retried first, elsewhere, so that a broken job fails fast. */
  void failed(Attempt attempt, Blame blame) {
    suspects.failed(Tasks.key(attempt.task), attempt.hand.name(), blame, office.now());
    retry(attempt);
  }

  /** If the input is there for others, this peer can't get it, and would only fail again. */
  void gaveUp(Attempt attempt) {
    if (runnable(attempt.task)) {
      suspects.gaveUp(Tasks.key(attempt.task), attempt.hand.name());
      retry(attempt);
    }
  }

  private void retry(Attempt attempt) {
    // If a rival is at work, a retry could start after that one has won.
    if (attempt.replaces == 0 && !contested(attempt.task)) {
      claim(attempt.task);
      retries.add(attempt.task);
    }
  }

  /** Looks again at where the input is, which outputs must be made again, and who is late. */
  void review(Collection<Attempt> attempts, List<TaskName> lost, boolean awaitingOutputs) {
    long now = office.now();
    homes.review();
    floor.review(homes);
    backlog.keepTo(floor.floor());
    backlog.survey();
    boolean begun = job.winners.splitsWon() > 0 || job.winners.mapsComplete();
    if (begun && !job.shuffle.sampling() && !floor.onTrial()) {
      Set<Hand> fit = new LinkedHashSet<>(office.hands());
      fit.removeIf(hand -> !trusted(hand, now) || !floor.includes(hand));
      homes.settle(fit);
    }
    for (TaskName retry : List.copyOf(retries)) {
      if (!job.winners.open(retry) && retries.remove(retry)) {
        release(retry);
      }
    }
    reruns.clear();
    reruns.addAll(lost);
    stragglers.clear();
    stopwatch.review(
        attempts.size(),
        attempts.stream().filter(each -> contested(each.task)).count() / 2,
        office.roster.crowded(),
        office.hands().size());
    boolean onOnePeer =
        attempts.stream().map(attempt -> attempt.hand).distinct().limit(2).count() == 1;
    for (Attempt attempt : attempts) {
      reruns.remove(attempt.task);
      boolean excused =
          awaitingOutputs && attempt.task.hasRange() && attempt.stage == Stage.FETCHING;
      boolean wanted = attempt.replaces == 0 || lost.contains(attempt.task);
      if (wanted
          && !attempt.reported
          && !contested(attempt.task)
          && stopwatch.late(attempt, onOnePeer, excused, now)) {
        stragglers.add(attempt);
      }
    }
    if (office.roster.crowded()) {
      veterans.offer(
          Stream.concat(reruns.stream(), stragglers.stream().map(late -> late.task)).toList(), now);
    }
  }

  /** The splits that the job needs and can't read. */
  List<Integer> stranded() {
    List<Integer> stranded = new ArrayList<>(backlog.stranded());
    for (Collection<TaskName> tasks : List.of(retries, reruns)) {
      for (TaskName task : tasks) {
        task.getSplitsList().stream().filter(s -> !backlog.readable(s)).forEach(stranded::add);
      }
    }
    return stranded;
  }

  private @Nullable TaskName urgent(Hand hand, long now) {
    return Stream.concat(reruns.stream(), retries.stream().filter(this::needsAttempt))
        .filter(task -> veterans.mayHave(hand, task, now))
        .filter(task -> runnable(task) && leastDoubted(hand, task, now))
        .findFirst()
        .orElse(null);
  }

  /** Lists that were drawn up at the last review may name tasks that have been won since. */
  private boolean needsAttempt(TaskName task) {
    return job.winners.open(task) && !contested(task);
  }

  private boolean runnable(TaskName task) {
    return task.getSplitsList().stream().allMatch(backlog::readable);
  }

  /** Whether no present peer has a better record for the task, or an equal one and its floor. */
  private boolean leastDoubted(Hand hand, TaskName task, long now) {
    int doubt = doubt(hand, task, now);
    return doubt == 0 || office.hands().stream().allMatch(any -> doubt(any, task, now) >= doubt);
  }

  private int doubt(Hand hand, TaskName task, long now) {
    boolean belongsAtHome = task.hasRange() || backlog.onFloor(task.getSplits(0), floor.floor());
    return 4 * suspects.doubt(Tasks.key(task), hand.name(), now)
        + (near(hand, task) ? 0 : 2)
        + (belongsAtHome && !floor.includes(hand) ? 1 : 0);
  }

  /** Whether the peer can have the task's input without the trunk. */
  private boolean near(Hand hand, TaskName task) {
    return task.hasRange()
        || backlog.onFloor(task.getSplits(0), hand.session.floor())
        || (floor.includes(hand) && backlog.rebuildableOn(task.getSplits(0), floor.floor()));
  }

  /** When every peer is banned, the fault is not theirs. */
  private boolean trusted(Hand hand, long now) {
    return !suspects.banned(hand.name(), now)
        || office.hands().stream().allMatch(any -> suspects.banned(any.name(), now));
  }

  /** Whether every peer on the job's floor is banned, so that the others have to step in. */
  private boolean stuck() {
    return office.hands().stream()
        .noneMatch(hand -> floor.includes(hand) && trusted(hand, office.now()));
  }

  private @Nullable TaskName map(Hand hand, Search search, long now) {
    int slots = office.slots();
    boolean crossFloors =
        floor.floor() == null
            && (smallInput
                || Math.max(stopwatch.maps.meanMillis(), now - progressedAt) > SLOW_TASK_MILLIS);
    return switch (search) {
      case LOCAL -> orphanOrLocal(hand);
      case ANYWHERE -> {
        TaskName remote = backlog.remote(hand.session, slots, crossFloors);
        yield remote != null ? remote : orphan(hand, 0);
      }
      case AHEAD ->
          stopwatch.mapsAreShort() && backlog.plentiful(slots) ? orphanOrLocal(hand) : null;
    };
  }

  private @Nullable TaskName orphanOrLocal(Hand hand) {
    TaskName orphan = orphan(hand, ferry.share());
    return orphan != null ? orphan : backlog.local(hand.session, office.slots(), _ -> true);
  }

  /** One at a time for each slot: a rebuild whose source leaves may fall back on the trunk. */
  private @Nullable TaskName orphan(Hand hand, double spared) {
    long rebuilding =
        hand.attempts.stream()
            .filter(each -> each.job == job.id() && each.stage == Stage.FETCHING)
            .filter(each -> !each.task.hasRange())
            .filter(each -> !backlog.onFloor(each.task.getSplits(0), hand.session.floor()))
            .count();
    return office.roster.settled() && rebuilding < hand.slots() ? backlog.orphan(spared) : null;
  }

  private @Nullable TaskName reduce(Hand hand, Search search) {
    boolean slow =
        Math.max(stopwatch.reduces.meanMillis(), office.now() - progressedAt) > SLOW_TASK_MILLIS;
    Integer range =
        switch (search) {
          case LOCAL -> homes.own(hand);
          case ANYWHERE -> homes.spare(slow, !office.roster.crowded(), office.now());
          case AHEAD -> null;
        };
    return range == null ? null : Tasks.reduce(range);
  }

  private @Nullable TaskName backup(Hand hand) {
    for (Attempt late : stragglers) {
      if (!late.hand.equals(hand)
          && !late.reported
          && veterans.mayHave(hand, late.task, office.now())
          && (late.replaces == 0 ? needsAttempt(late.task) : !contested(late.task))
          && runnable(late.task)
          && (smallInput || near(hand, late.task))) {
        return late.task;
      }
    }
    return null;
  }
}
