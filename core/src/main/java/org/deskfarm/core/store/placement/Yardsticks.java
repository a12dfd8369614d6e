package org.deskfarm.core.store.placement;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * What the {@link Placer} compares a peer with. They are drawn from samples, and kept until enough
 * copies have been placed to change them a little.
 */
final class Yardsticks {
  private static final int PEERS_PER_COPY = 32;

  private final Members members;
  private final Map<Member.Load, Map<String, Double>> usualLoads = new EnumMap<>(Member.Load.class);
  private long mostFreeBytes;
  private int placed;

  Yardsticks(Members members) {
    this.members = members;
  }

  void placed() {
    if (++placed * PEERS_PER_COPY >= members.reconciledCount()) {
      placed = 0;
      usualLoads.clear();
      mostFreeBytes = 0;
    }
  }

  long mostFreeBytes() {
    if (mostFreeBytes == 0) {
      mostFreeBytes = members.sample().stream().mapToLong(Member::freeBytes).max().orElse(0);
    }
    return mostFreeBytes;
  }

  /** The median on a floor that has a peer present. */
  double usualLoad(String floor, Member.Load load) {
    return usualLoads
        .computeIfAbsent(load, _ -> new HashMap<>())
        .computeIfAbsent(floor, _ -> median(floor, load));
  }

  private double median(String floor, Member.Load load) {
    double[] loads =
        members.sample(floor).stream().mapToDouble(each -> each.given(load)).sorted().toArray();
    return loads[loads.length / 2];
  }
}
