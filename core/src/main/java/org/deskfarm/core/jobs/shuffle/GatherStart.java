package org.deskfarm.core.jobs.shuffle;

import java.util.List;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.Band;

/**
 * When a band's ranges get their homes: as late as leaves time to gather before the last map. Fewer
 * homes then leave with their pieces, reads are larger, and the maps have shown which PCs are quick
 * (journal/short-tails.md).
 */
final class GatherStart {
  /** Beyond this for each home, runs would have left their holders' caches when they are read. */
  private static final double CACHED_BYTES = 300_000_000;

  /** A third of a port, since the maps' runs have the rest. */
  private static final double BYTES_PER_MILLI = 35_000;

  /** For the orders, the feed and the connections. */
  private static final double SETTING_UP_MILLIS = 1_000;

  /** The last maps may take any time, so their rate says little. */
  private static final double LATEST = 0.8;

  private final LoggedJob job;
  private final Bands bands;
  private final long since;
  private final double mappedBefore;

  /** As bits. */
  private int begun;

  GatherStart(LoggedJob job, Bands bands, long now) {
    this.job = job;
    this.bands = bands;
    since = now;
    mappedBefore = job.shuffle.laidOut() ? job.winners.mapped() : 0;
  }

  /** Under an earlier leader. */
  void hasBegun(Band band) {
    begun |= 1 << band.getNumber();
  }

  /** {@code readers} are the peers that its ranges would be shared between. */
  boolean isDue(Band band, List<WorkerState> readers, long now) {
    double mapped = job.winners.mapped(band.getNumber());
    if (mapped > 0
        && !readers.isEmpty()
        && (job.kept.hasBase() || mapped >= LATEST || timeIsShort(band, readers, mapped, now))) {
      hasBegun(band);
    }
    return mapped > 0 && (begun >> band.getNumber() & 1) != 0;
  }

  private boolean timeIsShort(Band band, List<WorkerState> readers, double mapped, long now) {
    double all = job.winners.mapped();
    double bytes = job.history.shuffleBytes() / all * job.shuffle.share(1 << band.getNumber());
    double each = bytes / Math.min(band.getRanges(), readers.size());
    double millis = each / BYTES_PER_MILLI;
    if (job.shuffle.floors().isEmpty() && Integer.bitCount(bands.workingZones()) > 1) {
      // Two like zones each send the other a quarter of it.
      double link = bands.zones.bytesPerSecond(bands.zones.of(readers.getFirst()));
      millis = Math.max(millis, 1_000 * bytes / 2 / link);
    }
    return each > CACHED_BYTES
        || (now - since) * (1 - mapped) <= (SETTING_UP_MILLIS + millis) * (all - mappedBefore);
  }
}
