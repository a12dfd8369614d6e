package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.shuffle.Homes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Settles which of a range's two homes reduces it. The leader can't see which has all its pieces,
 * so one that is idle joins in if the other has not got going, and whichever begins first keeps it.
 */
final class ReduceRivals {
  /** An attempt that is older has said so if it is computing. */
  private static final long REPORTED_MILLIS = 700;

  /** A reduce that needs this many times as long yet as a whole usual one is worth a race. */
  private static final double BEATEN = 1.5;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Homes homes;
  private final DoubleSupplier usualMillis;

  /** By range, as of the last review and the orders since. */
  private final Map<Integer, List<Attempt>> reduces = new HashMap<>();

  ReduceRivals(LoggedJob job, SchedulerContext context, Homes homes, DoubleSupplier usualMillis) {
    this.job = job;
    this.context = context;
    this.homes = homes;
    this.usualMillis = usualMillis;
  }

  void review(Collection<Attempt> attempts) {
    reduces.clear();
    attempts.forEach(this::started);
  }

  void started(Attempt attempt) {
    if (homes.areDoubled() && attempt.task.hasRange()) {
      reduces.computeIfAbsent(attempt.task.getRange(), _ -> new ArrayList<>()).add(attempt);
    }
  }

  /** A range of this idle home's that another peer is slow to reduce. */
  @Nullable Integer toJoin(WorkerState idle) {
    if (job.spec.getNoReduceBackups()) {
      return null;
    }
    for (int range : homes.rangesOf(idle)) {
      List<Attempt> rivals = reduces.getOrDefault(range, List.of());
      if (rivals.size() == 1 && homes.claimed(range) && !homes.contested(range)) {
        Attempt rival = rivals.getFirst();
        if (!rival.worker.equals(idle)
            && rival.worker.attempts.contains(rival)
            && job.winners.open(rival.task)
            && isSlow(rival)) {
          return range;
        }
      }
    }
    return null;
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

  private boolean isSlow(Attempt attempt) {
    long now = context.now();
    double usual = usualMillis.getAsDouble();
    return attempt.worker.session.quiet(now)
        || switch (attempt.stage) {
          case FETCHING -> now - attempt.startedAt > REPORTED_MILLIS;
          case QUEUED -> true;
          case COMPUTING -> attempt.millisLeft(usual, now) > BEATEN * usual;
          case STORING, UNRECOGNIZED -> false;
        };
  }
}
