package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;

/** Sorts chunks into parity groups. */
public final class Grouping {
  /** How many chunks of about the same size are considered for each place in a group. */
  private static final int WINDOW = 24;

  /** What the table says of a chunk, which is asked for dozens of times. Holders are numbers. */
  public record Waiting(long id, long size, List<Integer> holders) {}

  private Grouping() {}

  /** For a model that deals out parity itself: where that of these chunks will start. */
  public static long startOfParity(int lease, List<Waiting> chunks, int peers) {
    return startOfParity(lease, split(new ArrayList<>(chunks), RedundancyPolicy.width(peers)));
  }

  /**
   * Two logs that agree on it agree on each group's chunks and their order, and so on the bytes.
   */
  static long startOfParity(int lease, List<LongList> groups) {
    return ObjectIds.startOfParity(
        lease,
        groups.stream()
            .flatMapToLong(group -> LongStream.concat(group.longStream(), LongStream.of(0))));
  }

  /**
   * Groups of nearly equal width. A group's chunks are alike in size, so that little parity is
   * spent on padding, and share few holders, so that few of them are away at once.
   */
  static List<LongList> split(ObjectTable table, LongList chunks, int width) {
    var waiting = new ArrayList<Waiting>(chunks.size());
    for (long id : chunks) {
      List<Integer> holders = table.holders(id).stream().map(peer -> peer.number).toList();
      waiting.add(new Waiting(id, table.size(id), holders));
    }
    return split(waiting, width);
  }

  private static List<LongList> split(List<Waiting> waiting, int width) {
    waiting.sort(Comparator.comparingLong(Waiting::size));
    var groups = new ArrayList<LongList>();
    for (int left = Math.ceilDiv(waiting.size(), width); left > 0; left--) {
      var group = new LongArrayList();
      var shares = new Int2IntOpenHashMap();
      long longest = waiting.getLast().size;
      for (int places = Math.ceilDiv(waiting.size(), left); places > 0; places--) {
        Waiting chunk = waiting.remove(leastShared(waiting, shares, longest));
        group.add(chunk.id);
        chunk.holders.forEach(peer -> shares.addTo(peer, 1));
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
      for (int peer : chunk.holders) {
        shared += shares.get(peer);
      }
      if (shared < fewest) {
        best = i;
        fewest = shared;
      }
    }
    return best;
  }
}
