package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Shuffle;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.ShuffleLayout;

/** Lays a job's shuffle out: its key ranges, from a sample if need be, and each floor's band. */
public final class LayoutPlanner {
  private LayoutPlanner() {}

  public static ShuffleLayout plan(
      LoggedJob job,
      SchedulerContext context,
      SplitIndex index,
      List<Boundary> boundaries,
      double shuffleBytes) {
    int ranges = job.spec.getReducers() + boundaries.size();
    var layout = ShuffleLayout.newBuilder().addAllBoundaries(boundaries);
    Map<String, List<WorkerState>> byFloor = new TreeMap<>();
    context
        .eligible
        .of(job)
        .forEach(
            worker ->
                byFloor
                    .computeIfAbsent(worker.session.floor(), _ -> new ArrayList<>())
                    .add(worker));
    // A band's runs have all their copies on its floor.
    List<BandShares.Floor> floors =
        byFloor.values().stream()
            .filter(workers -> workers.size() >= Replication.COPIES)
            .map(workers -> describe(workers, context, index))
            .sorted(Comparator.comparingDouble(floor -> -floor.slots() * floor.reach()))
            .limit(Math.min(Shuffle.MOST_BANDS, ranges))
            .toList();
    double trunk = context.trunk.bytesPerSecond();
    double orphans = index.count(reach -> reach == 0) / Math.max(1.0, index.count(_ -> true));
    var model =
        new BandShares(
            floors,
            job.history.inputBytes(),
            shuffleBytes,
            orphans,
            trunk,
            Bands.mapsAlikeEverywhere(job.spec));
    if (byFloor.size() < 2
        || floors.isEmpty()
        || (floors.size() == byFloor.size() && model.oneBandWillDo())) {
      return layout.addBandRanges(ranges).build();
    }
    double[] shares = model.best();
    double below = 0;
    int first = 0;
    for (int i = 0; i < shares.length; i++) {
      below += shares[i];
      int end = i == shares.length - 1 ? ranges : (int) Math.round(below * ranges);
      if (end > first) {
        layout.addBandRanges(end - first).addFloors(floors.get(i).name());
      }
      first = end;
    }
    return layout.build();
  }

  private static BandShares.Floor describe(
      List<WorkerState> workers, SchedulerContext context, SplitIndex index) {
    String name = workers.getFirst().session.floor();
    int bit = context.floorBit(name);
    return new BandShares.Floor(
        name,
        (int) workers.stream().map(worker -> worker.session.info().getMachine()).distinct().count(),
        Math.max(
            1, workers.stream().filter(WorkerState::onDuty).mapToInt(WorkerState::slots).sum()),
        workers.stream().mapToLong(worker -> worker.session.disk().getFreeBytes()).sum(),
        index.count(reach -> reach > 0 && (reach & bit) != 0)
            / Math.max(1.0, index.count(_ -> true)));
  }
}
