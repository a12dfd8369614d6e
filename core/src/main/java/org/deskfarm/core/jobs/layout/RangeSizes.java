package org.deskfarm.core.jobs.layout;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Shuffle;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.MapOutput;

/** About how large each of a job's ranges is, going by the maps that this leader saw finish. */
public final class RangeSizes {
  /** Maps report about so many sizes each, on average: at first, and once the sample is large. */
  private static final int SIZES_PER_MAP = 1_000;

  private static final int SIZES_PER_LATER_MAP = 100;
  private static final int LARGE_SAMPLE_MAPS = 1_000;

  /** These all report, so that every band soon has its sizes. */
  private static final int FIRST_MAPS = 32;

  private final LoggedJob job;
  private final LongArrayList seen = new LongArrayList();
  private final long[] seenInBand = new long[Shuffle.MOST_BANDS];

  private int maps;

  public RangeSizes(LoggedJob job) {
    this.job = job;
  }

  /** Whether the map that is about to start should report its sections' sizes. */
  public boolean measuresNextMap() {
    int sizes = maps < LARGE_SAMPLE_MAPS ? SIZES_PER_MAP : SIZES_PER_LATER_MAP;
    return maps++ % Math.max(1, job.shuffle.ranges().count() / sizes) == 0 || maps <= FIRST_MAPS;
  }

  public void add(MapOutput run) {
    int first = job.shuffle.bands().get(run.getBand()).getFirstRange();
    seen.size(job.shuffle.ranges().count());
    long[] sizes = seen.elements();
    long all = 0;
    for (int section = 0, count = run.getSectionBytesCount(); section < count; section++) {
      long bytes = run.getSectionBytes(section);
      sizes[first + section] += bytes;
      all += bytes;
    }
    seenInBand[run.getBand()] += all;
  }

  /** What the maps that have won so far hold of it. */
  public long bytes(int range) {
    if (job.kept.hasBase()) {
      // It is most of the range, and a far better guide than one day's maps.
      return job.kept.base(range).stream().mapToLong(run -> run.getObject().getSize()).sum();
    }
    Band band = job.shuffle.bandOf(range);
    long all = seenInBand[band.getNumber()];
    return all == 0
        ? mean()
        : (long) ((double) seen.getLong(range) / all * band.getRanges() * mean());
  }

  public long mean() {
    return job.history.shuffleBytes() / Math.max(1, job.shuffle.ranges().count());
  }
}
