package org.deskfarm.core.jobs.schedule;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.shuffle.Backlog;
import org.deskfarm.core.jobs.shuffle.Bands;
import org.deskfarm.core.jobs.shuffle.Crossings;
import org.deskfarm.core.jobs.shuffle.JobZones;
import org.deskfarm.core.jobs.shuffle.MapSizer;
import org.deskfarm.core.jobs.shuffle.SplitIndex;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Shuffle;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * Makes up a job's next map for a peer: which splits, and which bands of them. Output that must
 * cross between zones goes first, as fast as the trunk takes it. Output that needn't cross does so
 * only while the trunk has time to spare; otherwise each zone maps the split for its own band.
 */
final class MapPlanner {
  /** Why a peer would map a split, best first. */
  private enum Reason {
    /** The zone of some band lacks it. */
    EXPORT,
    /** No zone that works has it, so it is rebuilt from parity or read from afar. */
    ORPHAN,
    /** The trunk has time, so one map can serve other zones as well as this one. */
    ALL_BANDS,
    /** Nothing crosses. */
    OWN_BANDS,
    /** It is mapped once, and some of its output crosses whichever zone does that. */
    SHARED,
    /** Its readers' zone has it too, but the trunk and this peer have time. */
    HELP,
    /** This zone lacks it, and moving its input costs little beside mapping it. */
    IMPORT,
    /** This zone lacks it, and can rebuild it sooner than the trunk would bring its output. */
    REBUILD
  }

  /**
   * What splits must have in common to share a map. Recent puts go last: a peer holds few splits of
   * any one, and the rest are only quick to find once the backlog is short.
   */
  private record Offer(Reason reason, int bands, long cohort) implements Comparable<Offer> {
    private static final Comparator<Offer> BEST_FIRST =
        Comparator.comparing((Offer offer) -> offer.cohort != 0)
            .thenComparing(Offer::reason)
            .thenComparingInt(offer -> -offer.bands)
            .thenComparingLong(Offer::cohort);

    Offer(Reason reason, int bands) {
      this(reason, bands, 0);
    }

    Offer of(long cohort) {
      return new Offer(reason, bands, cohort);
    }

    @Override
    public int compareTo(Offer other) {
      return BEST_FIRST.compare(this, other);
    }
  }

  private static final int MOST_SPLITS = 1_000;

  /** How many splits a search beyond the peer's own disk may look at. */
  private static final int SEARCH = 20_000;

  /** A rebuild reads a whole parity group, so its maps are this much smaller. */
  private static final int REBUILD_COST = 8;

  /** A map is topped up from neighbours to this part of the least size. */
  private static final int TOP_UP_PART = 3;

  private static final long MOST_REBUILT_BYTES = 300_000_000;
  private static final int MOST_REBUILD_TRIES = 100;
  private static final long SMALL_INPUT_BYTES = 16_000_000;
  private static final long SMALL_SPLIT_BYTES = 8_000_000;

  /** For maps this slow, moving their input costs little beside waiting for a slot near it. */
  private static final double SLOW_MAP_SECONDS = 3;

  /** Optional crossings must be over when this part of the remaining maps' time is. */
  private static final double SPARE_SHARE = 0.5;

  private static final double NEGLIGIBLE_SECONDS = 0.05;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;
  private final Bands bands;
  private final JobZones zones;
  private final MapSizer sizer;
  private final Crossings crossings;

  /** The searches beyond a peer's disk that found nothing since the last review. */
  private final Set<Outlook> vain = new HashSet<>();

  private int cursor;
  private @Nullable TaskName lastRebuild;

  MapPlanner(
      LoggedJob job,
      SchedulerContext context,
      SplitIndex index,
      Bands bands,
      MapSizer sizer,
      Crossings crossings) {
    this.job = job;
    this.context = context;
    this.index = index;
    this.bands = bands;
    zones = bands.zones;
    this.sizer = sizer;
    this.crossings = crossings;
  }

  /** What a peer's zone may do just now. */
  private record Outlook(
      int zone,
      int own,
      boolean room,
      boolean spare,
      boolean imports,
      boolean orphans,
      boolean rebuilds,
      Reason worst) {}

  void review() {
    vain.clear();
  }

  /** A map of splits that the peer holds, unless others must go first to keep the trunk busy. */
  @Nullable TaskName local(WorkerState worker, Backlog backlog) {
    Outlook outlook = outlook(worker, backlog, 0, Reason.HELP);
    var offers = offers(index.near(worker, backlog).iterator(), outlook, backlog);
    if (outlook.room) {
      boolean exports = !offers.isEmpty() && offers.firstKey().reason == Reason.EXPORT;
      TaskName urgent = urgent(worker, backlog, exports);
      if (urgent != null) {
        return urgent;
      }
    }
    if (index.complete() && !offers.isEmpty()) {
      // What this peer holds may be too little for a map, or for the size that the job asked for.
      Offer best = offers.firstKey();
      IntList held = requireNonNull(offers.get(best));
      long wanted =
          job.spec.getMaps() > 0
              ? sizer.bytes(worker.session, backlog, best.bands)
              : sizer.leastBytes(backlog) / TOP_UP_PART;
      long lacking = wanted / backlog.meanWeight() - held.size();
      if (lacking > 0) {
        IntSet own = new IntOpenHashSet(held);
        offers(pending(backlog), outlook, backlog)
            .getOrDefault(best, IntList.of())
            .intStream()
            .filter(split -> !own.contains(split))
            .limit(lacking)
            .forEach(held::add);
      }
    }
    return best(offers, worker, outlook, backlog);
  }

  /** A map of splits that the peer must fetch. {@code mapSeconds} is about how long one takes. */
  @Nullable TaskName remote(WorkerState worker, Backlog backlog, double mapSeconds) {
    return index.complete()
        ? search(worker, outlook(worker, backlog, mapSeconds, Reason.REBUILD), backlog)
        : null;
  }

  /** Of the map that was made up last. */
  boolean choseToRebuild(TaskName map) {
    return map.equals(lastRebuild);
  }

  /** What a map on this peer would send to other zones. */
  long crossingBytes(TaskName map, long weight, WorkerState worker) {
    return (long)
        (weight
            * sizer.expansion()
            * job.shuffle.share(job.shuffle.bandsOf(map) & ~bands.of(worker)));
  }

  /** Whether so much is left that peers may be handed maps before they have a slot for them. */
  boolean plentiful(Backlog backlog) {
    return plentiful(backlog, backlog.meanWeight());
  }

  private boolean plentiful(Backlog backlog, long bytesPerSlot) {
    return Tasks.bands(job.shuffle.allBands())
        .allMatch(band -> backlog.pendingWeight(band) > bands.slots(band) * bytesPerSlot);
  }

  /** How long the slowest zone needs for its pending splits. */
  double secondsLeft(Backlog backlog) {
    return Tasks.bands(job.shuffle.allBands())
        .mapToDouble(
            band -> backlog.pendingWeight(band) / sizer.bytesPerSecond() / bands.slots(band))
        .max()
        .orElse(0);
  }

  /** Orphans take longest. Exports are fetched from neighbours if the trunk would else idle. */
  private @Nullable TaskName urgent(WorkerState worker, Backlog backlog, boolean holdsExports) {
    double horizon = crossings.horizonSeconds();
    boolean idling =
        !holdsExports
            && crossings.waitingSeconds(zones.of(worker)) < horizon / 2
            && exportSeconds(zones.of(worker), backlog) > horizon;
    if (!idling && index.count(reach -> reach >= 0 && (reach & bands.workingZones()) == 0) == 0) {
      return null;
    }
    Outlook outlook = outlook(worker, backlog, 0, Reason.ORPHAN);
    if (!idling && !outlook.orphans) {
      return null;
    }
    var offers = search(outlook, backlog);
    offers.keySet().removeIf(offer -> offer.reason == Reason.EXPORT && !idling);
    TaskName task = best(offers, worker, outlook, backlog);
    if (task == null) {
      vain.add(outlook);
    }
    return task;
  }

  private @Nullable TaskName search(WorkerState worker, Outlook outlook, Backlog backlog) {
    TaskName task = best(search(outlook, backlog), worker, outlook, backlog);
    if (task == null) {
      vain.add(outlook);
    }
    return task;
  }

  private NavigableMap<Offer, IntList> search(Outlook outlook, Backlog backlog) {
    return vain.contains(outlook) ? new TreeMap<>() : offers(pending(backlog), outlook, backlog);
  }

  private Outlook outlook(WorkerState worker, Backlog backlog, double mapSeconds, Reason worst) {
    String name = zones.of(worker);
    int zone = zones.bit(name);
    double trunkSeconds = crossings.waitingSeconds(name) + exportSeconds(name, backlog);
    double splitSeconds = crossings.seconds(name, backlog.meanWeight() * sizer.expansion());
    boolean room = crossings.hasRoom(name);
    double mapBytes = sizer.bytes(worker.session, backlog, job.shuffle.allBands());
    boolean imports =
        job.history.inputBytes() < SMALL_INPUT_BYTES
            || (mapSeconds > SLOW_MAP_SECONDS
                && crossings.seconds(name, mapBytes * bands.slots(name)) < mapSeconds);
    // One at a time for each slot: a rebuild whose source leaves may fall back on the trunk.
    boolean mayRebuild =
        context.sessionManager.settled()
            && worker.attempts.stream()
                    .filter(each -> each.foreign && each.stage == Stage.FETCHING)
                    .count()
                < worker.slots();
    return new Outlook(
        zone,
        bands.on(zone),
        room,
        room
            && trunkSeconds + splitSeconds
                <= SPARE_SHARE * secondsLeft(backlog) / crossings.speedUpToCome()
                    + NEGLIGIBLE_SECONDS,
        imports,
        mayRebuild,
        mayRebuild
            && mapBytes / REBUILD_COST >= (double) sizer.leastBytes(backlog)
            && crossings.slowerThanRebuilding(importSeconds(name, backlog), mapSeconds),
        worst);
  }

  /** How long the trunk needs for the pending output that must leave this zone. */
  private double exportSeconds(String zone, Backlog backlog) {
    int bit = zones.bit(zone);
    double bytes =
        Tasks.bands(bands.on(bands.workingZones()) & ~bands.on(bit))
            .mapToDouble(band -> lackedBytes(band, reach -> (reach & bit) != 0, backlog))
            .sum();
    return crossings.seconds(zone, bytes);
  }

  /** The same for what must reach it. */
  private double importSeconds(String zone, Backlog backlog) {
    double bytes =
        Tasks.bands(bands.on(zones.bit(zone)))
            .mapToDouble(band -> lackedBytes(band, _ -> true, backlog))
            .sum();
    return crossings.seconds(zone, bytes);
  }

  private double lackedBytes(int band, IntPredicate counted, Backlog backlog) {
    int lacked =
        index.count(
            reach -> reach > 0 && (bands.on(reach) >> band & 1) == 0 && counted.test(reach));
    return lacked * backlog.meanWeight() * sizer.expansion() * job.shuffle.share(1 << band);
  }

  /** Some pending splits. Searches take turns through a long backlog. */
  private PrimitiveIterator.OfInt pending(Backlog backlog) {
    IntList some = new IntArrayList();
    int split = backlog.next(cursor) < 0 ? backlog.next(0) : backlog.next(cursor);
    for (; split >= 0 && some.size() < SEARCH; split = backlog.next(split + 1)) {
      some.add(split);
    }
    cursor = Math.max(0, split);
    return some.iterator();
  }

  private NavigableMap<Offer, IntList> offers(
      PrimitiveIterator.OfInt splits, Outlook outlook, Backlog backlog) {
    NavigableMap<Offer, IntList> offers = new TreeMap<>();
    // Splits with the same cohort, reach and pending bands get the same offer.
    Long2ObjectMap<IntList> alike = new Long2ObjectOpenHashMap<>();
    while (splits.hasNext()) {
      int split = splits.nextInt();
      long cohort = job.kept.cohort(split);
      long place = (cohort << (JobZones.BITS + 1)) + index.reach(split);
      long kind = place << Shuffle.MOST_BANDS | backlog.pending(split);
      IntList list = alike.get(kind);
      if (list == null) {
        Offer offer = offer(index.reach(split), backlog.pending(split), outlook);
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

  private @Nullable Offer offer(int reach, int pending, Outlook outlook) {
    // A band whose zone is empty waits until that zone is back, or the band has moved.
    int open = bands.divisible() ? pending & bands.on(bands.workingZones()) : pending;
    if (reach < 0 || open == 0 || (!bands.divisible() && pending != job.shuffle.allBands())) {
      return null;
    }
    int working = reach & bands.workingZones();
    Offer offer =
        (reach & outlook.zone) != 0
            ? heldHere(open, bands.on(working), outlook)
            : lacked(open, working, outlook);
    return offer == null
            || offer.reason.compareTo(outlook.worst) > 0
            || ((offer.bands & ~outlook.own) != 0 && !outlook.room)
        ? null
        : offer;
  }

  /** {@code served} are the bands whose own zones have the split. */
  private @Nullable Offer heldHere(int open, int served, Outlook outlook) {
    int own = open & outlook.own;
    int stuck = open & ~served & ~own;
    if (own == open) {
      return new Offer(Reason.OWN_BANDS, own);
    } else if (stuck != 0) {
      return new Offer(Reason.EXPORT, bands.divisible() ? own | stuck : open);
    } else if (bands.divisible() && own != 0) {
      return outlook.spare && crossings.cheaperThanMappingAgain()
          ? new Offer(Reason.ALL_BANDS, open)
          : new Offer(Reason.OWN_BANDS, own);
    } else if (own != 0) {
      return new Offer(Reason.SHARED, open);
    }
    return outlook.spare ? new Offer(Reason.HELP, open) : null;
  }

  private @Nullable Offer lacked(int open, int working, Outlook outlook) {
    int own = open & outlook.own;
    if (working == 0) {
      return own != 0 && outlook.orphans ? new Offer(Reason.ORPHAN, open) : null;
    } else if (own != 0 && outlook.imports) {
      return new Offer(Reason.IMPORT, open);
    }
    return own != 0 && outlook.rebuilds && (own == open || bands.divisible())
        ? new Offer(Reason.REBUILD, own)
        : null;
  }

  private @Nullable TaskName best(
      NavigableMap<Offer, IntList> offers, WorkerState worker, Outlook outlook, Backlog backlog) {
    for (Map.Entry<Offer, IntList> entry : offers.entrySet()) {
      Offer offer = entry.getKey();
      long room = room(offer, worker, outlook, backlog);
      IntList candidates = entry.getValue();
      if (candidates.size() < worthStarting(room, backlog) / backlog.meanWeight()) {
        continue;
      } else if (offer.reason == Reason.REBUILD) {
        candidates = candidates.subList(0, Math.min(candidates.size(), MOST_REBUILD_TRIES));
      }
      var splits = new TreeSet<Integer>();
      for (int split : candidates) {
        if (!splits.isEmpty() && full(splits, split, room, backlog)) {
          break;
        }
        if (stillOffered(split, offer, worker, outlook, backlog) && splits.add(split)) {
          if (job.spec.getReducers() == 0 && !job.spec.getProgram().hasStage()) {
            return name(neighbours(split, room, backlog), offer);
          }
          room -= backlog.weight(split);
        }
      }
      if (!splits.isEmpty()) {
        return name(splits, offer);
      }
    }
    return null;
  }

  /** While more such splits may yet be found, a small map would only be one more map. */
  private long worthStarting(long room, Backlog backlog) {
    long least = sizer.leastBytes(backlog);
    if (!index.complete()) {
      return room + backlog.meanWeight() - 1;
    }
    return plentiful(backlog, least) ? Math.min(room, least / TOP_UP_PART) : 0;
  }

  private boolean stillOffered(
      int split, Offer offer, WorkerState worker, Outlook outlook, Backlog backlog) {
    return offer.of(0).equals(offer(index.check(split), backlog.pending(split), outlook))
        && (offer.reason != Reason.REBUILD
            || context.store.rebuildableOn(job.splits.object(split), zones.of(worker)));
  }

  private long room(Offer offer, WorkerState worker, Outlook outlook, Backlog backlog) {
    double room = sizer.bytes(worker.session, backlog, offer.bands);
    double crossing = sizer.expansion() * job.shuffle.share(offer.bands & ~outlook.own);
    room =
        crossing > 0 ? Math.min(room, crossings.largestBytes(zones.of(worker)) / crossing) : room;
    if (offer.reason == Reason.EXPORT
        && job.spec.getMaps() == 0
        && exportSeconds(zones.of(worker), backlog) > crossings.horizonSeconds()) {
      // The trunk sets the job's time, so this map must be ready before the trunk runs dry.
      double inHand = crossings.waitingSeconds(zones.of(worker));
      room = Math.min(room, (double) sizer.promptBytes(backlog, inHand));
    }
    boolean rebuilt = offer.reason == Reason.ORPHAN || offer.reason == Reason.REBUILD;
    return (long) (rebuilt ? Math.min(room / REBUILD_COST, MOST_REBUILT_BYTES) : room);
  }

  private boolean full(Collection<Integer> splits, int next, long room, Backlog backlog) {
    return backlog.weight(next) / 2 >= room
        || splits.size() == MOST_SPLITS
        || job.splits.generators() > 0
        || job.spec.getMapPerSplit();
  }

  /** Maps that write the output take neighbouring splits, so its parts keep the input's order. */
  private List<Integer> neighbours(int chosen, long room, Backlog backlog) {
    // Long runs that began wherever a peer's splits lie would leave gaps, and each is one more map.
    boolean asked = job.spec.getMaps() > 0;
    boolean fromStart =
        asked && room > 1.5 * backlog.weight(chosen) && index.readable(backlog.next(0));
    List<Integer> run = new ArrayList<>(List.of(fromStart ? backlog.next(0) : chosen));
    for (int next = run.getFirst() + 1; backlog.next(next) == next; next++) {
      room -= backlog.weight(next - 1);
      boolean worthFetching = asked || backlog.weight(next) < SMALL_SPLIT_BYTES;
      if (full(run, next, room, backlog) || !worthFetching || !index.readable(next)) {
        break;
      }
      run.add(next);
    }
    return run;
  }

  private TaskName name(Collection<Integer> splits, Offer offer) {
    int mask = offer.bands == job.shuffle.allBands() ? 0 : offer.bands;
    TaskName map = TaskName.newBuilder().addAllSplits(splits).setBands(mask).build();
    lastRebuild = offer.reason == Reason.REBUILD || offer.reason == Reason.ORPHAN ? map : null;
    if (offer.reason == Reason.ALL_BANDS) {
      crossings.choseToCross();
    }
    return map;
  }
}
