package org.deskfarm.core.store;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Sorts chunks into parity groups. */
final class Grouping {
  /** How many chunks of about the same size are considered for each place in a group. */
  private static final int WINDOW = 24;

  /** What the table says of a chunk, which is asked for dozens of times. */
  private record Waiting(long id, long size, List<Peer> holders) {}

  private Grouping() {}

  /**
   * Groups of nearly equal width. A group's chunks are alike in size, so that little parity is
   * spent on padding, and share few holders, so that few of them are away at once.
   */
  static List<LongList> split(ObjectTable table, LongList chunks, int width) {
    var waiting = new ArrayList<Waiting>(chunks.size());
    chunks.forEach(id -> waiting.add(new Waiting(id, table.size(id), table.holders(id))));
    waiting.sort(Comparator.comparingLong(Waiting::size));
    var groups = new ArrayList<LongList>();
    for (int left = Math.ceilDiv(waiting.size(), width); left > 0; left--) {
      var group = new LongArrayList();
      var shares = new Int2IntOpenHashMap();
      long longest = waiting.getLast().size;
      for (int places = Math.ceilDiv(waiting.size(), left); places > 0; places--) {
        Waiting chunk = waiting.remove(leastShared(waiting, shares, longest));
        group.add(chunk.id);
        chunk.holders.forEach(peer -> shares.addTo(peer.number, 1));
      }
      groups.add(group);
    }
    return groups;
  }

  private static int leastShared(List<Waiting> waiting, Int2IntMap shares, long longest) {
    int best = waiting.size() - 1;
    int fewest = Integer.MAX_VALUE;
    for (int i = best; i >= Math.max(0, waiting.size() - WINDOW) && fewest > 0; i--) {
      Waiting chunk = waiting.get(i);
      if (chunk.size < longest - longest / 8) {
        break;
      }
      int shared = 0;
      for (Peer peer : chunk.holders) {
        shared += shares.get(peer.number);
      }
      if (shared < fewest) {
        best = i;
        fewest = shared;
      }
    }
    return best;
  }
}
