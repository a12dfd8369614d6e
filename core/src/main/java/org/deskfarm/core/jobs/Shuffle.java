package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.EarlyMap;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.WinningMap;

/**
 * What the log knows of a job's shuffle: the key ranges that it is reduced in, and which sections
 * of each winning map's output hold them.
 *
 * <p>A job whose partitions may be split starts without ranges. Its early maps cut their outputs at
 * boundaries of their own, and those are the sample from which the ranges are chosen, once and for
 * all. Later maps write one section for each range.
 */
final class Shuffle {
  /** The sample is this many maps, or half of the input if that is less. */
  private static final int SAMPLED_MAPS = 16;

  private final int partitions;
  private final List<EarlyMap> early;
  private final List<WinningMap> feed;
  private int wantedRanges;
  private KeyRanges ranges;
  private long[] bytes;

  Shuffle(int partitions, ShuffleImage image) {
    this.partitions = partitions;
    early = new ArrayList<>(image.getEarlyList());
    feed = new ArrayList<>(image.getFeedList());
    wantedRanges = image.getWantedRanges();
    ranges = new KeyRanges(partitions, image.getBoundariesList());
    long[] saved = image.getRangeBytesList().stream().mapToLong(Long::longValue).toArray();
    bytes = Arrays.copyOf(saved, ranges.count());
  }

  ShuffleImage.Builder image() {
    return ShuffleImage.newBuilder()
        .setWantedRanges(wantedRanges)
        .addAllEarly(early)
        .addAllBoundaries(ranges.boundaries())
        .addAllFeed(feed)
        .addAllRangeBytes(Arrays.stream(bytes).boxed().toList());
  }

  /** About how many ranges are still to be chosen; 0 once the job has its ranges. */
  int wantedRanges() {
    return wantedRanges;
  }

  boolean sampling() {
    return wantedRanges > 0;
  }

  /** The whole partitions, while the job is sampling. */
  KeyRanges ranges() {
    return ranges;
  }

  /** Every map output that has won, in the order of the log. Empty while the job is sampling. */
  List<WinningMap> feed() {
    return feed;
  }

  /** Roughly what the winning maps hold of a range. */
  long bytes(int range) {
    return bytes[range];
  }

  /** Of all ranges. */
  long bytes() {
    return Arrays.stream(bytes).sum();
  }

  long largestRange() {
    return Arrays.stream(bytes).max().orElse(0);
  }

  void instruct(MapTask.Builder map) {
    map.setWantedRanges(wantedRanges).addAllBoundaries(ranges.boundaries());
  }

  ReduceTask reduce(int range) {
    return ReduceTask.newBuilder()
        .setPartition(ranges.partition(range))
        .setFrom(ranges.start(range).getKey())
        .setTo(ranges.end(range).getKey())
        .build();
  }

  /** Whether a map's output has a section for each of the job's ranges, or for each of its own. */
  boolean fits(MapOutput output) {
    return followsRanges(output)
        || (KeyRanges.valid(partitions, output.getBoundariesList())
            && output.getSectionBytesCount() == partitions + output.getBoundariesCount());
  }

  /**
   * Takes in a winning map's output.
   *
   * @param first false if it replaces an earlier output of the same map
   * @param mapped the part of the input that has been won, from 0 to 1
   */
  void won(int index, MapOutput output, boolean first, double mapped) {
    if (!sampling()) {
      offer(index, output, first);
      return;
    }
    early.add(EarlyMap.newBuilder().setIndex(index).setOutput(output).build());
    if (early.size() >= SAMPLED_MAPS || mapped >= 0.5) {
      List<MapOutput> sample = early.stream().map(EarlyMap::getOutput).toList();
      ranges = new KeyRanges(partitions, Quantiles.of(sample, mapped, partitions, wantedRanges));
      bytes = new long[ranges.count()];
      wantedRanges = 0;
      early.forEach(map -> offer(map.getIndex(), map.getOutput(), true));
      early.clear();
    }
  }

  private boolean followsRanges(MapOutput output) {
    return output.getBoundariesCount() == 0 && output.getSectionBytesCount() == ranges.count();
  }

  private void offer(int index, MapOutput output, boolean first) {
    var map =
        WinningMap.newBuilder()
            .setIndex(index)
            .setObject(output.getObject().getId())
            .setDigest(output.getDigest());
    boolean follows = followsRanges(output);
    KeyRanges sections = follows ? ranges : new KeyRanges(partitions, output.getBoundariesList());
    for (int range = 0; !follows && range < ranges.count(); range++) {
      map.addFirstSection(sections.at(ranges.start(range)));
      map.addLastSection(sections.before(ranges.end(range)));
    }
    feed.add(map.build());
    for (int section = 0; first && section < sections.count(); section++) {
      int range = follows ? section : ranges.at(sections.start(section));
      bytes[range] += output.getSectionBytes(section);
    }
  }
}
