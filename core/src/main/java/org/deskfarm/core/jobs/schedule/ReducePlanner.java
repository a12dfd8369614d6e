package org.deskfarm.core.jobs.schedule;

import static org.deskfarm.core.jobs.shuffle.Homes.Outlook.COLD_MILLIS;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Crossings;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.shuffle.Homes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the range that a peer should reduce next: its own, or one that is worth fetching again.
 */
final class ReducePlanner {
  /** For reduces this slow, fetching their input again costs little beside waiting for a slot. */
  private static final long SLOW_TASK_MILLIS = 3_000;

  /** Until a reduce has finished. */
  private static final double GUESSED_BYTES_PER_MILLI = 50_000;

  /** A reduce that has taken this many times as long as was expected, and a moment, is late. */
  private static final double LATE = 1.5;

  private static final long MOMENT_MILLIS = 300;

  /** A peer that takes this many times as long as most would only hold others' work up. */
  private static final double PLAINLY_SLOW = 2;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Homes homes;
  private final DueMerges merges;
  private final RangeSizes sizes;
  private final TaskCosts costs;
  private final Speculator speculator;
  private final Crossings crossings;
  private final Paces<WorkerState> paces;

  private final ReduceRivals rivals;

  /** Whether a cold worker would end its first reduce before the warm ones have done them all. */
  private boolean coldWorkersPay = true;

  /** What reduces are fetching from other floors. */
  private long importingBytes;

  /** By band: when it last had maps to wait for, or a reduce on its own floor. */
  private final Map<Integer, Long> busyAt = new HashMap<>();

  ReducePlanner(
      LoggedJob job,
      SchedulerContext context,
      Homes homes,
      DueMerges merges,
      RangeSizes sizes,
      TaskCosts costs,
      Speculator speculator,
      Crossings crossings,
      Paces<WorkerState> paces) {
    this.paces = paces;
    this.job = job;
    this.context = context;
    this.homes = homes;
    this.merges = merges;
    this.sizes = sizes;
    this.costs = costs;
    this.speculator = speculator;
    this.crossings = crossings;
    rivals = new ReduceRivals(job, context, homes, this::usualMillis);
  }

  void started(Attempt attempt) {
    importingBytes += importedBytes(attempt);
    rivals.started(attempt);
  }

  void review(Collection<Attempt> attempts) {
    importingBytes = attempts.stream().mapToLong(this::importedBytes).sum();
    rivals.review(attempts);
    if (Tasks.bands(job.shuffle.allBands()).anyMatch(job.winners::mapsComplete)) {
      int warmSlots =
          context.workers().stream()
              .filter(worker -> worker.onDuty() && !costs.isCold(worker))
              .mapToInt(WorkerState::slots)
              .sum();
      int open = job.winners.reduceTasks() - job.winners.reduces().size();
      coldWorkersPay = (open + warmSlots) * usualMillis() >= COLD_MILLIS * warmSlots;
    }
    long now = context.now();
    Tasks.bands(job.shuffle.allBands())
        .filter(band -> !job.winners.mapsComplete(band) || !busyAt.containsKey(band))
        .forEach(band -> busyAt.put(band, now));
    for (Attempt attempt : attempts) {
      if (attempt.task.hasRange() && costs.near(attempt.worker, attempt.task)) {
        busyAt.put(bandOf(attempt.task.getRange()), now);
      }
    }
  }

  /** About how long a usual peer takes over a usual range. */
  double usualMillis() {
    return speculator.reduces.count() > 0
        ? (double) speculator.reduces.meanMillis()
        : job.winners.mapped() == 0
            ? 0
            : sizes.mean() / job.winners.mapped() / GUESSED_BYTES_PER_MILLI;
  }

  /** Whether a slot's next reduce is ordered before its last has ended, to save it the wait. */
  boolean areQueued() {
    return usualMillis() < SLOW_TASK_MILLIS
        && (speculator.reduces.count() > 0 || !job.kept.hasBase());
  }

  /**
   * Whether this is queued behind a long reduce that is late, where no other peer could take its
   * range, or which another has begun.
   */
  boolean isHeldUp(Attempt attempt) {
    if (rivals.isOvertaken(attempt)) {
      return true;
    }
    return (attempt.ahead || homes.handOver())
        && attempt.task.hasRange()
        && attempt.stage == Stage.QUEUED
        && speculator.reduces.count() > 0
        && hasReducedFor(attempt.worker, Math.max(SLOW_TASK_MILLIS, lateMillis()));
  }

  /** A slow peer helps out only when nothing has finished for as long as it would take. */
  boolean mayHelp(WorkerState worker, long lullMillis) {
    double slowness = paces.slowness(worker);
    return (slowness < PLAINLY_SLOW || lullMillis >= slowness * usualMillis())
        && !isTooCold(worker, lullMillis);
  }

  /** Nor does a second reduce queue behind a cold worker's first. */
  private boolean isTooCold(WorkerState worker, long lullMillis) {
    return costs.isCold(worker)
        && lullMillis < COLD_MILLIS
        && usualMillis() < COLD_MILLIS
        && (!coldWorkersPay || worker.attempts.size() >= worker.slots());
  }

  private boolean keepsPace(WorkerState home) {
    return paces.knows(home)
        && paces.slowness(home) < PLAINLY_SLOW
        && !hasReducedFor(home, Math.min(SLOW_TASK_MILLIS, lateMillis()));
  }

  private double lateMillis() {
    return LATE * usualMillis() + MOMENT_MILLIS;
  }

  private boolean hasReducedFor(WorkerState home, double millis) {
    for (Attempt each : home.attempts) {
      if (each.job == job.id()
          && each.task.hasRange()
          && each.stage == Stage.COMPUTING
          && each.rate.spentMillis(context.now()) > millis) {
        return true;
      }
    }
    return false;
  }

  /** {@code lullMillis} is how long ago the last task succeeded. */
  @Nullable TaskName next(WorkerState worker, TaskChooser.Search search, long lullMillis) {
    // A merge's input comes with its order, so any warm worker will do.
    boolean suits =
        search == TaskChooser.Search.LOCAL
            ? costs.hasRun(worker, true)
            : search == TaskChooser.Search.ANYWHERE && !costs.warmerIdle(worker, true);
    TaskName merge = suits ? merges.next(range -> !homes.claimed(range)) : null;
    if (merge != null) {
      return merge;
    }
    boolean slow = Math.max(speculator.reduces.meanMillis(), lullMillis) > SLOW_TASK_MILLIS;
    Integer range =
        switch (search) {
          case LOCAL -> homes.own(worker);
          // A peer that has just come on duty would take longer over a range than its home.
          case ANYWHERE ->
              (worker.coldAmongOthers() && !slow && costs.warmerIdle(worker, true))
                      || !mayHelp(worker, lullMillis)
                  ? null
                  : homes.spare(
                      worker,
                      slow,
                      this::delayMillis,
                      !costs.warmerIdle(worker, true),
                      this::worthImporting);
          case AHEAD -> areQueued() && keepsPace(worker) ? homes.own(worker) : null;
          case URGENT -> null;
        };
    if (range == null
        && search == TaskChooser.Search.ANYWHERE
        && !costs.isCold(worker)
        && mayHelp(worker, lullMillis)) {
      range = rivals.toTakeOver(worker, late -> isQuickToCopy(late, worker));
    }
    return range == null ? null : Tasks.reduce(range);
  }

  private boolean isQuickToCopy(int range, WorkerState worker) {
    return costs.near(worker, Tasks.reduce(range))
        || 1000 * crossings.seconds((double) (importingBytes + sizes.bytes(range)))
            <= usualMillis();
  }

  /** A home has its running reduce to finish, and will then be as slow with the next. */
  private double delayMillis(WorkerState home) {
    return home.attempts.stream()
        .filter(
            each -> each.job == job.id() && each.task.hasRange() && each.stage == Stage.COMPUTING)
        .map(each -> each.rate.running(1, context.now()))
        .mapToDouble(each -> 2 * Math.max(each.millis(), each.expectedMillis()) - each.millis())
        .map(atHome -> atHome - speculator.reduces.meanMillis())
        .min()
        .orElse(0);
  }

  private boolean worthImporting(int range, double waves) {
    double crossingMillis =
        1000 * crossings.seconds((double) (importingBytes + sizes.bytes(range)));
    // Other jobs may fill its own floor for any time. Waiting as long as the crossing would take
    // costs at most twice the best choice.
    long idleMillis = context.now() - busyAt.getOrDefault(bandOf(range), context.now());
    // Otherwise it is reduced only once it is here, while its home would have begun by then.
    return idleMillis > Math.max(SLOW_TASK_MILLIS, crossingMillis)
        || 2 * crossingMillis <= waves * speculator.reduces.meanMillis();
  }

  private int bandOf(int range) {
    return job.shuffle.bandOf(range).getNumber();
  }

  private long importedBytes(Attempt attempt) {
    boolean imports =
        attempt.task.hasRange()
            && attempt.stage == Stage.FETCHING
            && !costs.near(attempt.worker, attempt.task);
    return imports ? sizes.bytes(attempt.task.getRange()) : 0;
  }
}
