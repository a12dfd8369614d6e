package org.deskfarm.core.jobs.cluster;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Forecasts one phase of a job: its maps, or its reduces. Amounts of work are shares of the phase.
 * The phase's cost is how long it would take one slot. journal/forecast.md has the measured errors.
 */
public final class PhaseForecast {
  /**
   * An attempt under way.
   *
   * @param millis how long it has computed
   * @param expectedMillis how long it will in all, by its own progress; 0 if that tells nothing
   */
  public record Running(double share, double millis, double expectedMillis, boolean computed) {
    public double fraction() {
      return expectedMillis > 0 ? Math.min(1, millis / expectedMillis) : 0;
    }

    /** Of an attempt and its backup. */
    public Running sooner(Running other) {
      return other.toldLeft() < toldLeft() ? other : this;
    }

    private double toldLeft() {
      return computed ? 0 : expectedMillis > 0 ? expectedMillis - millis : Double.MAX_VALUE;
    }
  }

  /**
   * What is known of the phase now.
   *
   * @param sentShare what tasks that have yet to win have sent of the phase's output
   * @param grain the share of the smallest task that it can be cut into
   * @param priorCost from an earlier run or a usual price; 0 if there is none
   * @param storeMillis what its last task takes after computing
   */
  public record State(
      double doneShare,
      double sentShare,
      double doneMillis,
      int doneTasks,
      List<Running> running,
      double grain,
      double priorCost,
      double storeMillis) {
    double pendingShare() {
      return Math.max(0, 1 - doneShare - running.stream().mapToDouble(Running::share).sum());
    }

    public long pendingTasks() {
      return Math.round(pendingShare() / grain);
    }
  }

  /**
   * When the phase will end.
   *
   * @param millis until the phase has ended; only a lower bound unless {@code known}
   * @param done from 0 to 1
   */
  public record Estimate(double millis, double cost, double done, boolean known) {}

  private record Pace(double millis, double trust) {
    static final Pace UNKNOWN = new Pace(0, 0);
  }

  private record Sample(long time, double slotMillis, double computed, double stored) {
    /**
     * Computing and storing weigh as they do in a task's time. Winners alone would come late and in
     * bursts, since tasks that store side by side end together.
     */
    double done(State state) {
      double storeMillis = state.storeMillis * state.doneTasks;
      double storing = storeMillis / Math.max(1, storeMillis + state.doneMillis);
      return Math.min(1, storing * stored + (1 - storing) * computed);
    }
  }

  /** The prior counts for less and less until this share of the phase has been seen. */
  private static final double PRIOR_SHARE = 0.15;

  /** Until an attempt has got this far, its progress is much swayed by how slowly it started. */
  static final double TELLING_FRACTION = 0.25;

  /** The share of the first attempts that a forecast can do without. */
  private static final double MOST_WITHOUT_PACE = 0.1;

  /** An attempt that is overdue is taken to need this much longer. */
  private static final double OVERDUE = 0.15;

  /** A straggler in mid-phase gets a backup, and so ends within this many times a usual task. */
  private static final int BACKED_UP = 2;

  /** By so many tasks for each slot, the phase's recent pace has become the best guide. */
  private static final int STEADY_WAVES = 2;

  /** The pace of a few uneven tasks is mostly chance. That of this many counts for half. */
  private static final int TASKS_FOR_PACE = 40;

  private static final long LONGEST_WINDOW_MILLIS = 600_000;

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long begunAt;
  private double slotMillis;

  /** Notes how far the phase has got, and forecasts the rest on this many slots. */
  public Estimate update(State state, int slots, long now) {
    double cost = cost(state);
    boolean known = cost > 0;
    double done = state.doneShare;
    for (Running attempt : state.running) {
      double left = millisLeft(attempt, cost);
      double part = attempt.computed ? 1 : attempt.millis / Math.max(1, attempt.millis + left);
      done += known ? attempt.share * part : 0;
    }
    double pendingCost = known ? cost : leastCost(state);
    boolean backedUp = state.doneTasks >= slots && state.pendingTasks() > 0;
    double[] busy =
        state.running.stream()
            .mapToDouble(
                each ->
                    Math.min(
                        millisLeft(each, cost),
                        backedUp ? BACKED_UP * each.share * cost : Double.MAX_VALUE))
            .toArray();
    double dealt = makespan(busy, slots, state.pendingTasks(), state.grain * pendingCost);
    slotMillis += samples.isEmpty() ? 0 : (double) slots * (now - samples.getLast().time);
    var latest = new Sample(now, slotMillis, done, state.doneShare + state.sentShare);
    Pace pace = pace(state, latest, slots);
    // Once the slots run short of tasks, the longest one sets the time.
    double paced = Math.max(pace.millis, Arrays.stream(busy).max().orElse(0));
    double millis = pace.trust * paced + (1 - pace.trust) * (dealt + state.storeMillis);
    return new Estimate(millis, pendingCost, latest.done(state), known && !tooEarly(state));
  }

  /** The quickest attempts show their pace first, and say little about the others. */
  private static boolean tooEarly(State state) {
    long silent =
        state.running.stream().filter(each -> each.millis > 0 && each.expectedMillis == 0).count();
    return state.doneTasks == 0
        && state.priorCost == 0
        && silent > MOST_WITHOUT_PACE * state.running.size();
  }

  /** When the last of so many equal tasks ends, if each goes to the first slot that is free. */
  public static double makespan(double[] busy, int slots, long tasks, double taskMillis) {
    double last = 0;
    double excess = 0;
    for (int i = 0; i < busy.length; i++) {
      last = Math.max(last, busy[i]);
      excess += i < slots ? 0 : busy[i];
    }
    if (tasks == 0 || taskMillis <= 0) {
      return last;
    }
    double queued = excess / slots;
    double low = 0;
    double high = last + queued + taskMillis * Math.ceilDiv(tasks, slots);
    while (high - low > 0.002 * high) {
      double end = (low + high) / 2;
      long fit = Math.max(0, slots - busy.length) * (long) (end / taskMillis);
      for (int i = 0; i < Math.min(slots, busy.length); i++) {
        fit += Math.max(0, (long) ((end - queued - busy[i]) / taskMillis));
      }
      if (fit >= tasks) {
        high = end;
      } else {
        low = end;
      }
    }
    return Math.max(last, high);
  }

  /** 0 if there is nothing to go by. */
  private static double cost(State state) {
    double millis = state.doneMillis;
    double share = state.doneShare;
    for (Running attempt : state.running) {
      if (attempt.expectedMillis > 0) {
        millis += attempt.millis;
        share += attempt.share * attempt.fraction();
      }
    }
    if (state.priorCost > 0 && share < PRIOR_SHARE) {
      millis += state.priorCost * (PRIOR_SHARE - share);
      share = PRIOR_SHARE;
    }
    if (share <= 0) {
      return 0;
    }
    // The first tasks to finish are the quickest, so those that are overdue count as well.
    double usual = millis / share;
    for (Running attempt : state.running) {
      if (attempt.expectedMillis == 0 && attempt.millis > attempt.share * usual) {
        millis += attempt.millis * (1 + OVERDUE);
        share += attempt.share;
      }
    }
    return Math.max(1, millis / share);
  }

  private static double leastCost(State state) {
    return state.running.stream().mapToDouble(each -> each.millis / each.share).min().orElse(0);
  }

  private static double millisLeft(Running attempt, double cost) {
    if (attempt.computed) {
      return 0;
    } else if (attempt.expectedMillis > attempt.millis) {
      double trust = Math.min(1, attempt.fraction() / TELLING_FRACTION);
      double expected = trust * attempt.expectedMillis + (1 - trust) * attempt.share * cost;
      return Math.max(0, expected - attempt.millis);
    }
    double usual = attempt.expectedMillis > 0 ? 0 : attempt.share * cost;
    return Math.max(usual - attempt.millis, Math.min(OVERDUE * attempt.millis, usual + 1_000));
  }

  /**
   * How long the rest takes at the pace of the later half of the phase so far. That leaves out cold
   * workers, and takes in the waits for disks, links and the leader.
   */
  private Pace pace(State state, Sample latest, int slots) {
    if (state.doneTasks == 0 && state.running.isEmpty()) {
      return Pace.UNKNOWN;
    }
    begunAt = samples.isEmpty() ? latest.time : begunAt;
    samples.addLast(latest);
    long window = Math.min((latest.time - begunAt) / 2, LONGEST_WINDOW_MILLIS);
    while (samples.getFirst().time < latest.time - window) {
      samples.removeFirst();
    }
    Sample first = samples.getFirst();
    double gained = latest.done(state) - first.done(state);
    if (state.doneShare <= 0 || gained <= 0) {
      return Pace.UNKNOWN;
    }
    double tasks = gained * state.doneTasks / state.doneShare;
    double steady = Math.min(1, (double) state.doneTasks / STEADY_WAVES / slots);
    double cost = (latest.slotMillis - first.slotMillis) / gained;
    return new Pace(
        cost * (1 - latest.done(state)) / slots, steady * tasks / (tasks + TASKS_FOR_PACE));
  }
}
