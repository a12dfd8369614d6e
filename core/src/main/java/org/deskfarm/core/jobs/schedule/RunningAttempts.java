package org.deskfarm.core.jobs.schedule;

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
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private final Set<Attempt> pastComputing = new HashSet<>();
  private final Set<Attempt> proposed = new HashSet<>();

  /** The attempts whose orders may still be on their way. */
  private final Set<Long> unheard = new HashSet<>();

  RunningAttempts(
      LoggedJob job, SchedulerContext context, Planner planner, Consumer<Attempt> discarded) {
    this.job = job;
    this.context = context;
    this.planner = planner;
    this.discarded = discarded;
  }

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
    proposed.add(attempt);
  }

  /** How many have yet to report. */
  int open() {
    return attempts.size() - proposed.size();
  }

  /** Whether another map is still to report, or for a reduce, another reduce. */
  boolean anyUnreportedLike(Attempt attempt) {
    return attempts.values().stream()
        .anyMatch(other -> !other.reported && other.task.hasRange() == attempt.task.hasRange());
  }

  Attempt enter(long id, TaskName task, WorkerState worker, long replaces, boolean adopted) {
    var attempt =
        new Attempt(id, job.id(), job.taskMemory(), task, worker, replaces, context.now());
    attempts.put(id, attempt);
    worker.attempts.add(attempt);
    planner.started(attempt, adopted);
    return attempt;
  }

  /** Those that have reported are the log's to judge. */
  void discardAll(Predicate<Attempt> doomed) {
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
    proposed.remove(attempt);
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
    List.copyOf(attempts.values()).forEach(this::remove);
  }
}
