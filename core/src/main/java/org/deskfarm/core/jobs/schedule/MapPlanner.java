package org.deskfarm.core.jobs.schedule;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.core.jobs.layout.Crossings.PATIENT_SECONDS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Backlog;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.Crossings;
import org.deskfarm.core.jobs.layout.JobZones;
import org.deskfarm.core.jobs.layout.MapSizer;
import org.deskfarm.core.jobs.layout.SplitIndex;
import org.deskfarm.core.jobs.schedule.MapOffer.Reason;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * Makes up a job's next map for a peer: which splits, and which bands of them. Output that must
 * cross between zones goes first, as fast as the trunk takes it. Output that needn't cross does so
 * only while the trunk has time to spare; otherwise each zone maps the split for its own band.
 */
final class MapPlanner {
  /** A rebuild reads a whole parity group, so its maps are this much smaller. */
  private static final int REBUILD_COST = 8;

  /** A map is topped up from neighbours to this part of the least size. */
  private static final int TOP_UP_PART = 3;

  private static final long MOST_REBUILT_BYTES = 300_000_000;

  /** Far from a large job's end they may be larger, and then take about a tenth of what is left. */
  private static final double REBUILT_BYTES_PER_SECOND_LEFT = 1.5e6;

  private static final int NEIGHBOURS_COMPARED = 2;
  private static final int NEIGHBOURS_TRIED = 3;

  /** Of what a site's link brings, the least that rebuilding must be able to add. */
  private static final double LEAST_REBUILT_PART = 0.33;

  /** What a byte of input usually takes on disk. */
  private static final double STORED_SHARE = 0.25;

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
  private final RebuildLimit rebuildLimit;

  private final SplitSearch search;
  private final DiskQueues diskQueues = new DiskQueues();
  private @Nullable TaskName lastRebuild;
  private boolean farFromItsEnd;
  private boolean wasFarFromItsEnd;

  MapPlanner(
      LoggedJob job,
      SchedulerContext context,
      SplitIndex index,
      Bands bands,
      MapSizer sizer,
      Crossings crossings,
      RebuildLimit rebuildLimit) {
    this.rebuildLimit = rebuildLimit;
    this.job = job;
    this.context = context;
    this.index = index;
    this.bands = bands;
    zones = bands.zones;
    this.sizer = sizer;
    this.crossings = crossings;
    search = new SplitSearch(job, context, index, bands);
  }

  void backlogChanged() {
    search.review();
  }

  void review(Backlog backlog) {
    search.review();
    search.forgetOldLooks();
    farFromItsEnd =
        job.shuffle.floors().stream()
            .filter(zone -> (zones.bit(zone) & bands.workingZones()) != 0)
            .anyMatch(zone -> importSeconds(zone, backlog) > PATIENT_SECONDS);
    wasFarFromItsEnd |= farFromItsEnd;
  }

  /** Whether the links need minutes yet for the pending maps, as of the last review. */
  boolean farFromItsEnd() {
    return farFromItsEnd;
  }

  /** A map of splits that the peer holds, unless others must go first to keep the trunk busy. */
  @Nullable TaskName local(WorkerState worker, Backlog backlog) {
    ZoneOutlook outlook = outlook(worker, backlog, 0, Reason.OWN_FIRST);
    var offers = search.held(worker, outlook, backlog, appetite(worker, outlook, backlog));
    if (crossings.hasRoom(zones.of(worker))) {
      boolean exports = !offers.isEmpty() && offers.firstKey().reason().exports();
      TaskName urgent = urgent(worker, backlog, exports);
      if (urgent != null) {
        return urgent;
      }
    }
    if (topsUp() && !offers.isEmpty()) {
      topUp(offers.firstKey(), offers.firstEntry().getValue(), worker, outlook, backlog);
    }
    return best(offers, worker, outlook, backlog);
  }

  private SplitSearch.Appetite appetite(WorkerState worker, ZoneOutlook outlook, Backlog backlog) {
    return new SplitSearch.Appetite() {
      @Override
      public long fewest(MapOffer offer) {
        return topsUp()
            ? 1
            : Math.max(1, fewestSplits(room(offer, worker, outlook, backlog), backlog));
      }

      @Override
      public long most(MapOffer offer) {
        return Math.min(
            SplitSearch.MOST_SPLITS, room(offer, worker, outlook, backlog) / backlog.meanWeight());
      }
    };
  }

  /** Far from the end a peer's splits keep changing their kind, and it can wait for more of one. */
  private boolean topsUp() {
    return index.complete() && (!farFromItsEnd || job.spec.getMaps() > 0);
  }

  /** What a peer holds may be too little for a map, or for the size that the job asked for. */
  private void topUp(
      MapOffer offer, IntList held, WorkerState worker, ZoneOutlook outlook, Backlog backlog) {
    long usual = sizer.bytes(worker.session, backlog, offer.bands());
    long wanted =
        job.spec.getMaps() > 0 ? usual : Math.min(usual, sizer.leastBytes(backlog)) / TOP_UP_PART;
    long lacking = wanted / backlog.meanWeight() - held.size();
    if (lacking <= 0) {
      return;
    }
    IntSet own = new IntOpenHashSet(held);
    var judge = new Judge(offer, outlook);
    var _ =
        search.anywhere(
            outlook,
            backlog,
            others -> {
              IntList candidates = others.getOrDefault(offer, new IntArrayList());
              int seen = 0;
              for (; seen < candidates.size() && held.size() < own.size() + lacking; seen++) {
                int split = candidates.getInt(seen);
                if (judge.accepts(index.reach(split), backlog.pending(split))
                    && !own.contains(split)) {
                  held.add(split);
                }
              }
              candidates.removeElements(0, seen);
              return held.size() > own.size() ? held : null;
            });
  }

  /** A map of splits that the peer must fetch. {@code mapSeconds} is about how long one takes. */
  @Nullable TaskName remote(WorkerState worker, Backlog backlog, double mapSeconds) {
    if (!index.complete()) {
      return null;
    }
    ZoneOutlook outlook = outlook(worker, backlog, mapSeconds, Reason.REBUILD);
    TaskName map = fromItsFloor(worker, outlook, backlog);
    return map != null
        ? map
        : search.anywhere(outlook, backlog, offers -> best(offers, worker, outlook, backlog));
  }

  /**
   * Splits drawn from a whole site would nearly all cross two floors' links. So a peer first helps
   * one of its own floor's, that has much left.
   */
  private @Nullable TaskName fromItsFloor(
      WorkerState worker, ZoneOutlook outlook, Backlog backlog) {
    SplitSearch.Appetite appetite = appetite(worker, outlook, backlog);
    for (int tries = 0; tries < NEIGHBOURS_TRIED; tries++) {
      WorkerState fullest = null;
      for (int i = 0; i < NEIGHBOURS_COMPARED; i++) {
        WorkerState other = zones.anyOnFloorOf(worker);
        if (other == null) {
          return null;
        }
        fullest = fullest == null || index.listed(other) > index.listed(fullest) ? other : fullest;
      }
      var offers = search.held(requireNonNull(fullest), outlook, backlog, appetite);
      TaskName map = best(worthFetching(offers, appetite), worker, outlook, backlog);
      if (map != null) {
        return map;
      }
    }
    return null;
  }

  /** The last few splits of a peer are better mapped there, or together with other peers'. */
  private static NavigableMap<MapOffer, IntList> worthFetching(
      NavigableMap<MapOffer, IntList> offers, SplitSearch.Appetite appetite) {
    var large = new TreeMap<>(offers);
    large
        .entrySet()
        .removeIf(
            each -> TOP_UP_PART * (long) each.getValue().size() < appetite.most(each.getKey()));
    return large;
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

  private boolean plentiful(Backlog backlog, long bytesPerSlot) {
    return Tasks.bands(job.shuffle.allBands())
        .allMatch(band -> backlog.pendingWeight(band) > bands.slots(band) * bytesPerSlot);
  }

  /** How long the slowest zone needs for its pending splits. */
  double secondsLeft(Backlog backlog) {
    return secondsLeft(backlog, bands.all());
  }

  private double secondsLeft(Backlog backlog, int mask) {
    return Tasks.bands(mask)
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
    if (!idling && orphans() == 0) {
      return null;
    }
    ZoneOutlook outlook = outlook(worker, backlog, 0, Reason.ORPHAN);
    if (!idling && !outlook.orphans()) {
      return null;
    }
    return search.anywhere(
        outlook,
        backlog,
        found -> {
          var offers = new TreeMap<>(found);
          offers.keySet().removeIf(offer -> offer.reason().exports() && !idling);
          return best(offers, worker, outlook, backlog);
        });
  }

  private int orphans() {
    return index.count(reach -> reach >= 0 && (reach & bands.workingZones()) == 0);
  }

  /** While the office fills and there is other work, an orphan's holder may yet come. */
  private boolean orphansWait(Backlog backlog) {
    return bands.influx.filling()
        && secondsLeft(backlog) > PATIENT_SECONDS
        && 2 * orphans() < index.count(_ -> true);
  }

  private ZoneOutlook outlook(
      WorkerState worker, Backlog backlog, double mapSeconds, Reason worst) {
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
            && rebuildLimit.hasRoom()
            && worker.attempts.stream()
                    .filter(each -> each.foreign && each.stage == Stage.FETCHING)
                    .count()
                < worker.slots();
    boolean spare =
        room
            && !sizer.crowded()
            && trunkSeconds + splitSeconds
                <= SPARE_SHARE * secondsLeft(backlog) / crossings.speedUpToCome()
                    + NEGLIGIBLE_SECONDS;
    return new ZoneOutlook(
        zone,
        bands.on(zone),
        bands.on(zone) | (room ? crossings.receptiveBands() : 0),
        // The last splits may lie on a few busy disks, so they take a slow map's time at least.
        spare || (room && mapSeconds > SLOW_MAP_SECONDS && trunkSeconds < SPARE_SHARE * mapSeconds),
        spare && crossings.cheaperThanMappingAgain(),
        imports,
        mayRebuild && !orphansWait(backlog),
        mayRebuild && worthRebuilding(name, backlog, mapBytes, mapSeconds),
        worst);
  }

  private boolean worthRebuilding(
      String zone, Backlog backlog, double mapBytes, double mapSeconds) {
    if (!rebuildingAddsMuch(zone)) {
      return false;
    }
    double importing = importSeconds(zone, backlog);
    return crossings.slowerThanRebuilding(importing, mapSeconds)
        && (mapBytes / REBUILD_COST >= (double) sizer.leastBytes(backlog)
            || importing
                > Crossings.longestWaitForLink(secondsLeft(backlog, bands.on(zones.bit(zone)))));
  }

  /** Rebuilds fill the links of a site's floors, by which the other sites' output comes too. */
  private boolean rebuildingAddsMuch(String zone) {
    double emitted = sizer.expansion() * job.shuffle.share(bands.on(zones.bit(zone)));
    double rebuilt = zones.rebuiltBytesPerSecond(zone) / STORED_SHARE;
    return Double.isInfinite(rebuilt)
        || rebuilt * emitted >= LEAST_REBUILT_PART * zones.bytesPerSecond(zone);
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

  /** The same for what must reach it, or for the part that only a slower link can send. */
  private double importSeconds(String zone, Backlog backlog) {
    double bytes =
        Tasks.bands(bands.on(zones.bit(zone)))
            .mapToDouble(band -> lackedBytes(band, _ -> true, backlog))
            .sum();
    double seconds = crossings.seconds(zone, bytes);
    for (String sender : zones.slowerThan(zone)) {
      int bit = zones.bit(sender);
      double sent =
          Tasks.bands(bands.on(zones.bit(zone)))
              .mapToDouble(band -> lackedBytes(band, reach -> reach == bit, backlog))
              .sum();
      seconds = Math.max(seconds, crossings.seconds(sender, sent));
    }
    return seconds;
  }

  private double lackedBytes(int band, IntPredicate counted, Backlog backlog) {
    int lacked =
        index.count(
            reach -> reach > 0 && (bands.on(reach) >> band & 1) == 0 && counted.test(reach));
    return lacked * backlog.meanWeight() * sizer.expansion() * job.shuffle.share(1 << band);
  }

  private @Nullable TaskName best(
      NavigableMap<MapOffer, IntList> offers,
      WorkerState worker,
      ZoneOutlook outlook,
      Backlog backlog) {
    for (Map.Entry<MapOffer, IntList> entry : offers.entrySet()) {
      MapOffer offer = entry.getKey();
      long room = room(offer, worker, outlook, backlog);
      IntList candidates = entry.getValue();
      if (candidates.size() < fewestSplits(room, backlog)) {
        continue;
      }
      int tries =
          Math.min(
              candidates.size(),
              offer.reason() == Reason.REBUILD ? MOST_REBUILD_TRIES : Integer.MAX_VALUE);
      var judge = new Judge(offer, outlook);
      var splits = new TreeSet<Integer>();
      int seen = 0;
      for (; seen < tries; seen++) {
        int split = candidates.getInt(seen);
        if (backlog.pending(split) == 0) {
          continue;
        } else if (!splits.isEmpty() && full(splits, split, room, backlog)) {
          break;
        }
        if (stillOffered(split, judge, worker, backlog) && splits.add(split)) {
          if (job.spec.getReducers() == 0 && !job.spec.getProgram().hasStage()) {
            return name(neighbours(split, room, backlog), offer);
          }
          room -= backlog.weight(split);
        }
      }
      candidates.removeElements(0, seen);
      if (!splits.isEmpty()) {
        return name(splits, offer);
      }
    }
    return null;
  }

  private long fewestSplits(long room, Backlog backlog) {
    return worthStarting(room, backlog) / backlog.meanWeight();
  }

  /** While more such splits may yet be found, a small map would only be one more map. */
  private long worthStarting(long room, Backlog backlog) {
    if (!index.complete()) {
      return room + backlog.meanWeight() - 1;
    }
    long least = Math.min(room, sizer.leastBytes(backlog));
    return plentiful(backlog, least) ? least / TOP_UP_PART : 0;
  }

  private boolean stillOffered(int split, Judge judge, WorkerState worker, Backlog backlog) {
    return judge.accepts(index.check(split), backlog.pending(split))
        && (judge.offer.reason().rebuilds()
            ? suitsRebuilding(zones.of(worker), split, judge.offer)
            : readsSoon(worker, split, judge.outlook, backlog));
  }

  /** Tells whether splits get one offer. Most are just like the one before. */
  private final class Judge {
    final MapOffer offer;
    final ZoneOutlook outlook;
    private int lastReach;
    private int lastPending;
    private boolean accepted;

    Judge(MapOffer offer, ZoneOutlook outlook) {
      this.offer = offer.of(0);
      this.outlook = outlook;
    }

    boolean accepts(int reach, int pending) {
      if (reach != lastReach || pending != lastPending) {
        lastReach = reach;
        lastPending = pending;
        accepted = offer.equals(outlook.offer(bands, reach, pending));
      }
      return accepted;
    }
  }

  /**
   * A split that another zone has too is left for either, if it would wait at a neighbour's disk.
   */
  private boolean readsSoon(WorkerState worker, int split, ZoneOutlook outlook, Backlog backlog) {
    int reach = index.reach(split);
    if (!wasFarFromItsEnd || (reach & outlook.zone()) == 0 || reach == outlook.zone()) {
      return true;
    }
    List<Session> holders = index.holdersAsChecked(split);
    if (holders.isEmpty() || holders.contains(worker.session)) {
      return true;
    }
    List<Session> near =
        holders.stream().filter(holder -> zones.bit(holder.floor()) == outlook.zone()).toList();
    return diskQueues.book(near, backlog.weight(split), context.now());
  }

  /** An orphan is left to a zone that can rebuild it with nothing from across, if there is one. */
  private boolean suitsRebuilding(String zone, int split, MapOffer offer) {
    long object = job.splits.object(split);
    if (offer.reason() == Reason.REBUILD) {
      return context.store.rebuildableOn(object, zone);
    }
    return !farFromItsEnd
        || context.store.rebuildableOn(object, zone)
        || Tasks.bands(offer.bands() & bands.on(bands.strongZones() & ~zones.bit(zone)))
            .mapToObj(job.shuffle.floors()::get)
            .noneMatch(other -> context.store.rebuildableOn(object, other));
  }

  private long room(MapOffer offer, WorkerState worker, ZoneOutlook outlook, Backlog backlog) {
    double room = sizer.bytes(worker.session, backlog, offer.bands());
    double crossing = sizer.expansion() * job.shuffle.share(offer.bands() & ~outlook.own());
    room =
        crossing > 0 ? Math.min(room, crossings.largestBytes(zones.of(worker)) / crossing) : room;
    if (offer.reason().exports()
        && job.spec.getMaps() == 0
        && exportSeconds(zones.of(worker), backlog) > crossings.horizonSeconds()) {
      // The trunk sets the job's time, so this map must be ready before the trunk runs dry.
      double inHand = crossings.waitingSeconds(zones.of(worker));
      room = Math.min(room, (double) sizer.promptBytes(backlog, inHand));
    }

    if (!offer.reason().rebuilds()) {
      return (long) room;
    }
    double seconds =
        Math.max(importSeconds(zones.of(worker), backlog), secondsLeft(backlog, outlook.own()));
    double unhurried =
        Math.min(
            Math.min(room, (double) sizer.leastBytes(backlog)) / TOP_UP_PART,
            seconds * REBUILT_BYTES_PER_SECOND_LEFT);
    return (long) Math.max(unhurried, Math.min(room / REBUILD_COST, MOST_REBUILT_BYTES));
  }

  private boolean full(Collection<Integer> splits, int next, long room, Backlog backlog) {
    return backlog.weight(next) / 2 >= room
        || splits.size() == SplitSearch.MOST_SPLITS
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

  private TaskName name(Collection<Integer> splits, MapOffer offer) {
    int mask = offer.bands() == job.shuffle.allBands() ? 0 : offer.bands();
    TaskName map = TaskName.newBuilder().addAllSplits(splits).setBands(mask).build();
    lastRebuild = offer.reason().rebuilds() ? map : null;
    if (offer.reason() == Reason.ALL_BANDS) {
      crossings.choseToCross();
    }
    return map;
  }
}
