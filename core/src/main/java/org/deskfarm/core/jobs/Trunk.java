package org.deskfarm.core.jobs;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.core.roster.Timing;
import org.deskfarm.format.wire.Reading;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the link between floors whenever it is full. It is full when a floor's readers spend
 * their time waiting for other floors, and little on their own: busy PCs would slow both alike.
 */
final class Trunk {
  private static final Logger log = LoggerFactory.getLogger(Trunk.class);

  static final long WINDOW_MILLIS = 500;

  /** A job that keeps to one floor can't see the link recover, so a measure is soon forgotten. */
  static final long MEMORY_MILLIS = 600_000;

  private static final int FEWEST_READERS = 3;

  /** In a large office, a few readers can't fill the link, however long they wait. */
  private static final int PEERS_PER_READER = 10;

  /** A crowd fetches in bursts, whose far reads end last even if the link has room. */
  private static final long CROWD_FULL_MILLIS = 10_000;

  /** In a window. With less, the other floor is cut off rather than slow. */
  private static final long FEWEST_BYTES = 250_000;

  /** What one floor has read in this window, and in the full windows that led up to it. */
  private static final class Inflow {
    final Set<String> readers = new HashSet<>();
    long nearMillis;
    long farMillis;
    long farBytes;
    long fullMillis;
    long fullBytes;

    void endWindow(long millis, int fewestReaders, long longestNearMillis) {
      boolean full =
          readers.size() >= fewestReaders
              && farBytes >= FEWEST_BYTES
              && 2 * farMillis >= readers.size() * millis
              && 4 * longestNearMillis <= farMillis;
      fullMillis = full ? fullMillis + millis : 0;
      fullBytes = full ? fullBytes + farBytes : 0;
      readers.clear();
      nearMillis = 0;
      farMillis = 0;
      farBytes = 0;
    }
  }

  private final Map<String, Inflow> floors = new TreeMap<>();
  private long windowStart;
  private long measured;
  private long measuredUntil = Long.MIN_VALUE;

  Trunk(long now) {
    windowStart = now;
  }

  /** Each way. {@link Long#MAX_VALUE} if it has not been seen full lately. */
  long bytesPerSecond(long now) {
    return now < measuredUntil ? measured : Long.MAX_VALUE;
  }

  void reported(String peer, String floor, Reading reading) {
    if (!reading.equals(Reading.getDefaultInstance())) {
      Inflow inflow = floors.computeIfAbsent(floor, _ -> new Inflow());
      inflow.readers.add(peer);
      inflow.nearMillis += reading.getNearMillis();
      inflow.farMillis += reading.getFarMillis();
      inflow.farBytes += reading.getFarBytes();
    }
  }

  void tick(long now, int peers) {
    long millis = now - windowStart;
    if (millis < WINDOW_MILLIS) {
      return;
    }
    windowStart = now;
    // Of any floor: if all the data is on busy PCs, only their own floor's readers can show it.
    long longestNear = floors.values().stream().mapToLong(each -> each.nearMillis).max().orElse(0);
    for (Inflow inflow : floors.values()) {
      if (inflow.farBytes * 1000 / millis / 2 > measured) {
        measuredUntil = Long.MIN_VALUE;
      }
      inflow.endWindow(millis, Math.max(FEWEST_READERS, peers / PEERS_PER_READER), longestNear);
      if (inflow.fullMillis > (peers < Timing.CROWD ? millis : CROWD_FULL_MILLIS)) {
        measured = inflow.fullBytes * 1000 / inflow.fullMillis;
        if (now >= measuredUntil) {
          log.info("The link between floors is full at about {} Mb/s", measured / 125_000);
        }
        measuredUntil = now + MEMORY_MILLIS;
      }
    }
  }
}
