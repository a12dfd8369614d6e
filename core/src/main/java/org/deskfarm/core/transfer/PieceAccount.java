package org.deskfarm.core.transfer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Which runs' pieces a home has of each of its ranges, in a number for each run and one for each
 * range. Ranges take a turn as they are opened, and a read brings all that its run lacks, so a run
 * has all ranges up to some turn. Only a range that was copied, or lost some pieces, also has a bit
 * for each run. See journal/overload.md.
 */
final class PieceAccount {
  /** Of a range that isn't read from the runs yet. */
  private static final int NO_TURN = Integer.MAX_VALUE;

  private static final class Range {
    final int number;
    int turn = NO_TURN;

    /** The runs whose piece it has although they haven't reached its turn. */
    BitSet early = new BitSet(0);

    Range(int number) {
      this.number = number;
    }
  }

  private final Map<Integer, Range> ranges = new HashMap<>();
  private final NavigableMap<Integer, Range> byTurn = new TreeMap<>();
  private final Long2IntOpenHashMap runsByDigest = new Long2IntOpenHashMap();

  /** By run, the turn up to which it has every range. */
  private final IntArrayList reached = new IntArrayList();

  private int lastTurn;

  /** How often it has been asked whether a range has a run's piece. */
  long lookups;

  Set<Integer> ranges() {
    return ranges.keySet();
  }

  int lastTurn() {
    return lastTurn;
  }

  /** Keeps account of the range, but no run lacks it until it is opened. False if it is known. */
  boolean add(int range) {
    return ranges.putIfAbsent(range, new Range(range)) == null;
  }

  /** Does nothing unless the range has only been added. */
  void open(int number) {
    Range range = ranges.get(number);
    if (range != null && range.turn == NO_TURN) {
      giveTurn(range);
    }
  }

  /** Returns whether there were others. */
  boolean retain(Set<Integer> kept) {
    byTurn.values().removeIf(range -> !kept.contains(range.number));
    return ranges.keySet().removeIf(range -> !kept.contains(range));
  }

  /** A read has brought all that the run lacked when {@code turn} was the last. */
  void read(long digest, int turn) {
    int run = run(digest);
    reached.set(run, Math.max(turn, reached.getInt(run)));
  }

  void copied(long digest, int number) {
    Range range = ranges.get(number);
    if (range != null) {
      range.early.set(run(digest));
    }
  }

  /** Returns whether the range had any such piece. */
  boolean drop(int number, LongPredicate spoilt) {
    Range range = ranges.get(number);
    if (range == null || digests(number).noneMatch(spoilt)) {
      return false;
    }
    var kept = new BitSet();
    digests(number).filter(spoilt.negate()).forEach(digest -> kept.set(run(digest)));
    range.early = kept;
    if (byTurn.remove(range.turn) != null) {
      giveTurn(range);
    }
    return true;
  }

  boolean has(int number, long digest) {
    Range range = ranges.get(number);
    return range != null && has(range, run(digest));
  }

  /** The runs whose piece the range has, whether or not they are listed. */
  LongStream digests(int range) {
    return runsByDigest.keySet().longStream().filter(digest -> has(range, digest));
  }

  /** Whether some open range lacks the run's piece. */
  boolean lacks(long digest) {
    int run = run(digest);
    for (Range range : byTurn.tailMap(reached.getInt(run), false).values()) {
      if (!has(range, run)) {
        return true;
      }
      reached.set(run, range.turn);
    }
    return false;
  }

  /** Those ranges, in order. */
  List<Integer> missing(long digest) {
    int run = run(digest);
    return byTurn.tailMap(reached.getInt(run), false).values().stream()
        .filter(range -> !has(range, run))
        .map(range -> range.number)
        .sorted()
        .toList();
  }

  private boolean has(Range range, int run) {
    lookups++;
    return range.turn <= reached.getInt(run) || range.early.get(run);
  }

  private void giveTurn(Range range) {
    range.turn = ++lastTurn;
    byTurn.put(range.turn, range);
  }

  private int run(long digest) {
    int run = runsByDigest.getOrDefault(digest, reached.size());
    if (run == reached.size()) {
      runsByDigest.put(digest, run);
      reached.add(0);
    }
    return run;
  }
}
