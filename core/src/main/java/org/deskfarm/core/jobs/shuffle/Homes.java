package org.deskfarm.core.jobs.shuffle;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.jspecify.annotations.Nullable;

/**
 * Where each of a job's ranges is best reduced, which is where its pieces are being gathered. This
 * is advice: any peer can reduce any range.
 */
public interface Homes {
  /**
   * The job as its scheduler sees it just now.
   *
   * @param fit the peers that may keep the ranges that they have
   * @param onDuty those of them that get its tasks
   * @param mapsPending whether any map has yet to start
   * @param farFromItsEnd whether the links need minutes yet for those
   * @param slackMillis how long they will take at least
   * @param reduceMillis about how long a usual peer takes over a usual range
   * @param slowness how many times as long a given peer takes
   * @param measured the peers of which that is known
   * @param cold those that have run none of its tasks, though most peers have
   */
  record Outlook(
      Set<WorkerState> fit,
      List<WorkerState> onDuty,
      boolean mapsPending,
      boolean farFromItsEnd,
      long slackMillis,
      double reduceMillis,
      ToDoubleFunction<WorkerState> slowness,
      Predicate<WorkerState> measured,
      Predicate<WorkerState> cold) {
    /** A new worker's start and its slow first reduce (journal/a-real-storm.md). */
    public static final double COLD_MILLIS = 5_000;

    private static final double MOST_COLD_RANGES = 4;

    /** In usual ranges, what a peer will lose to cold code, since no map is left to warm it. */
    double coldStart(WorkerState worker) {
      return !mapsPending && cold.test(worker)
          ? Math.min(MOST_COLD_RANGES, COLD_MILLIS / Math.max(1, reduceMillis))
          : 0;
    }
  }

  /** Whether fetching a range across the trunk beats waiting so many waves at its home. */
  interface Crossing {
    boolean worthIt(int range, double waves);
  }

  /** Finds homes for the ranges that need one. Call it in every tick once the job is laid out. */
  void review(Outlook outlook);

  boolean isHome(WorkerState worker);

  /** Whether a peer that takes another's range copies it from there, as in a storm. */
  boolean handOver();

  /** The range that this peer should reduce next, of those that it has gathered. */
  @Nullable Integer own(WorkerState worker);

  /**
   * A range that is worth fetching all over again to an idle peer.
   *
   * @param slow whether a reduce takes so long that even one wave is worth saving
   * @param delayMillis how much later than an idle peer a home would have reduced one more range
   * @param anyWillDo whether a range without a home goes to this peer. If not, it waits a moment
   *     for one.
   */
  @Nullable Integer spare(
      WorkerState idle,
      boolean slow,
      ToDoubleFunction<WorkerState> delayMillis,
      boolean anyWillDo,
      Crossing crossing);

  /** An attempt or a retry has taken the range, which isn't offered again until it is released. */
  void claim(int range);

  void release(int range);

  boolean claimed(int range);

  /** Whether it has more than one claim. */
  boolean contested(int range);

  /** About how many ranges have neither a winner nor a claim. */
  int unclaimed();
}
