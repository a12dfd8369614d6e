package org.deskfarm.core.jobs.shuffle;

import java.util.Arrays;
import java.util.List;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.layout.JobZones;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Shuffle;

/**
 * Books the links between a site's floors for the ranges that leave their homes. Each is fetched
 * from all floors again, so thousands at once would arrive long after their homes had reduced them.
 */
final class Regathering {
  private final LoggedJob job;
  private final SchedulerContext context;
  private final JobZones zones;
  private final RangeSizes sizes;

  /** By band. */
  private final double[] bookedUntil = new double[Shuffle.MOST_BANDS];

  Regathering(LoggedJob job, SchedulerContext context, JobZones zones, RangeSizes sizes) {
    this.job = job;
    this.context = context;
    this.zones = zones;
    this.sizes = sizes;
    Arrays.fill(bookedUntil, Double.NEGATIVE_INFINITY);
  }

  /** For how long the links of the range's band are booked already. */
  double waitMillis(int range) {
    return Math.max(0, bookedUntil[job.shuffle.bandOf(range).getNumber()] - context.now());
  }

  /** Whether another peer would have the range before its home, which needs so long, begins it. */
  boolean beats(int range, double homeMillis) {
    double millis = waitMillis(range) + sizes.bytes(range) / HomeTable.GATHERED_BYTES_PER_MILLI;
    return linksMillis(range) == 0 || millis <= homeMillis;
  }

  void book(int range) {
    bookedUntil[job.shuffle.bandOf(range).getNumber()] =
        context.now() + waitMillis(range) + linksMillis(range);
  }

  /** 0 where the range's zone has no floors' links to cross. */
  private double linksMillis(int range) {
    List<String> places = job.shuffle.floors();
    return places.isEmpty()
        ? 0
        : 1000.0
            * sizes.bytes(range)
            / zones.floorsBytesPerSecond(places.get(job.shuffle.bandOf(range).getNumber()));
  }
}
