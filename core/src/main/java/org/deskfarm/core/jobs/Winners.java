package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * The exactly-once ledger of one job. No split belongs to two winning maps, and every winning
 * reduce has read just the outputs of the winning maps.
 */
final class Winners {
  private final int splits;
  private final int reducers;
  private final NavigableMap<Integer, Winner> maps = new TreeMap<>();
  private final NavigableMap<Integer, Winner> reduces = new TreeMap<>();
  private final BitSet won = new BitSet();
  private int wonCount;
  private long digest;

  Winners(int splits, int reducers) {
    this.splits = splits;
    this.reducers = reducers;
  }

  Collection<Winner> maps() {
    return maps.values();
  }

  Collection<Winner> reduces() {
    return reduces.values();
  }

  /** The winners that write the job's part files, in the files' order. */
  Collection<Winner> parts() {
    return reducers == 0 ? maps() : reduces();
  }

  @Nullable Winner map(int index) {
    return maps.get(index);
  }

  /** The winner of exactly this task. */
  @Nullable Winner of(TaskName task) {
    Winner winner =
        task.hasPartition() ? reduces.get(task.getPartition()) : maps.get(task.getSplits(0));
    return winner != null && winner.getTask().equals(task) ? winner : null;
  }

  boolean won(int split) {
    return won.get(split);
  }

  /** Whether the task is one of this job's, and no part of it has been won. */
  boolean open(TaskName task) {
    if (task.hasPartition()) {
      int partition = task.getPartition();
      return partition >= 0 && partition < reducers && !reduces.containsKey(partition);
    }
    int previous = -1;
    for (int split : task.getSplitsList()) {
      if (split <= previous || split >= splits || won.get(split)) {
        return false;
      }
      previous = split;
    }
    return previous >= 0;
  }

  int splitsWon() {
    return wonCount;
  }

  boolean mapsComplete() {
    return wonCount == splits;
  }

  boolean complete() {
    return mapsComplete() && reduces.size() == reducers;
  }

  /** Whether this attempt may win, in place of the attempt {@code replaces} if that isn't 0. */
  boolean admits(Winner winner, long replaces) {
    Winner old = of(winner.getTask());
    boolean vacant = old == null ? open(winner.getTask()) : old.getAttempt() == replaces;
    return vacant && (!winner.getTask().hasPartition() || readTheWinners(winner));
  }

  /** Enters an admitted winner, and returns the winners that it puts out. */
  List<Winner> add(Winner winner) {
    List<Winner> ousted = new ArrayList<>();
    TaskName task = winner.getTask();
    Winner old =
        task.hasPartition()
            ? reduces.put(task.getPartition(), winner)
            : maps.put(task.getSplits(0), winner);
    if (old != null) {
      ousted.add(old);
      digest -= old.getOutput().getMap().getDigest();
    } else {
      task.getSplitsList().forEach(won::set);
      wonCount += task.getSplitsCount();
    }
    digest += winner.getOutput().getMap().getDigest();
    if (!reduces.isEmpty() && !task.hasPartition()) {
      // A random map has run again: what was reduced from its first output is void.
      reduces.values().stream().filter(reduce -> !readTheWinners(reduce)).forEach(ousted::add);
      reduces.values().removeIf(reduce -> !readTheWinners(reduce));
    }
    return ousted;
  }

  /** Works the whole ledger out again from the winners alone, as the last check before a commit. */
  boolean audit() {
    var covered = new BitSet();
    long claimed = 0;
    long sum = 0;
    for (Winner map : maps()) {
      map.getTask().getSplitsList().forEach(covered::set);
      claimed += map.getTask().getSplitsCount();
      sum += map.getOutput().getMap().getDigest();
    }
    long expected = sum;
    return claimed == splits
        && covered.nextClearBit(0) == splits
        && reduces.size() == reducers
        && reduces().stream().allMatch(reduce -> reduce.getOutput().getPiecesDigest() == expected);
  }

  private boolean readTheWinners(Winner reduce) {
    return mapsComplete() && reduce.getOutput().getPiecesDigest() == digest;
  }
}
