package org.deskfarm.core.store.placement;

import static org.deskfarm.format.Replication.COPIES;
import static org.deskfarm.format.wire.Refusal.Reason.FULL;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.core.transfer.Shelves;
import org.deskfarm.core.transfer.SwitchFit;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.deskfarm.format.wire.Placements;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Refusal;
import org.jspecify.annotations.Nullable;

/** Chooses the peers that get new copies. */
public final class Placer {
  static final int COUNT_LIMIT = 10_000;

  /** A nearly full disk still gets this share of what the emptiest one gets. */
  private static final double LEAST_WEIGHT = 0.05;

  /** A writer that is refused asks again well within this time. */
  private static final long REFUSING_MILLIS = 3_000;

  /**
   * A peer may be this far ahead of its floor for the sake of its switch. Beyond that, a switch
   * with few PCs would take a copy of everything that the others write, and set every job's pace.
   */
  private static final long LEAD_BYTES = 500_000_000;

  /** A writer that has failed with so many peers of one floor would fail with the rest too. */
  private static final int FAILURES_PER_FLOOR = 8;

  private static final int LEAST_LEAD = 2;
  private static final int MOST_LEAD = 100;

  private final Loop loop;
  final Peers peers;
  private final Members members;
  private final Yardsticks yardsticks;
  public final Depots depots;
  public final Balance balance;
  public final Headroom headroom;
  private long looksBeyondSamples;
  private String lastRefusal = "";
  private int sleepersWanted;
  private BooleanSupplier wakes = () -> false;
  private long refusingUntil = Long.MIN_VALUE;

  public Placer(Loop loop, Catalogue catalogue, Members members, Depots depots) {
    this.depots = depots;
    this.loop = loop;
    peers = catalogue.peers;
    this.members = members;
    headroom = new Headroom(loop);
    balance = new Balance(catalogue, members, headroom);
    yardsticks = new Yardsticks(members);
  }

  public Placements place(Place request, String writerFloor) {
    if (request.getCount() < 0 || request.getCount() > COUNT_LIMIT) {
      throw new Refused(INVALID, "one request can place " + COUNT_LIMIT + " objects at most");
    }
    List<PeerRecord> holders =
        request.getHoldersList().stream()
            .map(peers::named)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    String floor = holders.isEmpty() ? writerFloor : holders.getFirst().floor();
    // A job has judged for itself whether its output can cross in time. A client has only a site.
    // Its job can't start without its code, so that crosses at once.
    Predicate<Member> tooFar =
        (Floors.name(writerFloor).isEmpty() && request.getPurpose() != Purpose.CODE)
            ? member -> members.zones.slowBetween(floor, member.floor())
            : _ -> false;
    var placements = Placements.newBuilder();
    for (int i = 0; i < request.getCount(); i++) {
      placements.addPlacements(inPassingOrder(targets(request, holders, tooFar), floor));
    }
    return placements.build();
  }

  /** As {@link #place} for one object, ahead of the write. None if that would be refused. */
  public List<Contact> advise(Place wish, String writerFloor) {
    long refusing = refusingUntil;
    try {
      return place(wish.toBuilder().setCount(1).build(), writerFloor)
          .getPlacements(0)
          .getTargetsList();
    } catch (Refused _) {
      // No write has been refused yet.
      refusingUntil = refusing;
      return List.of();
    }
  }

  public static boolean isLargeRun(ObjectTable table, long id) {
    return table.kind(id) == ObjectPurpose.MAP_OUTPUT && table.size(id) >= Shelves.LARGE_RUN_BYTES;
  }

  /** Why writes are being refused; empty if none has been lately. */
  public String writeRefusal() {
    return loop.now() < refusingUntil ? lastRefusal : "";
  }

  /** How many more PCs those writes need, if waking can bring them. */
  public int sleepersWanted() {
    return loop.now() < refusingUntil ? sleepersWanted : 0;
  }

  /** Tells it when absent PCs can be woken. */
  public void wakesWhile(BooleanSupplier wakes) {
    this.wakes = wakes;
  }

  /**
   * The eligible peer of the lowest rank, and of those the one that has been given least. Peers
   * that seem asleep, or take no data, come last.
   */
  public @Nullable Member choose(
      long size, Predicate<Member> eligible, ToLongFunction<Member> rank, Member.Load load) {
    return choose(size, List.of(), eligible, rank, load);
  }

  /** The same, with some peers that are sure to be among those that compete. */
  public @Nullable Member choose(
      long size,
      List<Member> nominees,
      Predicate<Member> eligible,
      ToLongFunction<Member> rank,
      Member.Load load) {
    Predicate<Member> fits = fits(size, eligible);
    List<Member> candidates = members.sample();
    candidates.addAll(nominees);
    Member best = best(candidates, fits, rank, load);
    looksBeyondSamples += best == null ? members.reconciledCount() : 0;
    return best != null ? best : best(members.everyReconciled(), fits, rank, load);
  }

  /**
   * The same, but a nominee whose rank is below {@code ample} is taken without a look at others.
   * Among many floors, those are nine tenths of the work.
   */
  public @Nullable Member chooseNear(
      long size,
      List<Member> nominees,
      Predicate<Member> eligible,
      ToLongFunction<Member> rank,
      long ample,
      Member.Load load) {
    Member near = best(nominees, fits(size, eligible), rank, load);
    return near != null && rank.applyAsLong(near) < ample && !near.doubtful(loop.now())
        ? near
        : choose(size, nominees, eligible, rank, load);
  }

  /** How many peers it has looked at so far, for want of one that fits in a sample. */
  public long looksBeyondSamples() {
    return looksBeyondSamples;
  }

  /** Notes that the peer got an object. The less room it has, the longer it waits for the next. */
  public void charge(Member member, Member.Load load) {
    long mostFree = yardsticks.mostFreeBytes();
    double weight =
        Math.clamp((double) member.freeBytes() / Math.max(1, mostFree), LEAST_WEIGHT, 1);
    member.setGiven(load, member.given(load) + 1 / weight);
    yardsticks.placed();
  }

  /** Whether the peer has room for an object, and a transfer to it is likely to succeed. */
  public boolean couldTake(Member member, long size) {
    return fits(size, any -> !any.doubtful(loop.now())).test(member);
  }

  private static Predicate<Member> fits(long size, Predicate<Member> eligible) {
    return member ->
        member.freeBytes() > size && member.peer.takesCopies() && eligible.test(member);
  }

  private List<Member> targets(Place request, List<PeerRecord> holders, Predicate<Member> tooFar) {
    Member.Load load =
        request.getPurpose() == Purpose.MAP_OUTPUT ? Member.Load.MAP_OUTPUT : Member.Load.CHUNKS;
    Set<String> avoid = new HashSet<>(request.getAvoidList());
    Set<String> failing = failingFloors(avoid);
    avoid.addAll(request.getSuspectsList());
    var spread = new Spread(holders);
    var targets = new ArrayList<Member>();
    boolean largeRun =
        load == Member.Load.MAP_OUTPUT && request.getSize() >= Shelves.LARGE_RUN_BYTES;
    int lead = Math.clamp(LEAD_BYTES / Math.max(1, request.getSize()), LEAST_LEAD, MOST_LEAD);
    Predicate<Member> ahead =
        member -> member.given(load) > lead + yardsticks.usualLoad(member.floor(), load);
    boolean atDepots = load == Member.Load.MAP_OUTPUT && !largeRun;
    while (holders.size() + targets.size() < COPIES) {
      Predicate<Member> eligible =
          member -> spread.onPeer(member.peer) == 0 && !avoid.contains(member.name());
      int copies = holders.size() + targets.size();
      boolean beside = largeRun && copies == 1;
      long runBytes = largeRun ? request.getSize() : 0;
      ToLongFunction<Member> rank =
          member ->
              Spread.rank(
                  spread.onMachine(member.peer),
                  failing.contains(member.floor())
                      ? Integer.MAX_VALUE
                      : placeCost(request, tooFar, spread, member),
                  ahead.test(member) ? 1 : 0,
                  switch (SwitchFit.of(spread.onSwitch(member.peer), copies, runBytes)) {
                    case RIGHT -> 0;
                    case WRONG -> 1;
                    case ALL_ON_ONE -> 2;
                  },
                  (load == Member.Load.CHUNKS
                          ? balance.avoided(member)
                          : atDepots && !depots.includes(member.peer))
                      ? 1
                      : 0);
      List<Member> nominees =
          beside
              ? members.sampleBeside(
                  holders.isEmpty() ? targets.getFirst().peer : holders.getFirst())
              : members.sampleMissed(
                  request.hasFloor() ? Stream.of(request.getFloor()) : spread.eachFloor());
      if (atDepots && request.hasFloor()) {
        nominees =
            Stream.concat(nominees.stream(), depots.some(request.getFloor()).stream()).toList();
      }
      boolean onOneFloor = request.hasFloor() && load == Member.Load.CHUNKS;
      Member target =
          onOneFloor
              ? chooseNear(
                  request.getSize(), nominees, eligible, rank, Spread.rank(0, 1, 0, 0, 0), load)
              : choose(request.getSize(), nominees, eligible, rank, load);
      if (target == null) {
        int lacking = COPIES - holders.size() - targets.size();
        Refused refusal = refusal(request, avoid, lacking);
        lastRefusal = refusal.toMessage().getMessage();
        sleepersWanted = Math.max(sleepersWanted(), refusal.toMessage().getWaking() ? lacking : 0);
        refusingUntil = loop.now() + REFUSING_MILLIS;
        throw refusal;
      }

      charge(target, load);
      spread.add(target.peer);
      targets.add(target);
    }

    return targets;
  }

  /**
   * A file's copies go to different sites, unless a client would wait for a slow link: repair then
   * carries one across. In one site its second copy goes to another floor. Every other copy stays
   * where one is already.
   */
  private int placeCost(Place request, Predicate<Member> tooFar, Spread spread, Member member) {
    if (request.hasFloor()) {
      return Floors.contains(request.getFloor(), member.floor())
          ? 0
          : Floors.distance(request.getFloor(), member.floor());
    } else if (request.getPurpose() == Purpose.MAP_OUTPUT) {
      return spread.distance(member.peer);
    } else if (!members.zones.areSites()) {
      return (spread.onFloor(member.peer) == 0) == (spread.floors() < 2) ? 0 : 1;
    }
    return tooFar.test(member)
        ? Zones.BEYOND_COSTS + spread.distance(member.peer)
        : members.zones.cost(spread, member, balance.overfull(member));
  }

  private Set<String> failingFloors(Set<String> avoid) {
    Map<String, Integer> failures = new HashMap<>();
    avoid.stream()
        .map(peers::named)
        .filter(Objects::nonNull)
        .forEach(peer -> failures.merge(peer.floor(), 1, Integer::sum));
    failures.values().removeIf(count -> count < FAILURES_PER_FLOOR);
    return failures.keySet();
  }

  private @Nullable Member best(
      List<Member> candidates,
      Predicate<Member> fits,
      ToLongFunction<Member> rank,
      Member.Load load) {
    long now = loop.now();
    Member best = null;
    long bestRank = Long.MAX_VALUE;
    double bestLoad = 0;
    for (Member member : candidates) {
      // The dice keep the same three peers from being chosen together again and again.
      double given = member.given(load) + loop.random().nextDouble();
      if (best == null ? !fits.test(member) : bestRank == 0 && given >= bestLoad) {
        continue;
      }
      long memberRank = rank.applyAsLong(member) + (member.doubtful(now) ? 1L << 60 : 0);
      boolean better = memberRank < bestRank || (memberRank == bestRank && given < bestLoad);
      if (better && (best == null || fits.test(member))) {
        best = member;
        bestRank = memberRank;
        bestLoad = given;
      }
    }
    return best;
  }

  /**
   * The writer's floor first, then site by site and floor by floor, so that no link is crossed
   * twice.
   */
  private static Placement inPassingOrder(List<Member> targets, String writerFloor) {
    var floors = new ArrayList<>(List.of(writerFloor));
    targets.forEach(target -> floors.add(target.floor()));
    List<String> sites = floors.stream().map(Floors::site).toList();
    targets.sort(
        Comparator.comparingInt((Member target) -> sites.indexOf(target.session.site()))
            .thenComparingInt(target -> floors.indexOf(target.floor())));
    return Placement.newBuilder()
        .addAllTargets(targets.stream().map(Member::contact).toList())
        .build();
  }

  /** FULL means that waking PCs can't help. */
  private Refused refusal(Place request, Set<String> avoid, int lacking) {
    long all = peers.all().stream().filter(PeerRecord::takesCopies).count();
    List<Member> present =
        members.everyReconciled().stream().filter(member -> member.peer.takesCopies()).toList();
    long full = present.stream().filter(member -> member.freeBytes() <= request.getSize()).count();
    long avoided = present.stream().filter(member -> avoid.contains(member.name())).count();
    boolean forRoom = full > 0 && present.size() >= COPIES;
    if (forRoom) {
      headroom.refused(request.getSize(), all - full < COPIES);
    }
    boolean waking = all - present.size() >= lacking && wakes.getAsBoolean();
    String why =
        "three copies need three peers, but "
            + present.size()
            + " of "
            + all
            + " are present"
            + (all < peers.members() ? ", besides witnesses and PCs that are being drained" : "")
            + (full > 0
                ? "; " + full + " of those have no room for " + request.getSize() + " more bytes"
                : "")
            + (avoided > 0 ? "; " + avoided + " of those could not be written to" : "");
    return new Refused(
        Refusal.newBuilder()
            .setReason(forRoom && !waking ? FULL : UNAVAILABLE)
            .setMessage(why)
            .setWaking(waking)
            .build());
  }
}
