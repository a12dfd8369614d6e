package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * The exactly-once ledger of one job. No split belongs to two winning maps, and every winning
 * reduce has read just the outputs of the winning maps.
 */
final class Winners {
  private final int splits;
  private final Supplier<KeyRanges> ranges;
  private final NavigableMap<Integer, Winner> maps = new TreeMap<>();
  private final NavigableMap<Integer, Winner> reduces = new TreeMap<>();
  private final BitSet won = new BitSet();
  private int wonCount;
  private long digest;

  /** A job has its final {@code ranges} by the time that its maps are complete. */
  Winners(int splits, Supplier<KeyRanges> ranges) {
    this.splits = splits;
    this.ranges = ranges;
  }

  Collection<Winner> maps() {
    return maps.values();
  }

  Collection<Winner> reduces() {
    return reduces.values();
  }

  /** The winners that write the job's part files, in the files' order. */
  Collection<Winner> parts() {
    return reduceTasks() == 0 ? maps() : reduces();
  }

  /** The same, file by file. */
  List<List<Winner>> files() {
    if (reduceTasks() == 0) {
      return maps().stream().map(List::of).toList();
    }
    Map<Integer, List<Winner>> files = new TreeMap<>();
    reduces.forEach(
        (range, winner) ->
            files
                .computeIfAbsent(ranges.get().partition(range), _ -> new ArrayList<>())
                .add(winner));
    return List.copyOf(files.values());
  }

  int reduceTasks() {
    return ranges.get().count();
  }

  /** How many partitions have a winner for each of their ranges. */
  int partitionsDone() {
    KeyRanges all = ranges.get();
    if (all.boundaries().isEmpty()) {
      return reduces.size();
    }
    IntStream unfinished = IntStream.range(0, all.count()).filter(r -> !reduces.containsKey(r));
    return all.count()
        - all.boundaries().size()
        - (int) unfinished.map(all::partition).distinct().count();
  }

  @Nullable Winner map(int index) {
    return maps.get(index);
  }

  /** The winner of exactly this task. */
  @Nullable Winner of(TaskName task) {
    Winner winner = task.hasRange() ? reduces.get(task.getRange()) : maps.get(task.getSplits(0));
    return winner != null && winner.getTask().equals(task) ? winner : null;
  }

  boolean won(int split) {
    return won.get(split);
  }

  /** Whether the task is one of this job's, and no part of it has been won. */
  boolean open(TaskName task) {
    if (task.hasRange()) {
      int range = task.getRange();
      return range >= 0 && range < reduceTasks() && !reduces.containsKey(range);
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
    return mapsComplete() && reduces.size() == reduceTasks();
  }

  /** Whether this attempt may win, in place of the attempt {@code replaces} if that isn't 0. */
  boolean admits(Winner winner, long replaces) {
    Winner old = of(winner.getTask());
    boolean vacant = old == null ? open(winner.getTask()) : old.getAttempt() == replaces;
    return vacant && (!winner.getTask().hasRange() || readTheWinners(winner));
  }

  /** Enters an admitted winner, and returns the winners that it puts out. */
  List<Winner> add(Winner winner) {
    List<Winner> ousted = new ArrayList<>();
    TaskName task = winner.getTask();
    Winner old =
        task.hasRange()
            ? reduces.put(task.getRange(), winner)
            : maps.put(task.getSplits(0), winner);
    if (old != null) {
      ousted.add(old);
      digest -= old.getOutput().getMap().getDigest();
    } else {
      task.getSplitsList().forEach(won::set);
      wonCount += task.getSplitsCount();
    }
    digest += winner.getOutput().getMap().getDigest();
    if (!reduces.isEmpty() && !task.hasRange()) {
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
        && List.copyOf(reduces.keySet()).equals(IntStream.range(0, reduceTasks()).boxed().toList())
        && reduces().stream().allMatch(reduce -> reduce.getOutput().getPiecesDigest() == expected);
  }

  private boolean readTheWinners(Winner reduce) {
    return mapsComplete() && reduce.getOutput().getPiecesDigest() == digest;
  }
}
