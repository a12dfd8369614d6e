package org.deskfarm.core.jobs.schedule;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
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

  /** What a look through so many of a peer's splits has found is remembered. */
  private static final int MANY_HELD = 500;

  // For each of those: how long it may tell that the peer has too few, and may be drawn on.
  private static final int TELLING_MILLIS = 2;
  private static final int USABLE_MILLIS = 10;

  private static final int KIND_SLOT_BITS = 8;

  /** Makes something of splits that are sorted by offer, best first, or null. */
  interface Choice<T> extends Function<NavigableMap<MapOffer, IntList>, @Nullable T> {}

  /** How many splits of an offer a peer can use in one map. */
  interface Appetite {
    long fewest(MapOffer offer);

    long most(MapOffer offer);
  }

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

  /**
   * Splits with the same cohort, reach and pending bands get the same offer. Such kinds are few.
   */
  private static final class Kind {
    final long key;
    final long cohort;
    final int reach;
    final int pending;
    final IntList splits = new IntArrayList();

    /** Where else its splits go while they are being sorted. */
    @Nullable IntList sorted;

    Kind(long key, long cohort, int reach, int pending) {
      this.key = key;
      this.cohort = cohort;
      this.reach = reach;
      this.pending = pending;
    }
  }

  private record Sorting(NavigableMap<MapOffer, IntList> offers, List<Kind> kinds) {}

  /** The splits that a peer held, less those that have been drawn since. */
  private record Census(List<Kind> kinds, long tellingUntil, long usableUntil) {}

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;
  private final Bands bands;
  private final Map<ZoneOutlook, Found> found = new HashMap<>();

  private final Map<String, Census> censuses = new HashMap<>();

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

  void forgetOldLooks() {
    censuses.values().removeIf(census -> census.usableUntil <= context.now());
  }

  /**
   * Of the splits that a peer holds, or of enough of its best. The caller removes those that it
   * takes.
   */
  NavigableMap<MapOffer, IntList> held(
      WorkerState worker, ZoneOutlook outlook, Backlog backlog, Appetite appetite) {
    Look look = lastLook;
    if (look == null
        || !look.worker.equals(worker)
        || !look.outlook.equals(outlook)
        || look.at != context.now()
        || count(look.offers) < look.renewBelow) {
      var remembered = remembered(worker, outlook, appetite);
      if (remembered != null) {
        return remembered;
      }
      int[] near = index.near(worker, backlog);
      Sorting sorting = sort(near, near.length, outlook, backlog, near.length >= MANY_HELD);
      censuses.remove(worker.name());
      if (near.length >= MANY_HELD) {
        long now = context.now();
        long count = near.length;
        censuses.put(
            worker.name(),
            new Census(sorting.kinds, now + TELLING_MILLIS * count, now + USABLE_MILLIS * count));
      }
      var offers = sorting.offers;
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

  /** A map's worth of the peer's best offer, or none at all. Null if it takes a new look to say. */
  private @Nullable NavigableMap<MapOffer, IntList> remembered(
      WorkerState worker, ZoneOutlook outlook, Appetite appetite) {
    Census census = censuses.get(worker.name());
    if (census == null) {
      return null;
    }
    NavigableMap<MapOffer, List<IntList>> offers = new TreeMap<>();
    for (Kind kind : census.kinds) {
      MapOffer offer = offer(kind, outlook);
      if (offer != null) {
        offers.computeIfAbsent(offer, _ -> new ArrayList<>()).add(kind.splits);
      }
    }
    for (var each : offers.entrySet()) {
      MapOffer offer = each.getKey();
      if (each.getValue().stream().mapToInt(IntList::size).sum() >= appetite.fewest(offer)) {
        IntList longest = Collections.max(each.getValue(), Comparator.comparingInt(IntList::size));
        return longest.size() > appetite.most(offer) ? new TreeMap<>(Map.of(offer, longest)) : null;
      }
    }
    return context.now() < census.tellingUntil ? new TreeMap<>() : null;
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
    return new Found(sort(some, count, outlook, backlog, false).offers, context.now() + millis);
  }

  private Sorting sort(
      int[] splits, int count, ZoneOutlook outlook, Backlog backlog, boolean byKindToo) {
    NavigableMap<MapOffer, IntList> offers = new TreeMap<>();
    Map<Long, Kind> kinds = new LinkedHashMap<>();
    @Nullable Kind[] recent = new Kind[1 << KIND_SLOT_BITS];
    boolean cohorts = job.kept.active();
    for (int i = 0; i < count; i++) {
      int split = splits[i];
      long cohort = cohorts ? job.kept.cohort(split) : 0;
      int reach = index.reach(split);
      int pending = backlog.pending(split);
      long key = ((cohort << (JobZones.BITS + 1)) + reach) << Shuffle.MOST_BANDS | pending;
      int slot = (int) ((key * 0x9e3779b97f4a7c15L) >>> -KIND_SLOT_BITS);
      Kind kind = recent[slot];
      if (kind == null || kind.key != key) {
        kind = kinds.computeIfAbsent(key, _ -> new Kind(key, cohort, reach, pending));
        recent[slot] = kind;
        MapOffer offer = offer(kind, outlook);
        kind.sorted = offer == null ? null : offers.computeIfAbsent(offer, _ -> new IntArrayList());
      }
      if (byKindToo) {
        kind.splits.add(split);
      }
      if (kind.sorted != null) {
        kind.sorted.add(split);
      }
    }
    kinds.values().forEach(kind -> kind.sorted = null);
    return new Sorting(offers, List.copyOf(kinds.values()));
  }

  private @Nullable MapOffer offer(Kind kind, ZoneOutlook outlook) {
    MapOffer offer = outlook.offer(bands, kind.reach, kind.pending);
    return offer == null ? null : offer.of(kind.cohort);
  }

  private static int count(NavigableMap<MapOffer, IntList> offers) {
    int count = 0;
    for (IntList splits : offers.values()) {
      count += splits.size();
    }
    return count;
  }
}
