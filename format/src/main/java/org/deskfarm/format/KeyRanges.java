package org.deskfarm.format;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.ReduceTask;

/**
 * A job's partitions, cut at some boundaries into numbered ranges of keys that tile them. With no
 * boundaries, range p is partition p.
 *
 * <p>Boundaries inside a group cut it into <i>segments</i>. Its first such boundary comes twice,
 * and the empty range between the two is its <i>merge</i>. So the group's lines have their place in
 * the part.
 */
public final class KeyRanges {
  public static final Comparator<Boundary> ORDER =
      Comparator.comparingInt(Boundary::getPartition)
          .thenComparing(Boundary::getKey, ByteString.unsignedLexicographicalComparator())
          .thenComparing(boundary -> !boundary.getMerges());

  private final List<Boundary> boundaries;
  private final int merges;

  /** Where each range starts, and then where the last one ends. */
  private final List<Boundary> edges;

  public KeyRanges(int partitions, List<Boundary> boundaries) {
    if (!valid(partitions, boundaries)) {
      throw new IllegalArgumentException("the boundaries are not in order inside the partitions");
    }
    this.boundaries = List.copyOf(boundaries);
    merges = (int) boundaries.stream().filter(Boundary::getMerges).count();
    edges = new ArrayList<>(boundaries);
    for (int partition = 0; partition <= partitions; partition++) {
      edges.add(Boundary.newBuilder().setPartition(partition).build());
    }
    edges.sort(ORDER);
  }

  /** Whether the boundaries rise strictly, and each lies inside a partition. */
  public static boolean valid(int partitions, List<Boundary> boundaries) {
    Boundary previous = Boundary.getDefaultInstance();
    for (Boundary boundary : boundaries) {
      if (ORDER.compare(previous, boundary) >= 0
          || boundary.getKey().isEmpty()
          || !mayFollow(previous, boundary)) {
        return false;
      }
      previous = boundary;
    }
    return boundaries.isEmpty() || (previous.getPartition() < partitions && !previous.getMerges());
  }

  /** Each split group has one merge, at its first boundary. */
  private static boolean mayFollow(Boundary previous, Boundary next) {
    if (previous.getMerges()) {
      return next.equals(previous.toBuilder().clearMerges().build());
    }
    return !next.hasGroupBytes()
        ? !next.getMerges()
        : next.getGroupBytes() >= 0
            && next.getGroupBytes() < next.getKey().size()
            && next.getMerges() != insideOneGroup(previous, next);
  }

  /** Adds a merge for each group that some of these rising boundaries lie inside. */
  public static List<Boundary> withMerges(List<Boundary> cuts) {
    List<Boundary> boundaries = new ArrayList<>();
    for (Boundary cut : cuts) {
      if (cut.hasGroupBytes()
          && (boundaries.isEmpty() || !insideOneGroup(boundaries.getLast(), cut))) {
        boundaries.add(cut.toBuilder().setMerges(true).build());
      }
      boundaries.add(cut);
    }
    return boundaries;
  }

  /** The key of the group that the place is in, or just before. */
  public static ByteString group(Boundary place) {
    return place.hasGroupBytes()
        ? place.getKey().substring(0, place.getGroupBytes())
        : place.getKey();
  }

  private static boolean insideOneGroup(Boundary one, Boundary other) {
    return one.hasGroupBytes()
        && other.hasGroupBytes()
        && one.getPartition() == other.getPartition()
        && group(one).equals(group(other));
  }

  /** Those of the ranges that lie in the band. */
  public static List<Integer> within(Band band, List<Integer> ranges) {
    int first = band.getFirstRange();
    return ranges.stream()
        .filter(range -> range >= first && range < first + band.getRanges())
        .toList();
  }

  public List<Boundary> boundaries() {
    return boundaries;
  }

  public int count() {
    return edges.size() - 1;
  }

  public Boundary start(int range) {
    return edges.get(range);
  }

  /** The first place past the range: the next one's start. */
  public Boundary end(int range) {
    return edges.get(range + 1);
  }

  public int partition(int range) {
    return start(range).getPartition();
  }

  /** The range that holds this place. */
  public int at(Boundary place) {
    int found = Collections.binarySearch(edges, place, ORDER);
    return found >= 0 ? found : -found - 2;
  }

  public int merges() {
    return merges;
  }

  public boolean isMerge(int range) {
    return range >= 0 && range < count() && start(range).getMerges();
  }

  /** The ranges that share a merge's group, in order. */
  public IntStream segments(int merge) {
    return IntStream.concat(
        IntStream.of(merge - 1),
        IntStream.range(merge + 1, count())
            .takeWhile(range -> insideOneGroup(start(merge), start(range))));
  }

  /** Whether a merge needs a summary from this range. */
  public boolean hasSegment(int range) {
    return !isMerge(range) && (start(range).hasGroupBytes() || end(range).hasGroupBytes());
  }

  /** Those merges: of its first group, and of its last. */
  public IntStream mergesOf(int range) {
    int first = range;
    while (start(first).hasGroupBytes() && !isMerge(first)) {
      first--;
    }
    return IntStream.of(first, range + 1).filter(merge -> merge != range && isMerge(merge));
  }

  /** A merge's order still lacks its summaries. */
  public ReduceTask.Builder task(int range) {
    return ReduceTask.newBuilder()
        .setPartition(partition(range))
        .setFrom(start(range).getKey())
        .setTo(end(range).getKey())
        .setMerges(isMerge(range))
        .addAllSplitGroups(
            Stream.of(start(range), end(range))
                .filter(Boundary::hasGroupBytes)
                .map(KeyRanges::group)
                .distinct()
                .toList());
  }
}
