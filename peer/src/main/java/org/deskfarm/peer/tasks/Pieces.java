package org.deskfarm.peer.tasks;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.WinningMap;
import org.deskfarm.transfer.Piece;

/** Which pieces of a job's winning map outputs are on this peer. Not safe for several threads. */
final class Pieces {
  private final NavigableMap<Integer, WinningMap> winners = new TreeMap<>();

  /** By partition, then by map. */
  private final Map<Integer, NavigableMap<Integer, Extent>> held = new HashMap<>();

  /** A map that ran again with the same output leaves the pieces of its first run good. */
  void won(WinningMap map) {
    WinningMap old = winners.put(map.getIndex(), map);
    if (old != null && old.getDigest() != map.getDigest()) {
      held.values().forEach(pieces -> pieces.remove(map.getIndex()));
    }
  }

  /** Keeps a piece of this map's output, unless the map has had other output since. */
  void arrived(WinningMap map, int partition, Extent piece) {
    if (winners.getOrDefault(map.getIndex(), map).getDigest() == map.getDigest()) {
      of(partition).put(map.getIndex(), piece.toBuilder().setDigest(map.getDigest()).build());
    }
  }

  void drop(int partition) {
    held.remove(partition);
  }

  boolean whole(int partition) {
    return of(partition).size() == winners.size();
  }

  /** In the order of the maps' indexes. */
  List<Extent> extents(int partition) {
    return List.copyOf(of(partition).values());
  }

  /** What is still to be fetched of these partitions, and of which maps. */
  Map<Piece, WinningMap> lacking(SortedSet<Integer> partitions) {
    List<Integer> partial = partitions.stream().filter(partition -> !whole(partition)).toList();
    Map<Piece, WinningMap> lacking = new LinkedHashMap<>();
    for (WinningMap map : winners.values()) {
      for (int partition : partial) {
        if (!of(partition).containsKey(map.getIndex())) {
          lacking.put(Piece.ofSection(map.getObject(), partition), map);
        }
      }
    }
    return lacking;
  }

  private NavigableMap<Integer, Extent> of(int partition) {
    return held.computeIfAbsent(partition, _ -> new TreeMap<>());
  }
}
