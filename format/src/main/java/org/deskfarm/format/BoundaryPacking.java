package org.deskfarm.format;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.PackedBoundaries;

/** Every peer is sent a job's boundaries, and hashed partitions are mostly cut at the same keys. */
public final class BoundaryPacking {
  private static final int NEXT_PARTITION = 0;

  private BoundaryPacking() {}

  public static PackedBoundaries pack(List<Boundary> boundaries) {
    var packed = PackedBoundaries.newBuilder();
    Map<Boundary, Integer> places = new LinkedHashMap<>();
    int partition = 0;
    for (Boundary boundary : boundaries) {
      for (; partition < boundary.getPartition(); partition++) {
        packed.addSteps(NEXT_PARTITION);
      }
      packed.addSteps(
          places.computeIfAbsent(
              boundary.toBuilder().clearPartition().build(), _ -> places.size() + 1));
    }
    return packed.addAllPlaces(places.keySet()).build();
  }

  public static List<Boundary> unpack(PackedBoundaries packed) {
    List<Boundary> boundaries = new ArrayList<>();
    int partition = 0;
    for (int step : packed.getStepsList()) {
      if (step == NEXT_PARTITION) {
        partition++;
      } else {
        boundaries.add(packed.getPlaces(step - 1).toBuilder().setPartition(partition).build());
      }
    }
    return boundaries;
  }
}
