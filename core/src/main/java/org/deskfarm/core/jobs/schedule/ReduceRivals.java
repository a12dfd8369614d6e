package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.shuffle.Homes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;
import org.jspecify.annotations.Nullable;

/**
 * In a storm, finds the ranges that an idle peer would finish sooner than those that have them. A
 * peer's ranges all become whole with the same last run, and then wait for one slot.
 */
final class ReduceRivals {
  /** To copy a range and reduce it takes about this many usual reduces. */
  private static final double COPIED = 2.2;

  private static final int MOST_ATTEMPTS = 3;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Homes homes;
  private final DoubleSupplier usualMillis;

  /** By range, as of the last review and the orders since. */
  private final Map<Integer, List<Attempt>> reduces = new HashMap<>();

  /** The ranges that a third peer could finish sooner, the latest first. */
  private final List<Integer> late = new ArrayList<>();

  ReduceRivals(LoggedJob job, SchedulerContext context, Homes homes, DoubleSupplier usualMillis) {
    this.job = job;
    this.context = context;
    this.homes = homes;
    this.usualMillis = usualMillis;
  }

  void review(Collection<Attempt> attempts) {
    reduces.clear();
    late.clear();
    attempts.forEach(this::started);
    Map<Integer, Double> ends = new TreeMap<>();
    reduces.forEach(
        (range, rivals) -> {
          double end = rivals.stream().mapToDouble(this::millisToEnd).min().orElse(0);
          if (rivals.size() < MOST_ATTEMPTS
              && Double.isFinite(end)
              && end > COPIED * usualMillis.getAsDouble()) {
            ends.put(range, -end);
          }
        });
    ends.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(each -> late.add(each.getKey()));
  }

  /** Infinite for one that has long been fetching, and so may lack a run that is lost. */
  private double millisToEnd(Attempt attempt) {
    long now = context.now();
    double usual = usualMillis.getAsDouble();
    return switch (attempt.stage) {
      case FETCHING -> now - attempt.startedAt > COPIED * usual ? Double.POSITIVE_INFINITY : 0;
      case QUEUED ->
          usual
              + attempt.worker.attempts.stream()
                      .filter(
                          each ->
                              each.stage == Stage.COMPUTING
                                  || (each.stage == Stage.QUEUED && each.id < attempt.id))
                      .mapToDouble(each -> each.millisLeft(usual, now))
                      .sum()
                  / attempt.worker.slots();
      case COMPUTING -> attempt.millisLeft(usual, now);
      case STORING, UNRECOGNIZED -> 0;
    };
  }

  /** A range that is whole on some peer, and that this idle one would still finish sooner. */
  @Nullable Integer toTakeOver(WorkerState idle, IntPredicate inReach) {
    if (job.spec.getNoReduceBackups()) {
      return null;
    }
    for (int range : late) {
      if (job.winners.open(Tasks.reduce(range))
          && homes.claimed(range)
          && reduces.getOrDefault(range, List.of()).stream()
              .noneMatch(rival -> rival.reported || rival.worker.equals(idle))
          && inReach.test(range)) {
        return range;
      }
    }
    return null;
  }

  void started(Attempt attempt) {
    if (attempt.task.hasRange() && homes.handOver() && !job.shuffle.isMerge(attempt.task)) {
      reduces.computeIfAbsent(attempt.task.getRange(), _ -> new ArrayList<>()).add(attempt);
      late.removeIf(range -> range == attempt.task.getRange());
    }
  }

  /** Whether it still waits for a slot, while a rival is well under way. */
  boolean isOvertaken(Attempt attempt) {
    return attempt.stage == Stage.QUEUED
        && attempt.task.hasRange()
        && reduces.getOrDefault(attempt.task.getRange(), List.of()).stream()
            .anyMatch(
                rival ->
                    rival.stage == Stage.COMPUTING
                        && rival.worker.attempts.contains(rival)
                        && !isSlow(rival));
  }

  private boolean isSlow(Attempt computing) {
    long now = context.now();
    double usual = usualMillis.getAsDouble();
    return computing.worker.session.quiet(now) || computing.millisLeft(usual, now) > COPIED * usual;
  }
}
