package org.deskfarm.core.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sorts chunks into parity groups. */
final class Grouping {
  /** How many chunks of about the same size are considered for each place in a group. */
  private static final int WINDOW = 24;

  private Grouping() {}

  /**
   * Groups of nearly equal width. A group's chunks are alike in size, so that little parity is
   * spent on padding, and share few holders, so that few of them are away at once.
   */
  static List<LongList> split(ObjectTable table, LongList chunks, int width) {
    var waiting = new LongArrayList(chunks);
    waiting.sort((long a, long b) -> Long.compare(table.size(a), table.size(b)));
    var groups = new ArrayList<LongList>();
    for (int left = Math.ceilDiv(waiting.size(), width); left > 0; left--) {
      var group = new LongArrayList();
      var shares = new HashMap<Peer, Integer>();
      long longest = table.size(waiting.topLong());
      for (int places = Math.ceilDiv(waiting.size(), left); places > 0; places--) {
        long chunk = waiting.removeLong(leastShared(table, waiting, shares, longest));
        group.add(chunk);
        table.holders(chunk).forEach(peer -> shares.merge(peer, 1, Integer::sum));
      }
      groups.add(group);
    }
    return groups;
  }

  private static int leastShared(
      ObjectTable table, LongList waiting, Map<Peer, Integer> shares, long longest) {
    int best = waiting.size() - 1;
    int fewest = Integer.MAX_VALUE;
    for (int i = best; i >= Math.max(0, waiting.size() - WINDOW) && fewest > 0; i--) {
      long chunk = waiting.getLong(i);
      if (table.size(chunk) < longest - longest / 8) {
        break;
      }
      int shared = 0;
      for (Peer peer : table.holders(chunk)) {
        shared += shares.getOrDefault(peer, 0);
      }
      if (shared < fewest) {
        best = i;
        fewest = shared;
      }
    }
    return best;
  }
}
