package org.deskfarm.core.jobs.shuffle;

import java.util.Comparator;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;

/**
 * In a storm, a peer that is to reduce another's range copies it from that home. To gather it
 * afresh would need every run, and some are always being made again. See journal/second-homes.md.
 */
final class Handovers {
  /** The part of the peers that go in each second of a storm, and their least number. */
  private static final double LEAST_RATE = 0.005;

  private static final double LEAST_DEPARTURES = 0.5;

  /** A larger range would fill its home's port for long. */
  private static final double MOST_BYTES = 500_000_000;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final RangeSizes sizes;
  private final HomeTable table;

  Handovers(LoggedJob job, SchedulerContext context, RangeSizes sizes, HomeTable table) {
    this.job = job;
    this.context = context;
    this.sizes = sizes;
    this.table = table;
  }

  boolean areMade() {
    double rate = context.store.departureRate();
    return rate >= LEAST_RATE
        && rate * context.workers().size() >= LEAST_DEPARTURES
        && !job.kept.hasBase()
        && sizes.mean() <= MOST_BYTES;
  }

  void reducing(WorkerState worker, int range) {
    if (areMade() && job.winners.open(Tasks.reduce(range)) && !table.at(worker).contains(range)) {
      table.homesOf(range).stream()
          .filter(home -> !home.session.quiet(context.now()))
          .max(Comparator.comparing(home -> hasWhole(home, range)))
          .ifPresent(home -> table.copy(range, home, worker));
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
}
