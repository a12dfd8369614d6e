package org.deskfarm.core.jobs.shuffle;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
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
    Map<String, List<WorkerState>> byZone = index.zones.review(context.eligible.of(job));
    // A band's runs have all their copies in its zone.
    List<BandShares.Zone> fit =
        byZone.values().stream()
            .filter(workers -> workers.size() >= Replication.COPIES)
            .map(workers -> describe(workers, index))
            .sorted(Comparator.comparingDouble(zone -> -zone.slots() * zone.reach()))
            .toList();
    List<BandShares.Zone> zones =
        fit.stream()
            .filter(zone -> index.zones.hasOwnBit(zone.name()))
            .limit(Math.min(Shuffle.MOST_BANDS, ranges))
            .toList();
    var everywhere =
        new BandShares(
            fit,
            job.history.inputBytes(),
            shuffleBytes,
            index.count(reach -> reach == 0) / Math.max(1.0, index.count(_ -> true)),
            Bands.mapsAlikeEverywhere(job.spec));
    if (byZone.size() < 2
        || zones.isEmpty()
        || (fit.size() == byZone.size() && everywhere.oneBandWillDo())) {
      return layout.addBandRanges(ranges).build();
    }
    BandShares model = everywhere.among(zones);
    double[] shares = model.best();
    // Among many zones nearly every byte crosses anyway, and one band uses the links of them all.
    if (fit.size() > Shuffle.MOST_BANDS
        && everywhere.secondsWithOneBand() <= model.seconds(shares)) {
      return layout.addBandRanges(ranges).build();
    }
    double below = 0;
    int first = 0;
    for (int i = 0; i < shares.length; i++) {
      below += shares[i];
      int end = i == shares.length - 1 ? ranges : (int) Math.round(below * ranges);
      if (end > first) {
        layout.addBandRanges(end - first).addFloors(zones.get(i).name());
      }
      first = end;
    }
    return layout.build();
  }

  private static BandShares.Zone describe(List<WorkerState> workers, SplitIndex index) {
    String name = index.zones.of(workers.getFirst());
    int bit = index.zones.bit(name);
    return new BandShares.Zone(
        name,
        (int) workers.stream().map(worker -> worker.session.info().getMachine()).distinct().count(),
        Math.max(
            1, workers.stream().filter(WorkerState::onDuty).mapToInt(WorkerState::slots).sum()),
        workers.stream().mapToLong(worker -> worker.session.disk().getFreeBytes()).sum(),
        index.count(reach -> reach > 0 && (reach & bit) != 0)
            / Math.max(1.0, index.count(_ -> true)),
        index.zones.bytesPerSecond(name));
  }
}
