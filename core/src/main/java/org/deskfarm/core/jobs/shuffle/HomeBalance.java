package org.deskfarm.core.jobs.shuffle;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntToDoubleFunction;

/**
 * Moves ranges from the homes that would reduce them last to those that would do so sooner, so that
 * all end together. Times are in reduces of a usual range on a usual peer. See
 * journal/short-tails.md.
 */
final class HomeBalance {
  /** A range that moves is gathered again, so a home sheds none unless it ends this late. */
  private static final double TOLERATED_REDUCES = 0.5;

  private static final double TOLERATED_PART = 0.1;

  /** A home reduces this much while a newcomer connects to the holders and warms its worker. */
  private static final double START_BYTES = 100_000_000;

  private static final double MOST_START_RANGES = 1.5;

  /** One peer and the ranges that it has yet to reduce. */
  static final class Home {
    /** Those that have not begun, in order. */
    final IntList waiting = new IntArrayList();

    private final double slowness;

    /** When each slot is done with the reduces that have begun. */
    private final double[] freeAt;

    /** What it needs before a range that it is given now, beyond the gathering. */
    private final double start;

    private double end;
    private double endOfOneMore;

    Home(int slots, double slowness, double start) {
      this.slowness = slowness;
      this.start = start;
      freeAt = new double[slots];
    }

    /** A reduce that stays here needs its slot for so long yet. */
    void occupy(double time) {
      freeAt[firstFree(freeAt)] += time;
    }
  }

  record Move(int range, Home from, Home to) {}

  private final IntToDoubleFunction weight;
  private final double gathering;
  private final double leastGain;

  /**
   * @param weight of a range, in usual ones
   * @param gathering how long after the last map a usual range would be whole, if it moved now
   * @param leastGain for which a range is moved
   */
  HomeBalance(IntToDoubleFunction weight, double gathering, double leastGain) {
    this.weight = weight;
    this.gathering = gathering;
    this.leastGain = leastGain;
  }

  /** In ranges of this size, what a peer that is no home yet loses before its first. */
  static double start(double meanBytes) {
    return Math.min(MOST_START_RANGES, START_BYTES / Math.max(1, meanBytes));
  }

  /** {@code homes} are all that read one band. The moves are made in them. */
  List<Move> moves(List<Home> homes) {
    double work = 0;
    double speed = 0;
    for (Home home : homes) {
      for (double time : home.freeAt) {
        work += time / home.slowness;
      }
      for (int i = 0; i < home.waiting.size(); i++) {
        work += weight.applyAsDouble(home.waiting.getInt(i));
      }
      speed += home.freeAt.length / home.slowness;
      measure(home);
    }
    double tolerated = work / speed + Math.max(TOLERATED_REDUCES, TOLERATED_PART * work / speed);
    var late = new PriorityQueue<>(Comparator.comparingDouble((Home home) -> -home.end));
    var early = new PriorityQueue<>(Comparator.comparingDouble((Home home) -> home.endOfOneMore));
    homes.forEach(home -> (home.end > tolerated ? late : early).add(home));
    List<Move> moves = new ArrayList<>();
    while (!late.isEmpty() && !early.isEmpty()) {
      Home from = late.remove();
      Home to = early.remove();
      int range = toShed(from, to);
      if (range >= 0) {
        from.waiting.rem(range);
        to.waiting.add(range);
        moves.add(new Move(range, from, to));
        measure(from);
        measure(to);
        if (from.end > tolerated) {
          late.add(from);
        }
      }
      early.add(to);
    }
    return moves;
  }

  /** The last that gains enough, so that the rest stay consecutive. -1 if there is none. */
  private int toShed(Home from, Home to) {
    double[] freeAt = afterWaiting(to);
    double gain = Math.max(leastGain, TOLERATED_PART * from.end);
    for (int i = from.waiting.size() - 1; i >= 0; i--) {
      int range = from.waiting.getInt(i);
      if (endOf(weight.applyAsDouble(range), to, freeAt) + gain < from.end) {
        return range;
      }
    }
    return -1;
  }

  private void measure(Home home) {
    double[] freeAt = afterWaiting(home);
    home.end = 0;
    for (double time : freeAt) {
      home.end = Math.max(home.end, time);
    }
    home.endOfOneMore = endOf(1, home, freeAt);
  }

  private double endOf(double newcomer, Home home, double[] freeAt) {
    return Math.max(freeAt[firstFree(freeAt)], home.start + newcomer * gathering)
        + newcomer * home.slowness;
  }

  /** A home reduces its largest first. */
  private double[] afterWaiting(Home home) {
    double[] weights = new double[home.waiting.size()];
    for (int i = 0; i < weights.length; i++) {
      weights[i] = weight.applyAsDouble(home.waiting.getInt(i));
    }
    Arrays.sort(weights);
    double[] freeAt = home.freeAt.clone();
    for (int i = weights.length - 1; i >= 0; i--) {
      freeAt[firstFree(freeAt)] += weights[i] * home.slowness;
    }
    return freeAt;
  }

  private static int firstFree(double[] freeAt) {
    int first = 0;
    for (int slot = 1; slot < freeAt.length; slot++) {
      first = freeAt[slot] < freeAt[first] ? slot : first;
    }
    return first;
  }
}
