package org.deskfarm.core.jobs;

import java.util.HashSet;
import java.util.Set;

/**
 * Paces the maps that other floors run for a job that keeps to one. Each sends its output across
 * once, as its copies, so only as many run as keep the link busy. More would finish no sooner, and
 * would hold splits that the job's own floor could have rebuilt meanwhile.
 */
final class Ferry {
  private static final int FEWEST = 2;

  /** The link has this much waiting for it, so that it isn't idle while a map is handed out. */
  private static final double QUEUE_MILLIS = 600;

  /** The job's own floor counts on only this much of the link, as peers go on leaving. */
  private static final double RELIED_ON = 0.5;

  private final HomeFloor floor;
  private final Pace maps;
  private final Set<Attempt> aboard = new HashSet<>();

  Ferry(HomeFloor floor, Pace maps) {
    this.floor = floor;
    this.maps = maps;
  }

  void started(Attempt attempt) {
    if (!floor.includes(attempt.hand)) {
      aboard.add(attempt);
    }
  }

  void ended(Attempt attempt) {
    aboard.remove(attempt);
  }

  boolean hasRoom() {
    double queued = maps.known() ? QUEUE_MILLIS / Math.max(1, maps.meanMillis()) : 0;
    return aboard.size() < Math.max(FEWEST, floor.slotsThatTrunkCarries() * (1 + queued));
  }

  /** The share of the remaining maps that it will have done by the time the rest are. */
  double share() {
    return floor.floor() == null ? 0 : RELIED_ON * floor.slotsThatTrunkCarries() / floor.slots();
  }
}
