package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.RedundancyPolicy;
import org.deskfarm.format.Replication;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.GroupFact;

/** Sorts chunks into parity groups. */
public final class Grouping {
  /** How many chunks of about the same size are considered for each place in a group. */
  private static final int WINDOW = 24;

  /** What the table says of a chunk, which is asked for dozens of times. Holders are numbers. */
  public record Waiting(long id, long size, List<Integer> holders) {}

  private Grouping() {}

  /**
   * Groups of nearly equal width. A group's chunks are alike in size, so that little parity is
   * spent on padding, and share few holders, so that few of them are away at once.
   */
  public static List<GroupFact> plan(
      ObjectTable table, LongList chunks, int peers, double diskLimit) {
    var waiting = new ArrayList<Waiting>(chunks.size());
    for (long id : chunks) {
      List<Integer> holders = table.holders(id).stream().map(peer -> peer.number).toList();
      waiting.add(new Waiting(id, table.size(id), holders));
    }
    return plan(waiting, peers, diskLimit);
  }

  public static List<GroupFact> plan(List<Waiting> chunks, int peers, double diskLimit) {
    if (chunks.size() < 2 || peers < RedundancyPolicy.FEWEST_PEERS_FOR_PARITY) {
      return List.of();
    }
    int width = RedundancyPolicy.width(peers);
    int limit = chunks.size() > width && !RedundancyPolicy.office(peers) ? width : 0;
    return split(new ArrayList<>(chunks), width).stream()
        .map(data -> sized(data, diskLimit).setWidthLimit(limit).build())
        .toList();
  }

  private static GroupFact.Builder sized(List<Waiting> data, double diskLimit) {
    var sizes = data.stream().mapToLong(Waiting::size).summaryStatistics();
    int count =
        RedundancyPolicy.parityCount(
            diskLimit, data.size(), sizes.getSum(), ObjectWriter.paritySize(sizes.getMax()));
    double parityShare = (double) count * sizes.getMax() / sizes.getSum();
    return GroupFact.newBuilder()
        .addAllData(data.stream().map(Waiting::id).toList())
        .setParityCount(count)
        .setLength(sizes.getMax())
        .setWantedCopies(
            Math.max(
                RedundancyPolicy.plannedCopies(data.size()),
                RedundancyPolicy.copiesBeside(parityShare)))
        .setFewestCopies(Replication.COPIES);
  }

  private static List<List<Waiting>> split(List<Waiting> waiting, int width) {
    waiting.sort(Comparator.comparingLong(Waiting::size));
    var groups = new ArrayList<List<Waiting>>();
    for (int left = Math.ceilDiv(waiting.size(), width); left > 0; left--) {
      var group = new ArrayList<Waiting>();
      var shares = new Int2IntOpenHashMap();
      long longest = waiting.getLast().size;
      for (int places = Math.ceilDiv(waiting.size(), left); places > 0; places--) {
        Waiting chunk = waiting.remove(leastShared(waiting, shares, longest));
        group.add(chunk);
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
