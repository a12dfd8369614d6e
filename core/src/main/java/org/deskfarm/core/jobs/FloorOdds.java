package org.deskfarm.core.jobs;

import java.util.List;
import org.deskfarm.format.wire.Winner;

/**
 * Estimates how long the rest of a job would take on one floor, from a sample of what that floor
 * lacks. Estimates are for each byte of the job's shuffle, and only good for comparing floors.
 */
final class FloorOdds {
  private static final int SAMPLE = 256;

  /** In maps. A rebuild reads a whole parity group. */
  private static final double REBUILD_COST = 3;

  /** Beside all the maps. */
  private static final double REDUCE_COST = 0.5;

  private final Job job;
  private final Office office;
  private final Backlog backlog;

  FloorOdds(Job job, Office office, Backlog backlog) {
    this.job = job;
    this.office = office;
    this.backlog = backlog;
  }

  /** Both rates are in bytes of map output a second. */
  double cost(String floor, double slotRate, double trunkRate) {
    double won = (double) job.winners.splitsWon() / Math.max(1, job.splits.count());
    double unreduced =
        1 - (double) job.winners.reduces().size() / Math.max(1, job.winners.reduceTasks());
    double work = (1 - won) + REDUCE_COST * unreduced;
    double crossing = won * unreduced * shareOfOutputsOff(floor);
    int[] splits = backlog.pendingSplits().limit(SAMPLE).toArray();
    for (int split : splits) {
      if (!backlog.onFloor(split, floor)) {
        double share = (1 - won) / splits.length;
        if (backlog.rebuildableOn(split, floor)) {
          work += REBUILD_COST * share;
        } else {
          crossing += share;
        }
      }
    }
    return work / (slots(floor) * slotRate) + crossing / trunkRate;
  }

  private double shareOfOutputsOff(String floor) {
    List<Winner> sample = job.winners.maps().stream().limit(SAMPLE).toList();
    return (double) sample.stream().filter(map -> !onFloor(map, floor)).count()
        / Math.max(1, sample.size());
  }

  private boolean onFloor(Winner map, String floor) {
    return Tasks.objects(map.getOutput()).stream()
        .flatMap(object -> office.store.presentHolders(object).stream())
        .anyMatch(holder -> holder.floor().equals(floor));
  }

  /** A peer that works for another job would be shared with it. */
  private double slots(String floor) {
    return office.hands().stream()
        .filter(hand -> hand.session.floor().equals(floor))
        .mapToDouble(
            hand -> hand.slots() / (hand.attemptsOf(job.id()) < hand.attempts.size() ? 2.0 : 1))
        .sum();
  }
}
