package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapOutput;

/** Chooses boundaries that give ranges of about equal size, from the sections of a few maps. */
final class Quantiles {
  /** A smaller range would cost more to start than to reduce. */
  private static final long LEAST_RANGE_BYTES = 1_000_000;

  private Quantiles() {}

  /** {@code mapped} is the part of the job's input that the sample was made from. */
  static List<Boundary> of(List<MapOutput> sample, double mapped, int partitions, int wanted) {
    NavigableMap<Boundary, Long> bytesEndingAt = new TreeMap<>(KeyRanges.ORDER);
    long[] partitionBytes = new long[partitions];
    long total = 0;
    for (MapOutput map : sample) {
      var sections = new KeyRanges(partitions, map.getBoundariesList());
      for (int section = 0; section < sections.count(); section++) {
        long bytes = map.getSectionBytes(section);
        bytesEndingAt.merge(sections.end(section), bytes, Long::sum);
        partitionBytes[sections.partition(section)] += bytes;
        total += bytes;
      }
    }
    double share = Math.max((double) total / wanted, LEAST_RANGE_BYTES * mapped);

    List<Boundary> chosen = new ArrayList<>();
    long below = 0;
    long passed = 0;
    for (Map.Entry<Boundary, Long> end : bytesEndingAt.entrySet()) {
      if (end.getKey().getKey().isEmpty()) {
        // The next partition starts here.
        below = 0;
        passed = 0;
        continue;
      }
      below += end.getValue();
      long size = partitionBytes[end.getKey().getPartition()];
      long ranges = Math.round(size / share);
      long reached = Math.min(ranges - 1, (long) ((double) ranges * below / size));
      if (reached > passed) {
        chosen.add(end.getKey());
        passed = reached;
      }
    }
    return chosen;
  }
}
