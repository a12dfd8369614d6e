package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.Crossings;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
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
  private final DividedMaps divided;
  private List<Attempt> lateLargeMaps = List.of();
  private final List<Attempt> stragglers = new ArrayList<>();

  /** By task, an attempt whose rivals are all on suspected peers, and so count as no backups. */
  private final Map<TaskName, Attempt> unbacked = new HashMap<>();

  /** The attempts of which a backup has failed. */
  private final Set<Long> unrivalled = new HashSet<>();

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
    divided = new DividedMaps(job.spec);
  }

  /**
   * {@code doubled} are the tasks that have a backup already, and {@code whole} can't be divided.
   */
  void review(
      Collection<Attempt> attempts,
      List<TaskName> lost,
      Predicate<Attempt> excused,
      Predicate<TaskName> doubled,
      Predicate<TaskName> whole,
      boolean cloned) {
    stragglers.clear();
    Set<TaskName> due = new HashSet<>(lost);
    Predicate<Attempt> needed = each -> each.replaces == 0 || due.contains(each.task);
    findUnbacked(attempts, doubled);
    int peers = context.eligible.of(job).size();
    attempts.forEach(
        each -> each.divisible = divided.mayDivide(each, peers) && !whole.test(each.task));
    // Reduces that wait for a map use nothing, and must leave the budget to it.
    stragglers.addAll(
        speculator.review(
            attempts,
            attempts.stream()
                    .filter(
                        excused
                            .negate()
                            .and(each -> doubled.test(each.task) && !unbacked(each.task)))
                    .count()
                / 2,
            each ->
                needed.test(each)
                    && !each.task.getSample()
                    && !each.reported
                    && mayHaveRival(each)
                    && (!doubled.test(each.task) || each.equals(unbacked.get(each.task))),
            excused,
            peers,
            context.store.departureRate(),
            cloned,
            context.now()));
    lateLargeMaps = stragglers.stream().filter(each -> each.divisible).toList();
    stragglers.removeIf(each -> each.divisible);
  }

  /** One that is as good as gone, or stands still in a transfer, always may. */
  private boolean mayHaveRival(Attempt attempt) {
    boolean forbidden =
        attempt.task.hasRange() ? job.spec.getNoReduceBackups() : job.spec.getNoMapBackups();
    return !(forbidden || unrivalled.contains(attempt.id))
        || attempt.worker.session.quiet(context.now())
        || attempt.stuck(context.now());
  }

  /**
   * Whether this was the first failed backup of an attempt that is still at work. That then gets no
   * other, unless it is stuck.
   */
  boolean failed(Attempt backup, Collection<Attempt> attempts) {
    List<Attempt> earlier =
        attempts.stream()
            .filter(each -> each.id < backup.id && !each.task.getSample())
            .filter(each -> Tasks.overlap(each.task, backup.task))
            .toList();
    stragglers.removeAll(earlier);
    return unrivalled.addAll(earlier.stream().map(each -> each.id).toList());
  }

  /** The late maps that are to be given up instead. */
  List<Attempt> toDivide() {
    lateLargeMaps.forEach(divided::divided);
    return lateLargeMaps;
  }

  private void findUnbacked(Collection<Attempt> attempts, Predicate<TaskName> doubled) {
    long now = context.now();
    unbacked.clear();
    attempts.stream()
        .filter(each -> doubled.test(each.task))
        .collect(Collectors.groupingBy(each -> each.task))
        .forEach(
            (task, rivals) -> {
              List<Attempt> live =
                  rivals.stream()
                      .filter(each -> each.reported || !each.worker.session.quiet(now))
                      .toList();
              if (live.size() < Math.min(2, rivals.size())) {
                unbacked.put(task, (live.isEmpty() ? rivals : live).getLast());
              }
            });
  }

  boolean unbacked(TaskName task) {
    return unbacked.containsKey(task);
  }

  void started(TaskName task) {
    unbacked.remove(task);
  }

  int count() {
    return stragglers.size();
  }

  Stream<TaskName> wanted() {
    return stragglers.stream().map(late -> late.task);
  }

  void ended(Attempt attempt) {
    stragglers.remove(attempt);
    unrivalled.remove(attempt.id);
  }

  /** One that isn't {@code runnable}, which is slow to tell, is forgotten until the next review. */
  @Nullable TaskName next(
      WorkerState worker, Predicate<Attempt> eligible, Predicate<TaskName> runnable) {
    for (var each = stragglers.iterator(); each.hasNext(); ) {
      Attempt late = each.next();
      if (!late.worker.equals(worker)
          && !late.reported
          && eligible.test(late)
          && !costs.waitsForWarmer(worker, late.task)
          && !costs.waitsForUntried(worker, late.task)
          && suits(worker, late)) {
        if (runnable.test(late.task)) {
          return late.task;
        }
        each.remove();
      }
    }
    return null;
  }

  /**
   * Whether a backup here would use the trunk no more than the late attempt does. If that has long
   * stood still, its floor seems unable to help, and any other is better.
   */
  private boolean suits(WorkerState worker, Attempt late) {
    String zone = bands.zones.of(worker);
    if (late.stuck(context.now())) {
      return !worker.session.floor().equals(late.worker.session.floor())
          || bands.workingZones() == bands.zones.bit(zone);
    }
    return zone.equals(bands.zones.of(late.worker))
        || job.history.inputBytes() < SMALL_INPUT_BYTES
        || Double.isInfinite(context.trunk.bytesPerSecond())
        || (costs.near(worker, late.task) && (late.task.hasRange() || crossings.hasRoom(zone)));
  }
}
