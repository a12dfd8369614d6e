package org.deskfarm.format;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;

/**
 * A job's partitions, cut at some boundaries into numbered ranges of keys that tile them. With no
 * boundaries, range p is partition p.
 */
public final class KeyRanges {
  public static final Comparator<Boundary> ORDER =
      Comparator.comparingInt(Boundary::getPartition)
          .thenComparing(Boundary::getKey, ByteString.unsignedLexicographicalComparator());

  private final List<Boundary> boundaries;

  /** Where each range starts, and then where the last one ends. */
  private final List<Boundary> edges;

  public KeyRanges(int partitions, List<Boundary> boundaries) {
    if (!valid(partitions, boundaries)) {
      throw new IllegalArgumentException("the boundaries are not in order inside the partitions");
    }
    this.boundaries = List.copyOf(boundaries);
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
      if (ORDER.compare(previous, boundary) >= 0 || boundary.getKey().isEmpty()) {
        return false;
      }
      previous = boundary;
    }
    return boundaries.isEmpty() || previous.getPartition() < partitions;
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
}
