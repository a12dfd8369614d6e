package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.shuffle.Bands;
import org.deskfarm.core.jobs.shuffle.Crossings;
import org.deskfarm.core.jobs.shuffle.StalledFetchDetector;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one job that the {@link Speculator} finds late, and where their backups may run.
 */
final class Backups {
  private static final long SMALL_INPUT_BYTES = 16_000_000;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Bands bands;
  private final Crossings crossings;
  private final TaskCosts costs;
  private final Speculator speculator;
  private final List<Attempt> stragglers = new ArrayList<>();

  /** The tasks whose backups are on suspected peers too, until they have been given another. */
  private final Set<TaskName> orphans = new HashSet<>();

  Backups(
      LoggedJob job,
      SchedulerContext context,
      Bands bands,
      Crossings crossings,
      TaskCosts costs,
      Speculator speculator) {
    this.job = job;
    this.context = context;
    this.bands = bands;
    this.crossings = crossings;
    this.costs = costs;
    this.speculator = speculator;
  }

  /** {@code doubled} are the tasks that have a backup already. */
  void review(
      Collection<Attempt> attempts,
      List<TaskName> lost,
      Predicate<Attempt> excused,
      Predicate<TaskName> doubled) {
    stragglers.clear();
    orphans.clear();
    Predicate<Attempt> needed = each -> each.replaces == 0 || lost.contains(each.task);
    findOrphans(attempts, needed, doubled);
    // Reduces that wait for a map use nothing, and must leave the budget to it.
    stragglers.addAll(
        speculator.review(
            attempts,
            attempts.stream().filter(excused.negate().and(each -> doubled.test(each.task))).count()
                / 2,
            each ->
                needed.test(each)
                    && !each.task.getSample()
                    && !each.reported
                    && !doubled.test(each.task),
            excused,
            context.eligible.of(job).size(),
            context.now()));
  }

  private void findOrphans(
      Collection<Attempt> attempts, Predicate<Attempt> needed, Predicate<TaskName> doubled) {
    long now = context.now();
    Predicate<Attempt> stopped = each -> !each.reported && each.worker.session.quiet(now);
    Map<TaskName, Attempt> found = new LinkedHashMap<>();
    attempts.stream()
        .filter(stopped.and(needed))
        .filter(each -> doubled.test(each.task))
        .forEach(each -> found.put(each.task, each));
    if (!found.isEmpty()) {
      attempts.stream()
          .filter(stopped.negate())
          .filter(each -> doubled.test(each.task))
          .forEach(each -> found.remove(each.task));
    }
    orphans.addAll(found.keySet());
    stragglers.addAll(found.values());
  }

  boolean orphaned(TaskName task) {
    return orphans.contains(task);
  }

  void started(TaskName task) {
    orphans.remove(task);
  }

  int count() {
    return stragglers.size();
  }

  Stream<TaskName> wanted() {
    return stragglers.stream().map(late -> late.task);
  }

  void ended(Attempt attempt) {
    stragglers.remove(attempt);
  }

  @Nullable TaskName next(WorkerState worker, Predicate<Attempt> eligible) {
    for (Attempt late : stragglers) {
      if (!late.worker.equals(worker)
          && !late.reported
          && !costs.waitsForWarmer(worker, late.task)
          && eligible.test(late)
          && suits(worker, late)) {
        return late.task;
      }
    }
    return null;
  }

  /**
   * Whether a backup here would use the trunk no more than the late attempt does. If that has long
   * stood still, its floor seems unable to help, and any other is better.
   */
  private boolean suits(WorkerState worker, Attempt late) {
    String floor = worker.session.floor();
    boolean sameFloor = floor.equals(late.worker.session.floor());
    if (StalledFetchDetector.stuck(late, context.now())) {
      return (!sameFloor || bands.workingFloors() == context.floorBit(floor))
          && !costs.waitsForUntried(worker, late.task);
    }
    return sameFloor
        || job.history.inputBytes() < SMALL_INPUT_BYTES
        || Double.isInfinite(context.trunk.bytesPerSecond())
        || (costs.near(worker, late.task) && (late.task.hasRange() || crossings.hasRoom(floor)));
  }
}
