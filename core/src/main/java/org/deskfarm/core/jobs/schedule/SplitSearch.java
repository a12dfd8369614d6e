package org.deskfarm.core.jobs.schedule;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
      IntList near = index.near(worker, backlog);
      var offers = sort(near, outlook, backlog);
      look =
          new Look(
              worker,
              outlook,
              context.now(),
              offers,
              near.size() < MOST_SPLITS ? 0 : count(offers) * 3 / 4);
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
    IntList some = new IntArrayList();
    int split = backlog.next(cursor) < 0 ? backlog.next(0) : backlog.next(cursor);
    for (; split >= 0 && some.size() < SEARCH; split = backlog.next(split + 1)) {
      some.add(split);
    }
    cursor = Math.max(0, split);
    long millis = some.size() > FEW_SPLITS ? some.size() / SPLITS_PER_MILLI : 0;
    return new Found(sort(some, outlook, backlog), context.now() + millis);
  }

  private NavigableMap<MapOffer, IntList> sort(
      IntList splits, ZoneOutlook outlook, Backlog backlog) {
    NavigableMap<MapOffer, IntList> offers = new TreeMap<>();
    // Splits with the same cohort, reach and pending bands get the same offer.
    Long2ObjectMap<IntList> alike = new Long2ObjectOpenHashMap<>();
    for (int i = 0; i < splits.size(); i++) {
      int split = splits.getInt(i);
      long cohort = job.kept.cohort(split);
      long place = (cohort << (JobZones.BITS + 1)) + index.reach(split);
      long kind = place << Shuffle.MOST_BANDS | backlog.pending(split);
      IntList list = alike.get(kind);
      if (list == null) {
        MapOffer offer = outlook.offer(bands, index.reach(split), backlog.pending(split));
        list =
            offer == null
                ? new IntArrayList()
                : offers.computeIfAbsent(offer.of(cohort), _ -> new IntArrayList());
        alike.put(kind, list);
      }
      if (list.size() < MOST_SPLITS) {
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
