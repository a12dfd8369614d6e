package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.ShuffleLayout;

/** Lays a job's shuffle out: its key ranges, from a sample if need be, and each floor's band. */
final class LayoutPlanner {
  private LayoutPlanner() {}

  static ShuffleLayout plan(
      Job job, Office office, SplitIndex index, List<Boundary> boundaries, double shuffleBytes) {
    int ranges = job.spec.getReducers() + boundaries.size();
    var layout = ShuffleLayout.newBuilder().addAllBoundaries(boundaries);
    Map<String, List<Hand>> byFloor = new TreeMap<>();
    office
        .hands()
        .forEach(
            hand ->
                byFloor.computeIfAbsent(hand.session.floor(), _ -> new ArrayList<>()).add(hand));
    // A band's runs have all their copies on its floor.
    List<BandShares.Floor> floors =
        byFloor.values().stream()
            .filter(hands -> hands.size() >= Replication.COPIES)
            .map(hands -> describe(hands, office, index))
            .sorted(Comparator.comparingDouble(floor -> -floor.slots() * floor.reach()))
            .limit(Math.min(Shuffle.MOST_BANDS, ranges))
            .toList();
    if (byFloor.size() < 2 || floors.isEmpty()) {
      return layout.addBandRanges(ranges).build();
    }
    double trunk = office.trunk.bytesPerSecond();
    double[] shares =
        new BandShares(floors, job.story.inputBytes(), shuffleBytes, trunk, job.spec.getPureMap())
            .best();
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

  private static BandShares.Floor describe(List<Hand> hands, Office office, SplitIndex index) {
    String name = hands.getFirst().session.floor();
    int bit = office.floorBit(name);
    return new BandShares.Floor(
        name,
        hands.size(),
        hands.stream().mapToInt(Hand::slots).sum(),
        hands.stream().mapToLong(hand -> hand.session.disk().getFreeBytes()).sum(),
        index.count(reach -> reach > 0 && (reach & bit) != 0)
            / Math.max(1.0, index.count(_ -> true)));
  }
}
