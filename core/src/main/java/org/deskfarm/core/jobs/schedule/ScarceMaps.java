package org.deskfarm.core.jobs.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.format.wire.JobOrder;

/**
 * While peers go, brings a leased map to the front of its lease once its input is down to one
 * holder. Behind seconds of other maps it would often lose that too, and a rebuild reads 32 times
 * as much (journal/renewing-ahead.md).
 */
final class ScarceMaps {
  private static final int MAPS_PER_REVIEW = 2_000;

  /** Nearly every larger map has some scarce split. */
  private static final int FEW_SPLITS = 4;

  private final MapLeases leases;
  private final IntUnaryOperator holders;
  private final Deque<Attempt> unreviewed = new ArrayDeque<>();

  /** {@code holders} counts those of a split that are present. */
  ScarceMaps(MapLeases leases, IntUnaryOperator holders) {
    this.leases = leases;
    this.holders = holders;
  }

  void review(double departureRate) {
    if (departureRate == 0) {
      unreviewed.clear();
      return;
    }
    if (unreviewed.isEmpty()) {
      unreviewed.addAll(leases.all());
    }
    for (int i = 0; i < MAPS_PER_REVIEW && !unreviewed.isEmpty(); i++) {
      Attempt map = unreviewed.remove();
      if (!map.hurried && isScarce(map.task.getSplitsList()) && leases.moveToFront(map)) {
        map.hurried = true;
        map.worker.order(JobOrder.newBuilder().setHurry(map.id));
      }
    }
  }

  private boolean isScarce(List<Integer> splits) {
    return splits.size() <= FEW_SPLITS
        && splits.stream().anyMatch(split -> holders.applyAsInt(split) == 1);
  }
}
