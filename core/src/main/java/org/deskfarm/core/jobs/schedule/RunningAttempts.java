package org.deskfarm.core.jobs.schedule;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * One job's attempts that have yet to be retired, kept in step with their peers and its planner.
 */
final class RunningAttempts {
  private final LoggedJob job;
  private final SchedulerContext context;
  private final Planner planner;
  private final Consumer<Attempt> discarded;
  private final Runnable tookBack;
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private final Set<Attempt> pastComputing = new HashSet<>();
  private final Set<Attempt> proposed = new HashSet<>();

  /** Leased maps that were better begun elsewhere. Their peers may have finished them by then. */
  private final LongSet takenBack = new LongOpenHashSet();

  private int unreportedMaps;
  private int unreportedReduces;

  /** The attempts whose orders may still be on their way. */
  private final Set<Long> unheard = new HashSet<>();

  RunningAttempts(
      LoggedJob job,
      SchedulerContext context,
      Planner planner,
      Consumer<Attempt> discarded,
      Runnable tookBack) {
    this.tookBack = tookBack;
    this.job = job;
    this.context = context;
    this.planner = planner;
    this.discarded = discarded;
  }

  /** Without the leased maps that have yet to begin. */
  Collection<Attempt> all() {
    return attempts.values();
  }

  @Nullable Attempt get(long id) {
    return attempts.get(id);
  }

  /** How many have a slot or will need one. */
  int demand() {
    return attempts.size() - pastComputing.size();
  }

  int unheard() {
    return unheard.size();
  }

  void ordered(Attempt attempt) {
    unheard.add(attempt.id);
  }

  void heardOf(Attempt attempt) {
    unheard.remove(attempt.id);
  }

  void computed(Attempt attempt) {
    pastComputing.add(attempt);
  }

  /** Its result is on the way to the log. */
  void proposed(Attempt attempt) {
    computed(attempt);
    if (proposed.add(attempt)) {
      countUnreported(attempt, -1);
    }
  }

  /** How many have yet to report. */
  int open() {
    return attempts.size() - proposed.size();
  }

  /** Whether another map is still to report, or for a reduce, another reduce. */
  boolean anyUnreportedLike(Attempt attempt) {
    return attempt.task.hasRange()
        ? unreportedReduces > 0
        : unreportedMaps + planner.leases.all().size() > 0;
  }

  Attempt enter(long id, TaskName task, WorkerState worker, long replaces, boolean adopted) {
    var attempt =
        new Attempt(id, job.id(), job.taskMemory(), task, worker, replaces, context.now());
    admit(attempt);
    planner.started(attempt, adopted);
    return attempt;
  }

  Attempt lease(long id, TaskName map, WorkerState worker, boolean adopted) {
    var attempt = new Attempt(id, job.id(), job.taskMemory(), map, worker, 0, context.now());
    attempt.leased = true;
    attempt.ahead = planner.mapsAreShort();
    planner.started(attempt, adopted);
    planner.leases.add(attempt);
    return attempt;
  }

  /** If this is a leased map that had yet to begin, it is under way from now on. */
  void begin(long id, long agoMillis) {
    Attempt map = planner.leases.get(id);
    if (map != null) {
      planner.leases.remove(map);
      map.began(context.now() - agoMillis);
      admit(map);
    }
  }

  /** The last maps of a lease go first, or the peer would begin each as the one before it went. */
  void takeBack(List<Attempt> maps) {
    for (Attempt map : maps) {
      if (planner.leases.remove(map)) {
        planner.ended(map);
        map.worker.retire(map.id);
        tookBack.run();
      }
    }
  }

  /** The same, but one that turns out to be finished still counts. */
  void takeBackUnlessDone(List<Attempt> maps) {
    maps.forEach(map -> takenBack.add(map.id));
    takeBack(maps);
  }

  /** True only once. */
  boolean mayStillCount(long id) {
    return takenBack.remove(id);
  }

  private void admit(Attempt attempt) {
    attempts.put(attempt.id, attempt);
    attempt.worker.attempts.add(attempt);
    countUnreported(attempt, 1);
  }

  private void countUnreported(Attempt attempt, int more) {
    if (attempt.task.hasRange()) {
      unreportedReduces += more;
    } else {
      unreportedMaps += more;
    }
  }

  /** Those that have reported are the log's to judge. */
  void discardAll(Predicate<Attempt> doomed) {
    takeBack(planner.leases.all().stream().filter(doomed).toList().reversed());
    discardBegun(doomed);
  }

  /** Those that work on any part of its task. Comparing it with all would take a leader 0.2 s. */
  void discardRivals(Attempt winner) {
    TaskName task = winner.task;
    if (!planner.claims.contested(task)) {
      return;
    } else if (task.hasRange()) {
      discardAll(other -> other.task.equals(task));
      return;
    }
    List<Attempt> reported = new ArrayList<>();
    for (int split : task.getSplitsList()) {
      TaskName part = TaskName.newBuilder().setBands(task.getBands()).addSplits(split).build();
      Predicate<Attempt> rival = other -> !other.equals(winner) && Tasks.hasPart(other.task, part);
      if (planner.claims.contested(part) && reported.stream().noneMatch(rival)) {
        discardAll(rival);
        proposed.stream().filter(rival).forEach(reported::add);
      }
    }
  }

  void discardBegun(Predicate<Attempt> doomed) {
    attempts.values().stream()
        .filter(each -> !each.reported && doomed.test(each))
        .toList()
        .forEach(this::discard);
  }

  void discard(Attempt attempt) {
    discarded.accept(attempt);
    remove(attempt);
  }

  void remove(Attempt attempt) {
    if (attempts.remove(attempt.id) == null) {
      return;
    }
    attempt.worker.attempts.remove(attempt);
    pastComputing.remove(attempt);
    if (!proposed.remove(attempt)) {
      countUnreported(attempt, -1);
    }
    unheard.remove(attempt.id);
    planner.ended(attempt);
    context.attemptTimeline.ended(attempt);
    if (attempt.reported) {
      attempt.worker.session.orderWithNext(JobOrder.newBuilder().setRetire(attempt.id).build());
    } else {
      attempt.worker.retire(attempt.id);
    }
  }

  void clear() {
    takeBack(List.copyOf(planner.leases.all()).reversed());
    List.copyOf(attempts.values()).forEach(this::remove);
  }
}
