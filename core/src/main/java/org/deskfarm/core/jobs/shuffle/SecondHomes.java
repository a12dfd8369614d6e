package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Stage;
import org.jspecify.annotations.Nullable;

/**
 * While peers keep leaving near a job's end, gives each range a second, warm home, which copies
 * from the first. A range that is gathered afresh needs every run, and in a storm some are always
 * being made again. See journal/second-homes.md.
 */
final class SecondHomes {
  /** Before that, a range that loses its home has time to be gathered again. */
  private static final double FROM_MAPPED = 0.9;

  /** The part of the peers that must go in a second, and their least number. */
  private static final double LEAST_RATE = 0.005;

  private static final double LEAST_DEPARTURES = 0.5;

  /** The rate looks back further, and would still show an exodus that is over. */
  private static final long RECENT_MILLIS = 2_000;

  /** For each peer. Copying more would outlast what the rate says of the future. */
  private static final double MOST_BYTES = 500_000_000;

  private static final int MOST_PASSED = 8;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Bands bands;
  private final RangeSizes sizes;
  private final HomeTable table;
  private long departedAt = Long.MIN_VALUE / 2;
  private boolean wanted;
  private ToDoubleFunction<WorkerState> slowness = _ -> 1;

  SecondHomes(
      LoggedJob job, SchedulerContext context, Bands bands, RangeSizes sizes, HomeTable table) {
    this.job = job;
    this.context = context;
    this.bands = bands;
    this.sizes = sizes;
    this.table = table;
  }

  void peerLeft() {
    departedAt = context.now();
  }

  boolean areWanted() {
    return wanted;
  }

  void review(Homes.Outlook outlook) {
    double rate = context.store.departureRate();
    double mapped = job.winners.mapped();
    slowness = outlook.slowness();
    wanted =
        (wanted || context.now() - departedAt < RECENT_MILLIS)
            && rate >= LEAST_RATE
            && rate * context.workers().size() >= LEAST_DEPARTURES
            && mapped >= FROM_MAPPED
            && !job.kept.hasBase()
            && job.history.shuffleBytes() / mapped <= MOST_BYTES * outlook.onDuty().size();
    if (wanted) {
      int[] homes = table.answeringHomes();
      job.shuffle.bands().forEach(band -> settle(band, homes, outlook));
    }
  }

  /** A peer that is to reduce another's range copies it too. */
  void reducing(WorkerState worker, int range) {
    if (wanted && job.winners.open(Tasks.reduce(range)) && !table.at(worker).contains(range)) {
      table.homesOf(range).stream()
          .filter(home -> !home.session.quiet(context.now()))
          .min(
              Comparator.comparing((WorkerState home) -> !hasWhole(home, range))
                  .thenComparingDouble(slowness))
          .ifPresent(
              home -> {
                table.addCopy(worker, range, home);
                table.tell(worker);
              });
    }
  }

  private boolean hasWhole(WorkerState home, int range) {
    return home.attempts.stream()
        .anyMatch(
            each ->
                each.job == job.id()
                    && each.task.equals(Tasks.reduce(range))
                    && each.stage != Stage.FETCHING);
  }

  /** A home's ranges share their second home, so that fewer pairs of departures lose any. */
  private void settle(Band band, int[] homes, Homes.Outlook outlook) {
    long now = context.now();
    var candidates =
        new PriorityQueue<WorkerState>(
            Comparator.comparingDouble(
                worker ->
                    (table.at(worker).size() + 1)
                        * slowness.applyAsDouble(worker)
                        / worker.slots()));
    outlook.onDuty().stream()
        .filter(worker -> bands.reads(worker, band.getFirstRange()) && context.ready(worker))
        .filter(worker -> !worker.session.quiet(now) && !outlook.cold().test(worker))
        .forEach(candidates::add);
    Set<WorkerState> changed = new LinkedHashSet<>();
    for (WorkerState first : List.copyOf(table.homes.keySet())) {
      List<Integer> ranges =
          table.at(first).stream()
              .filter(range -> homes[range] == 1 && job.shuffle.bandOf(range).equals(band))
              .toList();
      WorkerState second =
          ranges.isEmpty() || first.session.quiet(now)
              ? null
              : take(candidates, first, ranges.size());
      if (second != null) {
        for (int range : ranges) {
          table.addCopy(second, range, first);
          homes[range]++;
        }
        candidates.add(second);
        changed.add(second);
      }
    }
    changed.forEach(table::tell);
  }

  /** Of the few that have least to do, the first on another machine, or else the first. */
  private @Nullable WorkerState take(Queue<WorkerState> candidates, WorkerState first, int ranges) {
    List<WorkerState> passed = new ArrayList<>();
    WorkerState chosen = null;
    while (chosen == null && !candidates.isEmpty() && passed.size() < MOST_PASSED) {
      WorkerState next = candidates.remove();
      if (!hasRoom(next, ranges)) {
        continue;
      } else if (sharesMachine(next, first)) {
        passed.add(next);
      } else {
        chosen = next;
      }
    }
    if (chosen == null) {
      chosen = passed.stream().filter(each -> !each.equals(first)).findFirst().orElse(null);
    }
    passed.remove(chosen);
    candidates.addAll(passed);
    return chosen;
  }

  private boolean hasRoom(WorkerState worker, int moreRanges) {
    return (table.at(worker).size() + moreRanges) * sizes.mean() / job.winners.mapped()
        <= worker.session.disk().getFreeBytes();
  }

  private static boolean sharesMachine(WorkerState one, WorkerState other) {
    return one.session.info().getMachine().equals(other.session.info().getMachine());
  }
}
