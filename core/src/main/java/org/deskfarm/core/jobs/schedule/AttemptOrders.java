package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.BoundaryPacking;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.PackedBoundaries;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/** Words the orders that start one job's attempts. */
final class AttemptOrders {
  private final LoggedJob job;
  private final SchedulerContext context;
  private final Planner planner;

  /** The peers that have been sent the boundaries of the ranges. */
  private final Set<WorkerState> informed = new HashSet<>();

  private @Nullable PackedBoundaries boundaries;

  AttemptOrders(LoggedJob job, SchedulerContext context, Planner planner) {
    this.job = job;
    this.context = context;
    this.planner = planner;
  }

  StartAttempt.Builder start(Attempt attempt) {
    TaskName task = attempt.task;
    String floor = planner.zoneOf(attempt.worker);
    var start =
        StartAttempt.newBuilder()
            .setTask(job.task(attempt.id, task))
            .setName(task)
            .setReplaces(attempt.replaces)
            .setRepeat(repeat(attempt))
            .setAhead(attempt.ahead || attempt.leased)
            .setLeaseWindow(attempt.leased ? planner.window(attempt) : 0)
            .setAvoidsDepots(planner.small.avoidsDepots())
            .setPriority(job.spec.getPriority())
            .setOutputStays(planner.outputStays());
    if (task.hasRange()) {
      return job.shuffle.isMerge(task) ? start : start.setBand(job.shuffle.bandOf(task.getRange()));
    }
    if (task.getCheck()) {
      // Its hashes are of all that it emits, so it keeps as little of that as it can.
      start.getTaskBuilder().getMapBuilder().addBandsBuilder().setRanges(1);
    } else if (task.getSample()) {
      start.getTaskBuilder().getMapBuilder().setSampleKeys(planner.sampler.keysPerTask());
    } else if (informed.add(attempt.worker)) {
      boundaries =
          boundaries != null ? boundaries : BoundaryPacking.pack(job.shuffle.ranges().boundaries());
      start.setBoundaries(boundaries);
    }
    start.setUnmeasured(!planner.sizes.measuresNextMap());
    if (planner.rebuilds(attempt)) {
      start.setRecipes(context.store.recipesOn(input(task), floor));
    }
    List<Session> neighbours =
        context.sharing.neighbours(attempt.worker).stream().map(each -> each.session).toList();
    if (!neighbours.isEmpty()) {
      input(task).stream().distinct().forEach(object -> addIfNear(object, neighbours, start));
    }
    return start.addAllBandFloors(planner.exchange.placeFor(attempt.worker));
  }

  private Repeat repeat(Attempt attempt) {
    boolean hasRival = planner.claims.contested(attempt.task);
    return context.times.repeats(job.id()).of(attempt.task, attempt.replaces != 0, hasRival);
  }

  private List<Long> input(TaskName map) {
    return Tasks.objects(
        map.getSplitsList().stream().flatMap(s -> job.splits.chunks(s).stream()).toList());
  }

  /**
   * Saves the peer a question, and the network the bytes. One more holder is there to fall over to.
   */
  private void addIfNear(long object, List<Session> neighbours, StartAttempt.Builder start) {
    List<Session> holders = new ArrayList<>(context.store.presentHolders(object));
    holders.removeIf(holder -> holder.quiet(context.now()));
    holders.sort(Comparator.comparing(holder -> !neighbours.contains(holder)));
    if (holders.isEmpty() || !neighbours.contains(holders.getFirst())) {
      return;
    }
    Locations.Builder known = start.getRecipesBuilder();
    Location.Builder location = known.addLocationsBuilder().setNearest(known.getPeersCount());
    location.setNearestFolder(holders.getFirst().info().getObjectsFolder());
    location.getObjectBuilder().setId(object);
    for (Session holder : holders.subList(0, Math.min(2, holders.size()))) {
      location.addPresent(known.getPeersCount());
      known.addPeers(holder.info().getContact());
    }
  }

  void left(WorkerState worker) {
    informed.remove(worker);
  }
}
