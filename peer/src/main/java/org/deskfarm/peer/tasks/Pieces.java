package org.deskfarm.peer.tasks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.WinningMap;
import org.deskfarm.transfer.Piece;

/** Which pieces of a job's winning map outputs are on this peer. Not safe for several threads. */
final class Pieces {
  /** What one range needs of one map's output. */
  record Share(WinningMap map, int range) {
    /** Whether the map was cut before its job had ranges. Otherwise a share is one section. */
    boolean early() {
      return map.getFirstSectionCount() > 0;
    }

    List<Piece> pieces() {
      if (!early()) {
        return List.of(Piece.ofSection(map.getObject(), range));
      }
      return IntStream.rangeClosed(map.getFirstSection(range), map.getLastSection(range))
          .mapToObj(section -> Piece.ofSection(map.getObject(), section))
          .toList();
    }
  }

  private final NavigableMap<Integer, WinningMap> winners = new TreeMap<>();

  /** By range, then by map. */
  private final Map<Integer, NavigableMap<Integer, List<Extent>>> held = new HashMap<>();

  /** A map that ran again with the same output leaves the pieces of its first run good. */
  void won(WinningMap map) {
    WinningMap old = winners.put(map.getIndex(), map);
    if (old != null && old.getDigest() != map.getDigest()) {
      held.values().forEach(pieces -> pieces.remove(map.getIndex()));
    }
  }

  /**
   * Keeps a share, unless its map has had other output since.
   *
   * @return false if some piece of it was not found
   */
  boolean arrived(Share share, Map<Piece, Extent> found) {
    WinningMap map = share.map;
    List<Extent> extents = new ArrayList<>();
    for (Piece piece : share.pieces()) {
      Extent extent = found.get(piece);
      if (extent == null) {
        return false;
      }
      long digest = extents.isEmpty() ? map.getDigest() : 0;
      extents.add(extent.toBuilder().setSection(piece.first()).setDigest(digest).build());
    }
    if (winners.getOrDefault(map.getIndex(), map).getDigest() == map.getDigest()) {
      of(share.range).put(map.getIndex(), extents);
    }
    return true;
  }

  void drop(int range) {
    of(range).clear();
  }

  /** Forgets every other range, and returns those. */
  List<Integer> keepOnly(Set<Integer> ranges) {
    List<Integer> others = held.keySet().stream().filter(r -> !ranges.contains(r)).toList();
    others.forEach(held::remove);
    return others;
  }

  boolean whole(int range) {
    return of(range).size() == winners.size();
  }

  /** In the order of the maps' indexes. */
  List<Extent> extents(int range) {
    return of(range).values().stream().flatMap(List::stream).toList();
  }

  /** What is still to be fetched of these ranges. */
  List<Share> lacking(SortedSet<Integer> ranges) {
    List<Integer> partial = ranges.stream().filter(range -> !whole(range)).toList();
    List<Share> lacking = new ArrayList<>();
    for (WinningMap map : winners.values()) {
      for (int range : partial) {
        if (!of(range).containsKey(map.getIndex())) {
          lacking.add(new Share(map, range));
        }
      }
    }
    return lacking;
  }

  private NavigableMap<Integer, List<Extent>> of(int range) {
    return held.computeIfAbsent(range, _ -> new TreeMap<>());
  }
}
