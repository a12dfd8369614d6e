package org.deskfarm.core.store.placement;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.transfer.Shelves;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Depot;
import org.deskfarm.format.wire.DepotList;
import org.deskfarm.format.wire.StoreOrder;
import org.jspecify.annotations.Nullable;

/**
 * One job's depots, and the few of them that each of its writers has been given. The writer's
 * {@link Shelves} choose among those, so the leader does no work for each run, and its absence
 * stops none.
 */
public final class DepotBooking {
  /** A port moves this much in the time that a reader's connection to one more depot costs. */
  private static final double CONNECTION_BYTES = 400_000;

  private static final int PAIRS_PER_WRITER = 4;
  private static final int SPARES = 4;

  /** Every writer gets a new list when the pairs change, so they grow in steps of at least this. */
  private static final double LEAST_GROWTH = 1.25;

  /** Each depot is the one of so many that best evens out the switches. */
  private static final int RECRUITS_COMPARED = 12;

  /** A floor that has too few depots is looked at again after this many milliseconds for each. */
  private static final double REVIEW_MILLIS_PER_PEER = 0.5;

  /**
   * PCs that are too few for a third of the copies may take this much each, for their switches'
   * sake.
   */
  private static final double OVERLOAD_BYTES = 1e9;

  /** One floor's depots. The first two are a pair, and so on. */
  private static final class Floor {
    final List<Member> depots = new ArrayList<>();
    int writers;
    int wanted;
    long bytesEach;
    long reviewAt = Long.MIN_VALUE;

    /** Its writers are told of no switches, or a few PCs would take a copy of every run. */
    boolean asOneSwitch;

    int pairs() {
      return Math.ceilDiv(depots.size(), 2);
    }
  }

  /** {@code room} is rounded down to a power of two, so that it seldom changes. */
  private record Entry(Member member, int pair, long room) {}

  /** What one writer has for one floor. */
  private static final class Deal {
    final int turn;
    List<Member> paired = List.of();
    List<Member> extras = List.of();
    boolean large;
    boolean asOneSwitch;
    List<Entry> sent = List.of();

    Deal(int turn) {
      this.turn = turn;
    }
  }

  private final long job;
  private final Loop loop;
  private final Members members;
  private final Depots all;
  private final Placer placer;
  private final Map<String, Floor> floors = new HashMap<>();
  private final Map<Session, Map<String, Deal>> deals = new HashMap<>();
  private final Object2LongOpenHashMap<String> booked = new Object2LongOpenHashMap<>();

  DepotBooking(long job, Loop loop, Members members, Depots all, Placer placer) {
    this.job = job;
    this.loop = loop;
    this.members = members;
    this.all = all;
    this.placer = placer;
  }

  /**
   * Sends a writer its depots on a floor, unless it has them already.
   *
   * @param bytes about how large the job's whole shuffle will be
   * @param bands in how many parts that is read, each by its own readers
   */
  public void supply(Session session, String floorName, double bytes, int bands) {
    Member writer = members.named(session.name());
    if (writer == null) {
      return;
    }
    Floor floor = floors.computeIfAbsent(floorName, _ -> new Floor());
    double share =
        (double) members.reconciledOn(floorName) / Math.max(1, members.reconciledCount());
    // With p pairs, a pair stores bytes / p and a reader makes p connections. This is the least
    // sum.
    double pairs = share * Math.sqrt(bytes * bands / CONNECTION_BYTES);
    review(floorName, floor, 2 * Math.max(PAIRS_PER_WRITER, (int) pairs), bytes * share);
    Deal deal =
        deals
            .computeIfAbsent(session, _ -> new HashMap<>())
            .computeIfAbsent(floorName, _ -> new Deal(floor.writers++));
    List<Entry> entries = pairsFor(writer, floor, deal.turn);
    List<Member> paired = entries.stream().map(Entry::member).toList();
    boolean large = bytes / Math.max(1, members.reconciledCount()) >= Shelves.LARGE_RUN_BYTES;
    if (!paired.equals(deal.paired)
        || (large && !deal.large)
        || deal.sent.size() < COPIES
        || 2 * deal.extras.stream().filter(extra -> !suits(extra, writer)).count()
            > deal.extras.size()) {
      deal.paired = paired;
      deal.large = large;
      deal.extras = extras(entries, writer, floorName, large);
    }
    deal.extras.stream()
        .filter(extra -> suits(extra, writer))
        .forEach(extra -> entries.add(entry(extra, 0)));
    if (entries.stream().filter(each -> !isShort(each)).count() > COPIES) {
      entries.removeIf(this::isShort);
    }
    if (!entries.equals(deal.sent) || deal.asOneSwitch != floor.asOneSwitch) {
      deal.sent = entries;
      deal.asOneSwitch = floor.asOneSwitch;
      var list = DepotList.newBuilder().setJob(job).setFloor(floorName);
      list.setWriter(describe(entry(writer, 0), floor));
      entries.forEach(each -> list.addDepots(describe(each, floor)));
      session.order(StoreOrder.newBuilder().setDepots(list).build());
    }
  }

  public void left(Session writer) {
    deals.remove(writer);
  }

  /** The job is over. */
  public void close() {
    booked.forEach((peer, bytes) -> all.addBooked(peer, -bytes));
    booked.clear();
    all.closed(this);
  }

  /** Some may have left. */
  List<Member> on(String floorName) {
    Floor floor = floors.get(floorName);
    return floor == null ? List.of() : floor.depots;
  }

  private void review(String floorName, Floor floor, int wanted, double bytes) {
    boolean grows = wanted > LEAST_GROWTH * floor.wanted;
    if (!grows && loop.now() < floor.reviewAt) {
      return;
    }
    floor.wanted = grows ? wanted : floor.wanted;
    floor.reviewAt = loop.now() + (long) (members.reconciledOn(floorName) * REVIEW_MILLIS_PER_PEER);
    floor.asOneSwitch = hasTooFewOffItsLargestSwitch(floorName, bytes);
    List<Member> depots = floor.depots;
    if (depots.size() >= floor.wanted && depots.stream().allMatch(Depots::takesRuns)) {
      return;
    }
    floor.bytesEach =
        1
            + (long)
                (2 * bytes / Math.min(floor.wanted, Math.max(1, all.candidates(floorName).size())));
    var taken =
        new Spread(depots.stream().filter(Depots::takesRuns).map(each -> each.peer).toList());
    List<Member> recruits = recruits(floorName, floor, taken);
    // A vacancy is filled in its place, so that only its own writers get new lists.
    for (int place = 0; place < floor.wanted && !recruits.isEmpty(); place++) {
      if (place < depots.size() && Depots.takesRuns(depots.get(place))) {
        continue;
      }
      Member recruit =
          take(recruits, taken, (place ^ 1) < depots.size() ? depots.get(place ^ 1) : null);
      if (recruit == null) {
        break;
      } else if (place < depots.size()) {
        depots.set(place, recruit);
      } else {
        depots.add(recruit);
      }
      taken.add(recruit.peer);
      booked.addTo(recruit.name(), floor.bytesEach);
      all.addBooked(recruit.name(), floor.bytesEach);
    }
    if (4 * depots.stream().filter(Depots::takesRuns).count() < 3L * depots.size()) {
      // Or some writers would have few left, and others all of theirs.
      depots.removeIf(depot -> !Depots.takesRuns(depot));
    }
  }

  private boolean hasTooFewOffItsLargestSwitch(String floorName, double bytes) {
    List<Member> takers = all.candidates(floorName);
    var spread = new Spread(takers.stream().map(each -> each.peer).toList());
    int others =
        takers.size()
            - takers.stream().mapToInt(each -> spread.onSwitch(each.peer)).max().orElse(0);
    return (COPIES + 1) * others < takers.size() && bytes > OVERLOAD_BYTES * others;
  }

  /** The best first: with room, and with least to do for other jobs. */
  private List<Member> recruits(String floorName, Floor floor, Spread taken) {
    List<Member> recruits = new ArrayList<>(all.candidates(floorName));
    recruits.removeIf(each -> !Depots.takesRuns(each) || taken.onMachine(each.peer) > 0);
    recruits.sort(
        Comparator.comparing((Member each) -> each.freeBytes() < 2 * floor.bytesEach)
            .thenComparingLong(this::otherJobsBytes));
    return recruits;
  }

  private long otherJobsBytes(Member member) {
    return all.bookedBytes(member) - booked.getLong(member.name());
  }

  private @Nullable Member take(List<Member> recruits, Spread taken, @Nullable Member partner) {
    while (!recruits.isEmpty()) {
      long least = otherJobsBytes(recruits.getFirst());
      Member recruit =
          recruits.stream()
              .limit(RECRUITS_COMPARED)
              .min(
                  Comparator.comparing(
                          (Member each) -> partner != null && shareASwitch(partner, each))
                      .thenComparing(each -> otherJobsBytes(each) > least)
                      .thenComparingInt(each -> taken.onSwitch(each.peer)))
              .orElseThrow();
      recruits.remove(recruit);
      if (!all.isSpared(recruit)) {
        return recruit;
      }
    }
    return null;
  }

  /** Writers take turns, so each pair is as often the first of a list as any other, and so on. */
  private List<Entry> pairsFor(Member writer, Floor floor, int turn) {
    List<Entry> entries = new ArrayList<>();
    int pairs = floor.pairs();
    if (pairs == 0) {
      return entries;
    }
    int round = turn / pairs;
    int stride = 1 + round % Math.max(1, pairs / PAIRS_PER_WRITER);
    for (int i = 0; i < Math.min(pairs, PAIRS_PER_WRITER); i++) {
      int pair = (turn + i * stride) % pairs;
      for (int member = 0; member < 2; member++) {
        // The first of a pair passes the bytes on, so that is each of them in turn.
        int place = 2 * pair + (member + round + i) % 2;
        if (place < floor.depots.size() && suits(floor.depots.get(place), writer)) {
          entries.add(entry(floor.depots.get(place), 1 + pair));
        }
      }
    }
    return entries;
  }

  /**
   * What the pairs may lack: neighbours for large runs, a peer on another switch, and successors
   * for when many fail at once. Only a tiny floor needs some on other floors.
   */
  private List<Member> extras(List<Entry> pairs, Member writer, String floorName, boolean large) {
    List<Member> listed = new ArrayList<>(pairs.stream().map(Entry::member).toList());
    Predicate<Member> eligible =
        each -> suits(each, writer) && !listed.contains(each) && !each.onLeadersMachine;
    boolean atHome = writer.floor().equals(floorName);
    for (int i = 0; large && i < Math.min(COPIES, pairs.size()); i++) {
      Member anchor = atHome ? writer : listed.get(i);
      addLeastGiven(listed, members.sampleBeside(anchor.peer), eligible);
    }
    if (listed.stream().allMatch(each -> shareASwitch(each, atHome ? writer : listed.getFirst()))) {
      Member crowded = atHome || listed.isEmpty() ? writer : listed.getFirst();
      addLeastGiven(
          listed, members.sample(floorName), eligible.and(each -> !shareASwitch(each, crowded)));
    }
    for (int spares = 0; spares < SPARES; spares++) {
      addLeastGiven(listed, members.sample(floorName), eligible);
    }
    while (listed.size() < COPIES) {
      var taken = new Spread(listed.stream().map(each -> each.peer).toList());
      Member spare =
          placer.choose(
              0,
              eligible.and(each -> taken.onMachine(each.peer) == 0),
              each ->
                  Spread.rank(Floors.distance(floorName, each.floor()), taken.onSwitch(each.peer)),
              Member.Load.MAP_OUTPUT);
      if (spare == null) {
        break;
      }
      placer.charge(spare, Member.Load.MAP_OUTPUT);
      listed.add(spare);
    }
    return listed.subList(pairs.size(), listed.size());
  }

  private void addLeastGiven(List<Member> listed, List<Member> some, Predicate<Member> eligible) {
    some.stream()
        .filter(eligible)
        .min(Comparator.comparingDouble(each -> each.given(Member.Load.MAP_OUTPUT)))
        .ifPresent(
            extra -> {
              placer.charge(extra, Member.Load.MAP_OUTPUT);
              listed.add(extra);
            });
  }

  private boolean suits(Member depot, Member writer) {
    return Depots.takesRuns(depot)
        && !depot.doubtful(loop.now())
        && depot.peer.placeKeys().machine() != writer.peer.placeKeys().machine();
  }

  /** More runs would make it give up parity. */
  private boolean isShort(Entry entry) {
    return placer.headroom.shortfall(entry.member) > 0;
  }

  private static boolean shareASwitch(Member one, Member other) {
    return one.peer.placeKeys().networkSwitch() == other.peer.placeKeys().networkSwitch();
  }

  private static Entry entry(Member member, int pair) {
    return new Entry(member, pair, Long.highestOneBit(member.freeBytes()));
  }

  private static Depot describe(Entry entry, Floor floor) {
    return Depot.newBuilder()
        .setContact(entry.member.contact())
        .setMachine(entry.member.peer.placeKeys().machine())
        .setNetworkSwitch(floor.asOneSwitch ? 0 : entry.member.peer.placeKeys().networkSwitch())
        .setPair(entry.pair)
        .setRoom(entry.room)
        .build();
  }
}
