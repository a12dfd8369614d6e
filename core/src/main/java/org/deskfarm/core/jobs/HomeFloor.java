package org.deskfarm.core.jobs;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.format.wire.JobFigures;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a job to one floor when the link between floors, not the number of slots, would set its
 * time. Nearly every chunk has a copy on each floor, so then almost nothing has to cross.
 */
final class HomeFloor {
  /** A job that is spread over two floors sends a quarter of its shuffle each way. */
  private static final int SHUFFLE_PER_CROSSING = 4;

  private final Job job;
  private final Office office;
  private @Nullable String floor;

  HomeFloor(Job job, Office office) {
    this.job = job;
    this.office = office;
  }

  /** Null while the job uses every floor. */
  @Nullable String floor() {
    return floor;
  }

  boolean includes(Hand hand) {
    return floor == null || floor.equals(hand.session.floor());
  }

  /** A floor is chosen as soon as finished maps show the need, and kept while it can do the job. */
  void review(Homes homes) {
    Map<String, Integer> slots = new TreeMap<>();
    long trunkBytesPerSecond = Long.MAX_VALUE;
    for (Hand hand : office.hands()) {
      slots.merge(hand.session.floor(), hand.slots(), Integer::sum);
      long trunk = hand.session.info().getTrunkBitsPerSecond() / Byte.SIZE;
      trunkBytesPerSecond = trunk == 0 ? trunkBytesPerSecond : Math.min(trunkBytesPerSecond, trunk);
    }
    JobFigures figures = job.story.status().getFigures();
    double perSlot =
        1000.0 * figures.getShuffleBytes() / Math.max(1, figures.getMapTimes().getRunMillis());
    double slotsToFillTrunk = SHUFFLE_PER_CROSSING * (double) trunkBytesPerSecond / perSlot;
    if (floor != null && 2 * slots.getOrDefault(floor, 0) < slotsToFillTrunk) {
      floor = null;
    }
    if (floor == null && slots.size() > 1 && worthMoving(homes, slots.keySet())) {
      floor =
          slots.keySet().stream()
              .filter(each -> slots.getOrDefault(each, 0) > slotsToFillTrunk)
              .max(Comparator.comparingInt(homes::rangesOn).thenComparing(slots::get))
              .orElse(null);
    }
  }

  /** Late in a job, what has been gathered on another floor is worth more than the trunk saved. */
  private boolean worthMoving(Homes homes, Set<String> floors) {
    return 2 * job.winners.splitsWon() < job.splits.count()
        || floors.stream().filter(each -> homes.rangesOn(each) > 0).count() < 2;
  }
}
