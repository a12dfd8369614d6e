package org.deskfarm.core.jobs.schedule;

import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.doubts.Doubts;
import org.deskfarm.core.jobs.layout.SplitIndex;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * The reruns and retries of one job, which go ahead of its other tasks: when, and on which peer.
 */
final class UrgentTasks {
  private static final long STILL_REBUILD_MILLIS = 5_000;

  private static final int MOST_RERUNS_PER_SLOT = 4;

  /** Those that fetch or store take no slot, but each has a thread and a share of the port. */
  private static final int MOST_RERUNS_UNDER_WAY_PER_SLOT = 16;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;
  private final TaskClaims claims;
  private final RebuildLimit rebuildLimit;
  private final TaskCosts costs;
  private final Doubts doubts;
  private final Speculator speculator;

  UrgentTasks(LoggedJob job, SchedulerContext context, Planner planner) {
    this.job = job;
    this.context = context;
    index = planner.index;
    claims = planner.claims;
    rebuildLimit = planner.rebuildLimit;
    costs = planner.costs;
    doubts = planner.doubts;
    speculator = planner.speculator;
  }

  boolean any() {
    return !claims.retries.isEmpty() || !claims.reruns.isEmpty();
  }

  /** How many tasks a slot may have at once, while more lost maps are due than there are slots. */
  int rerunsPerSlot() {
    return !speculator.mapsAreShort()
        ? 1
        : Math.min(
            MOST_RERUNS_PER_SLOT, 1 + 2 * claims.reruns.size() / Math.max(1, context.slots()));
  }

  @Nullable TaskName next(WorkerState worker, Predicate<TaskName> wanted) {
    if (!any()) {
      return null;
    }
    long underWay = worker.attempts.stream().filter(each -> each.replaces != 0).count();
    return (underWay < (long) MOST_RERUNS_UNDER_WAY_PER_SLOT * worker.slots()
            ? claims.urgent()
            : claims.openRetries())
        .filter(rebuildLimit::admits)
        .filter(task -> wanted.test(task) && isFor(worker, task) && runnable(task))
        .findFirst()
        .orElse(null);
  }

  private boolean isFor(WorkerState worker, TaskName urgent) {
    String ruledOut = doubts.ruledOut(urgent);
    return ruledOut == null ? costs.cheapest(worker, urgent) : !ruledOut.equals(worker.name());
  }

  boolean runnable(TaskName task) {
    return task.getSplitsList().stream().allMatch(index::readable)
        && !job.winners.awaitsSegments(task);
  }

  /** A second rebuild would only slow the first down, unless that is getting nowhere. */
  boolean mayDouble(Attempt late) {
    long now = context.now();
    return !rebuildLimit.rebuilds(late.task)
        || (rebuildLimit.hasRoom()
            && (late.worker.session.late(now) || late.stillMillis(now) > STILL_REBUILD_MILLIS));
  }

  /** The busy PCs that some task waits for, because a failure on any other would end the job. */
  List<String> awaitedForLastTries() {
    return claims.retries.stream()
        .filter(costs::hasWaitedAWhile)
        .limit(1)
        .flatMap(
            task ->
                context.eligible.of(job).stream()
                    .flatMap(worker -> costs.awaitedForLastTry(worker, task).stream()))
        .distinct()
        .toList();
  }
}
