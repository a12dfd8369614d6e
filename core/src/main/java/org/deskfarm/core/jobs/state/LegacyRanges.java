package org.deskfarm.core.jobs.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.EarlyMap;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.TaskOutput;

/**
 * Replays how release 0.1.0 chose a job's ranges: from its first maps, while their records were
 * applied. Its logs don't hold the ranges themselves, so nothing here may change.
 */
final class LegacyRanges {
  private static final int SAMPLED_MAPS = 16;
  private static final long LEAST_RANGE_BYTES = 1_000_000;

  private LegacyRanges() {}

  /** Takes in a winning map. {@code mapped} is the part of the input that has been won. */
  static void won(ShuffleImage.Builder shuffle, MapOutput output, double mapped, int partitions) {
    shuffle.addEarlyBuilder().setOutput(output);
    if (shuffle.getEarlyCount() >= SAMPLED_MAPS || mapped >= 0.5) {
      List<MapOutput> sample = shuffle.getEarlyList().stream().map(EarlyMap::getOutput).toList();
      shuffle.addAllBoundaries(quantiles(sample, mapped, partitions, shuffle.getWantedRanges()));
      shuffle.clearEarly().clearWantedRanges();
    }
  }

  /** That release's maps wrote one object, where they now write runs. */
  static TaskOutput withRuns(TaskOutput output) {
    return output.hasMap()
        ? output.toBuilder()
            .clearMap()
            .addRuns(output.getMap().toBuilder().clearSectionBytes().clearBoundaries())
            .build()
        : output;
  }

  private static List<Boundary> quantiles(
      List<MapOutput> sample, double mapped, int partitions, int wanted) {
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
