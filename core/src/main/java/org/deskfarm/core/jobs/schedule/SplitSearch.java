package org.deskfarm.core.jobs.schedule;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Backlog;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.JobZones;
import org.deskfarm.core.jobs.layout.SplitIndex;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Shuffle;
import org.jspecify.annotations.Nullable;

/**
 * Sorts pending splits by what a zone would do with them. Behind a full link thousands of idle
 * peers keep asking, so a search stands for a time that grows with what it cost.
 */
final class SplitSearch {
  static final int MOST_SPLITS = 1_000;

  /** How many splits a search beyond the peer's own disk may look at. */
  private static final int SEARCH = 20_000;

  /** A search stands for a millisecond for each so many splits that it looked at. */
  private static final int SPLITS_PER_MILLI = 20;

  /** So few cost less to look at than to remember. */
  private static final int FEW_SPLITS = 200;

  /** A prime. */
  private static final int KINDS_REMEMBERED = 251;

  /** Makes something of splits that are sorted by offer, best first, or null. */
  interface Choice<T> extends Function<NavigableMap<MapOffer, IntList>, @Nullable T> {}

  private static final class Found {
    final NavigableMap<MapOffer, IntList> offers;
    final long until;
    boolean drawnOn;

    Found(NavigableMap<MapOffer, IntList> offers, long until) {
      this.offers = offers;
      this.until = until;
    }
  }

  /**
   * @param renewBelow 0 if {@code offers} list all of the peer's splits
   */
  private record Look(
      WorkerState worker,
      ZoneOutlook outlook,
      long at,
      NavigableMap<MapOffer, IntList> offers,
      int renewBelow) {}

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;
  private final Bands bands;
  private final Map<ZoneOutlook, Found> found = new HashMap<>();

  private int cursor;

  /** The maps of one lease share one look through the peer's splits. */
  private @Nullable Look lastLook;

  SplitSearch(LoggedJob job, SchedulerContext context, SplitIndex index, Bands bands) {
    this.job = job;
    this.context = context;
    this.index = index;
    this.bands = bands;
  }

  /** Splits may have become pending, or have come into reach. */
  void review() {
    lastLook = null;
    found.values().removeIf(search -> search.until <= context.now());
  }

  /** Of the splits that a peer holds. The caller removes those that it takes. */
  NavigableMap<MapOffer, IntList> held(WorkerState worker, ZoneOutlook outlook, Backlog backlog) {
    Look look = lastLook;
    if (look == null
        || !look.worker.equals(worker)
        || !look.outlook.equals(outlook)
        || look.at != context.now()
        || count(look.offers) < look.renewBelow) {
      int[] near = index.near(worker, backlog);
      var offers = sort(near, near.length, outlook, backlog);
      look =
          new Look(
              worker,
              outlook,
              context.now(),
              offers,
              near.length < MOST_SPLITS ? 0 : count(offers) / 2);
      lastLook = look;
    }
    look.offers.values().removeIf(IntList::isEmpty);
    return look.offers;
  }

  /** Chooses among any pending splits. The choice must pass over those that were taken since. */
  <T> @Nullable T anywhere(ZoneOutlook outlook, Backlog backlog, Choice<T> choice) {
    Found search = found.computeIfAbsent(outlook, _ -> search(outlook, backlog));
    T chosen = choice.apply(search.offers);
    if (chosen == null && search.drawnOn) {
      found.remove(outlook);
      return anywhere(outlook, backlog, choice);
    }
    search.drawnOn |= chosen != null;
    return chosen;
  }

  /** Searches take turns through a long backlog. */
  private Found search(ZoneOutlook outlook, Backlog backlog) {
    int[] some = new int[Math.min(SEARCH, job.splits.count())];
    int count = 0;
    int split = backlog.next(cursor) < 0 ? backlog.next(0) : backlog.next(cursor);
    for (; split >= 0 && count < some.length; split = backlog.next(split + 1)) {
      some[count++] = split;
    }
    cursor = Math.max(0, split);
    long millis = count > FEW_SPLITS ? count / SPLITS_PER_MILLI : 0;
    return new Found(sort(some, count, outlook, backlog), context.now() + millis);
  }

  private NavigableMap<MapOffer, IntList> sort(
      int[] splits, int count, ZoneOutlook outlook, Backlog backlog) {
    NavigableMap<MapOffer, IntList> offers = new TreeMap<>();
    // Splits with the same cohort, reach and pending bands get the same offer. Such kinds are few.
    long[] kinds = new long[KINDS_REMEMBERED];
    Arrays.fill(kinds, Long.MIN_VALUE);
    @Nullable IntList[] lists = new IntList[KINDS_REMEMBERED];
    boolean cohorts = job.kept.active();
    for (int i = 0; i < count; i++) {
      int split = splits[i];
      long cohort = cohorts ? job.kept.cohort(split) : 0;
      int reach = index.reach(split);
      int pending = backlog.pending(split);
      long kind = ((cohort << (JobZones.BITS + 1)) + reach) << Shuffle.MOST_BANDS | pending;
      int slot = (int) (kind % KINDS_REMEMBERED + KINDS_REMEMBERED) % KINDS_REMEMBERED;
      if (kinds[slot] != kind) {
        kinds[slot] = kind;
        MapOffer offer = outlook.offer(bands, reach, pending);
        lists[slot] =
            offer == null
                ? null
                : offers.computeIfAbsent(offer.of(cohort), _ -> new IntArrayList());
      }
      IntList list = lists[slot];
      if (list != null) {
        list.add(split);
      }
    }
    return offers;
  }

  private static int count(NavigableMap<MapOffer, IntList> offers) {
    int count = 0;
    for (IntList splits : offers.values()) {
      count += splits.size();
    }
    return count;
  }
}
