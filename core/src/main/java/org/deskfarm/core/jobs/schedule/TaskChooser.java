package org.deskfarm.core.jobs.schedule;

import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/** Chooses which of one job's tasks a peer should run next. */
final class TaskChooser {
  /** What the scheduler is looking for; it tries them in this order. */
  enum Search {
    /** For a free slot: work that is urgent, or whose input is on the peer. */
    LOCAL,
    /** For a slot that found none: anything that would bring the end nearer. */
    ANYWHERE,
    /** For a peer that holds a lease, and so never has a free slot: what must go before that. */
    URGENT,
    /** For a busy peer: a map to lease, or a short reduce to queue. */
    AHEAD
  }

  /** In a full office a holder's slot is had sooner than its chunk (journal/small-jobs.md). */
  private static final long HOLDER_WAIT_MILLIS = 400;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Planner planner;
  private final JobCrew crew;
  private final MapLeases leases;
  private final AttemptQuota quota;
  private final VainLooks vainLooks = new VainLooks();
  private final long startedAt;

  TaskChooser(LoggedJob job, SchedulerContext context, Planner planner) {
    this.job = job;
    this.context = context;
    this.planner = planner;
    crew = planner.crew;
    leases = planner.leases;
    quota = planner.quota;
    startedAt = context.now();
  }

  @Nullable TaskName next(WorkerState worker, Search search) {
    long now = context.now();
    if (planner.blocklist.barred(worker.name(), now)) {
      return null;
    } else if (!crew.onDuty(worker)) {
      return search == Search.LOCAL && job.shuffle.laidOut() ? forReserve(worker) : null;
    } else if (!job.shuffle.laidOut()) {
      return search == Search.AHEAD || search == Search.URGENT
          ? null
          : planner.sampler.next(worker, planner.backlog(), search == Search.LOCAL);
    }
    if (search == Search.LOCAL || search == Search.URGENT) {
      TaskName urgent = planner.urgent.next(worker, _ -> true);
      if (urgent == null && crew.trusted(worker.name(), now)) {
        urgent = planner.purity.next(worker);
      }
      if (urgent != null || search == Search.URGENT) {
        return urgent;
      }
    }
    if (search == Search.AHEAD && !planner.reducing()) {
      return forLease(worker, now);
    } else if (leases.heldBy(worker)
        && leases.countOf(worker) + worker.load(now) >= worker.slots()) {
      return null;
    }
    // Reduces may be waiting for the very maps that are pending or late, so they keep neither out.
    if (search == Search.ANYWHERE && planner.reducing() && crew.trusted(worker.name(), now)) {
      TaskName map = backup(worker, late -> !late.task.hasRange());
      if (map != null) {
        return map;
      }
    }
    if (quota.isFilled(worker, planner.reducing()) || !crew.trusted(worker.name(), now)) {
      return null;
    }
    if (search == Search.ANYWHERE && quota.portIsBusy(worker, planner.reducing())) {
      return null;
    }
    TaskName task =
        planner.reducing()
            ? reduce(worker, search, planner.lullMillis())
            : map(worker, search, now);
    if (task != null || search != Search.ANYWHERE) {
      return task;
    }
    task = backup(worker, this::holdsJobUp);
    // A zone whose band is mapped, and that can't help with the others, needn't wait for them.
    return task == null
            && !planner.reducing()
            && isMapped(planner.bands.of(worker))
            && !quota.isFilled(worker, true)
        ? reduce(worker, Search.LOCAL, 0)
        : task;
  }

  /** False if {@link #next} is sure to find nothing that this peer has room for. */
  boolean mayHaveWorkFor(WorkerState worker) {
    return (crew.onDuty(worker)
            || planner.reducing()
            || planner.backups.count() > 0
            || planner.blocklist.anyFailure()
            || planner.purity.anyFailure())
        && (leases.measured(worker)
            || (planner.reducing() && planner.reduces.areQueued())
            || worker.load(context.now()) < planner.urgent.rerunsPerSlot() * worker.slots()
            || prefers(worker));
  }

  /** Whether this is a passing job, and some of its next tasks' input is on the peer. */
  boolean prefers(WorkerState worker) {
    return planner.sizer.passing()
        && crew.onDuty(worker)
        && (planner.backlog().isEmpty()
            ? planner.homes.isHome(worker)
            : planner.index.anyNear(worker));
  }

  List<Attempt> surplusLeases() {
    return leases.surplus(this::pendingPerSlot);
  }

  private @Nullable TaskName map(WorkerState worker, Search search, long now) {
    return switch (search) {
      case LOCAL, AHEAD, URGENT ->
          vainLooks.unlessResting(
              worker,
              planner.backlog().size(),
              context.slots(),
              now,
              () -> planner.maps.local(worker, planner.backlog()));
      case ANYWHERE ->
          waitsForHolders(now)
              ? null
              : planner.maps.remote(
                  worker,
                  planner.backlog(),
                  Math.max(planner.speculator.maps.meanMillis(), planner.lullMillis()) / 1000.0);
    };
  }

  private boolean waitsForHolders(long now) {
    return now - startedAt < HOLDER_WAIT_MILLIS
        && planner.sizer.crowded()
        && job.splits.generators() == 0;
  }

  private @Nullable TaskName reduce(WorkerState worker, Search search, long lullMillis) {
    return !job.kept.hasBase() && !planner.reduces.areQueued() && quota.hasEnoughLongReduces(worker)
        ? null
        : planner.reduces.next(worker, search, lullMillis);
  }

  private @Nullable TaskName forLease(WorkerState worker, long now) {
    return leases.wantsMore(worker, pendingPerSlot(worker))
            && crew.trusted(worker.name(), now)
            && !quota.isBehindWithStoring(worker)
        ? map(worker, Search.AHEAD, now)
        : null;
  }

  /** Only what it has gathered, and what needs another peer than those on duty. */
  private @Nullable TaskName forReserve(WorkerState worker) {
    TaskName task =
        planner.blocklist.anyFailure()
            ? planner.urgent.next(worker, planner.costs::hasFailed)
            : null;
    if (task != null || !crew.trusted(worker.name(), context.now())) {
      return task;
    }
    task = planner.purity.anyFailure() ? planner.purity.next(worker) : null;
    task =
        task == null && planner.reducing() ? planner.reduces.next(worker, Search.LOCAL, 0) : task;
    String zone = planner.zoneOf(worker);
    int slots = planner.bands.slots(zone);
    return task != null
        ? task
        : backup(
            worker,
            late ->
                slots <= late.worker.slots()
                    && planner.zoneOf(late.worker).equals(zone)
                    && crew.onDuty(late.worker));
  }

  private @Nullable TaskName backup(WorkerState worker, Predicate<Attempt> wanted) {
    return planner.backups.next(
        worker,
        late ->
            wanted.test(late)
                && (!late.task.hasRange() || planner.reduces.mayHelp(worker, planner.lullMillis()))
                && !worker.name().equals(planner.doubts.ruledOut(late.task))
                && planner.urgent.mayDouble(late)
                && (late.replaces != 0 || job.winners.open(late.task))
                && (!planner.claims.contested(late.task) || planner.backups.unbacked(late.task)),
        planner.urgent::runnable);
  }

  /** The weight of the pending maps for each slot of the peer's zone. */
  private double pendingPerSlot(WorkerState worker) {
    int own = planner.bands.of(worker);
    double least = Double.POSITIVE_INFINITY;
    for (int mask = own == 0 ? planner.bands.all() : own; mask != 0; mask &= mask - 1) {
      int band = Integer.numberOfTrailingZeros(mask);
      least =
          Math.min(
              least, (double) planner.backlog().pendingWeight(band) / planner.bands.slots(band));
    }
    return least;
  }

  private boolean isMapped(int mask) {
    return !job.kept.hasBase() && Tasks.bands(mask).anyMatch(job.winners::mapsComplete);
  }

  /**
   * Slots idle behind a full link. A sleeper's map would be fetched across it, though it will soon
   * be back in the backlog.
   */
  private boolean holdsJobUp(Attempt late) {
    return !planner.maps.farFromItsEnd() || late.stuck(context.now());
  }
}
