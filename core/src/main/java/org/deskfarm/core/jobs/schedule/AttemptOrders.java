package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.BoundaryPacking;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.PackedBoundaries;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/** Words the orders that start one job's attempts. */
final class AttemptOrders {
  private static final long ADVICE_MILLIS = 5_000;
  private static final long USUAL_CHUNK_BYTES = 5_000_000;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Planner planner;
  private final ShippingTree shippers;

  /** The peers that have been sent the boundaries of the ranges. */
  private final Set<WorkerState> informed = new HashSet<>();

  private @Nullable PackedBoundaries boundaries;

  AttemptOrders(LoggedJob job, SchedulerContext context, Planner planner) {
    this.job = job;
    this.context = context;
    this.planner = planner;
    shippers = new ShippingTree(job.spec, context);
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
            .setPriority(job.spec.getPriority())
            .setGuest(
                Guests.admit(job, planner)
                    && !attempt.ahead
                    && !attempt.leased
                    && attempt.worker.load(context.now()) > attempt.worker.slots())
            .setLicensed(job.spec.getAtOnce() > 0)
            .setOutputStays(planner.outputStays());
    WorkerState shipper = shippers.of(attempt.worker);
    if (shipper != null) {
      start.setShipper(shipper.session.info().getContact());
    }
    if (task.hasRange()) {
      planner.exchange.reducing(attempt);
      adviseOnOutput(attempt.worker, start);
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
    if (job.spec.getProgram().getShares() > 0) {
      // Only the very same task can take the place of a winner.
      start.getTaskBuilder().getMapBuilder().setMayStopEarly(attempt.replaces == 0);
    }
    start.setUnmeasured(!planner.sizes.measuresNextMap());
    boolean rebuilds = planner.rebuilds(attempt);
    if (rebuilds) {
      start.setRecipes(context.store.recipesOn(input(task), floor));
    }
    List<WorkerState> neighbours = context.sharing.neighbours(attempt.worker);
    // A leased map must find its input while there is no leader to ask, and a rerun has no time to.
    boolean anywhere = (attempt.leased || attempt.replaces != 0) && !rebuilds;
    if (anywhere || !neighbours.isEmpty()) {
      for (long object : input(task)) {
        addHolders(object, attempt.worker, anywhere, start);
      }
    }
    return start.addAllBandFloors(planner.exchange.placeFor(attempt.worker));
  }

  /** Advice would go stale during a long reduce, which loses little by asking. */
  private void adviseOnOutput(WorkerState writer, StartAttempt.Builder start) {
    if (planner.reduces.usualMillis() < ADVICE_MILLIS
        && context.sessionManager.settled()
        && !writer.session.info().getStoresNothing()) {
      var wish = Place.newBuilder().setPurpose(Purpose.FILE);
      if (start.getOutputStays()) {
        wish.setFloor(writer.session.floor());
      }
      start.addAllOutputTargets(
          context.store.advise(wish.setSize(USUAL_CHUNK_BYTES).build(), writer.session));
    }
  }

  private Repeat repeat(Attempt attempt) {
    boolean hasRival = planner.claims.contested(attempt.task);
    return context
        .times
        .repeats(job.id())
        .begin(
            attempt.task,
            attempt.replaces != 0,
            hasRival,
            attempt.worker.name(),
            attempt.startedAt);
  }

  private List<Long> input(TaskName map) {
    Set<Long> objects = new LinkedHashSet<>();
    for (int split : map.getSplitsList()) {
      if (job.splits.likelyReadsOneObject(split)) {
        objects.add(job.splits.likelyObject(split));
        continue;
      }
      for (Chunk chunk : job.splits.chunks(split)) {
        objects.add(chunk.getObject().getId());
      }
    }
    return List.copyOf(objects);
  }

  /** Saves the peer a question. A holder on its own machine saves the network the bytes too. */
  private void addHolders(
      long object, WorkerState reader, boolean anywhere, StartAttempt.Builder start) {
    List<Session> holders = context.store.presentHolders(object);
    if (holders.contains(reader.session)) {
      return;
    }
    holders = new ArrayList<>(holders);
    holders.removeIf(holder -> holder.quiet(context.now()));
    Session near = null;
    for (WorkerState neighbour : context.sharing.neighbours(reader)) {
      near = near == null && holders.contains(neighbour.session) ? neighbour.session : near;
    }
    if (holders.isEmpty() || (near == null && !anywhere)) {
      return;
    }
    Locations.Builder known = start.getRecipesBuilder();
    Location.Builder location = known.addLocationsBuilder();
    location.getObjectBuilder().setId(object);
    if (near != null) {
      location.setNearest(known.getPeersCount()).setNearestFolder(near.info().getObjectsFolder());
      holders.remove(near);
      // One more is there to fall over to.
      holders = Stream.concat(Stream.of(near), holders.stream().limit(1)).toList();
    }
    for (Session holder : holders) {
      location.addPresent(known.getPeersCount());
      known.addPeers(holder.info().getContact());
    }
  }

  void left(WorkerState worker) {
    informed.remove(worker);
  }
}
