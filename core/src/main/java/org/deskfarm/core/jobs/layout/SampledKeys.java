package org.deskfarm.core.jobs.layout;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Boundary;

/**
 * A weighted sample of a job's keys, and the boundaries that cut its partitions into even ranges.
 * Where the sample has places inside groups, a busy group is cut too.
 *
 * <p>With thousands of ranges, a sample has too few keys in each to size it. But where groups are
 * hashed to partitions one by one, partitions differ only in their busy keys. So the keys that were
 * drawn once are pooled, and stand for the light keys of every partition.
 */
public final class SampledKeys {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** The pool is reduced to this many quantiles for each range of a partition. */
  private static final int QUANTILES_PER_RANGE = 12;

  /** A group of under so many ranges ends in time if it starts first, and needs no merge. */
  private static final double LEAST_SPLIT = 1.25;

  /**
   * With so many for each range, a group of two ranges is taken for under one once in 5,000 times.
   */
  private static final int TELLING_DRAWS = 20;

  /** What can't be cut, and is this part of a range, gets no neighbours. */
  private static final double LEAST_ALONE = 0.75;

  /** One order carries all of a group's summaries. */
  private static final int MOST_SEGMENTS = 1_000;

  /**
   * A place in a partition, and the bytes that it stands for. It is in a group if that is shorter.
   */
  private record Draw(ByteString key, ByteString group, double bytes) {}

  private final int partitions;
  private final boolean hashed;
  private final Map<Integer, Map<ByteString, List<Draw>>> byPartition = new HashMap<>();
  private final NavigableMap<ByteString, Draw> pool = new TreeMap<>(ORDER);
  private int draws;
  private double drawnBytes;
  private double pooledBytes;
  private int mostDrawsOfAGroup;

  public SampledKeys(int partitions, boolean hashed) {
    this.partitions = partitions;
    this.hashed = hashed && partitions > 1;
  }

  /** The key was drawn, and stands for this many bytes. */
  public void add(Boundary drawn, double bytes) {
    var draw = new Draw(drawn.getKey(), KeyRanges.group(drawn), bytes);
    this.draws++;
    drawnBytes += bytes;
    var own = byPartition.computeIfAbsent(drawn.getPartition(), _ -> new TreeMap<>(ORDER));
    List<Draw> draws = own.get(draw.group);
    if (draws == null) {
      draws = new ArrayList<>(2);
      if (hashed && pool.putIfAbsent(draw.group, draw) == null) {
        pooledBytes += bytes;
        return;
      } else if (hashed) {
        draws.add(pool.remove(draw.group));
        pooledBytes -= draws.getFirst().bytes;
      }
      own.put(draw.group, draws);
    }
    draws.add(draw);
    mostDrawsOfAGroup = Math.max(mostDrawsOfAGroup, draws.size());
  }

  /** Whether the draws so far show that the partitions are alike, and that no group needs a cut. */
  public boolean showsNoBusyGroup(double share) {
    return hashed
        && drawnBytes * TELLING_DRAWS <= share * draws
        && drawnBytes * mostDrawsOfAGroup < share * draws;
  }

  /** Cuts each partition into equal ranges of about {@code share} bytes. */
  public List<Boundary> boundaries(double share) {
    List<Draw> light = lightKeys(share);
    List<Boundary> cuts = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      List<Draw> places = new ArrayList<>(light);
      byPartition
          .getOrDefault(partition, Map.of())
          .values()
          .forEach(group -> places.addAll(places(group, share)));
      places.sort(Comparator.comparing(Draw::key, ORDER));
      cut(partition, places, share, cuts);
    }
    return KeyRanges.withMerges(cuts);
  }

  /** Where a group may be cut, starting with its first record. */
  private static List<Draw> places(List<Draw> group, double share) {
    double bytes = bytes(group);
    if (bytes < LEAST_SPLIT * share) {
      return List.of(new Draw(group.getFirst().group, group.getFirst().group, bytes));
    }
    group.sort(Comparator.comparing(Draw::key, ORDER));
    return quantiles(group, bytes / MOST_SEGMENTS, 1);
  }

  /** One partition's part of the pool. */
  private List<Draw> lightKeys(double share) {
    double step = Math.min(pooledBytes, share * partitions) / QUANTILES_PER_RANGE;
    return quantiles(pool.values(), step, 1.0 / partitions);
  }

  /** Joins rising draws into lots of at least {@code step} bytes, and scales those. */
  private static List<Draw> quantiles(Iterable<Draw> draws, double step, double scale) {
    List<Draw> lots = new ArrayList<>();
    Draw first = null;
    ByteString last = ByteString.EMPTY;
    double bytes = 0;
    for (Draw draw : draws) {
      if (first != null && bytes >= step && !draw.key.equals(last)) {
        lots.add(new Draw(first.key, first.group, bytes * scale));
        first = null;
        bytes = 0;
      }
      first = first == null ? draw : first;
      last = draw.key;
      bytes += draw.bytes;
    }
    if (first != null) {
      lots.add(new Draw(first.key, first.group, bytes * scale));
    }
    return lots;
  }

  private static void cut(int partition, List<Draw> places, double share, List<Boundary> cuts) {
    double size = bytes(places);
    // Rounding up a little keeps every range well under one and a half shares.
    long ranges = (long) (size / share + 0.7);
    ByteString previous = ByteString.EMPTY;
    double below = 0;
    long passed = 0;
    boolean afterAlone = false;
    for (Draw place : places) {
      long reached = Math.min(ranges - 1, (long) (ranges * (below + place.bytes / 2) / size));
      boolean alone = place.bytes >= LEAST_ALONE * share;
      if ((reached > passed || (ranges > 1 && (alone || afterAlone))) && below > 0) {
        var cut = Boundary.newBuilder().setPartition(partition);
        if (!place.group.equals(previous)) {
          cuts.add(cut.setKey(place.group).build());
        } else if (place.key.size() > place.group.size()) {
          cuts.add(cut.setKey(place.key).setGroupBytes(place.group.size()).build());
        }
      }
      passed = Math.max(passed, reached);
      below += place.bytes;
      previous = place.group;
      afterAlone = alone;
    }
  }

  private static double bytes(Iterable<Draw> draws) {
    double bytes = 0;
    for (Draw draw : draws) {
      bytes += draw.bytes;
    }
    return bytes;
  }
}
