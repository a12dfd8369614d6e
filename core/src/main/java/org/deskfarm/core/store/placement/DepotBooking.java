package org.deskfarm.core.store.placement;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.transfer.Shelves;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Depot;
import org.deskfarm.format.wire.DepotList;
import org.deskfarm.format.wire.FloorRoles;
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

  /**
   * A floor is looked at again after this many milliseconds for each peer, of it or half of all.
   */
  private static final double REVIEW_MILLIS_PER_PEER = 0.5;

  /** Above 1,000 writers, not every tick looks at all their lists. */
  private static final int WRITERS_PER_REFRESH_MILLI = 10;

  /** A writer is told of no more room than this, so that most lists never change for it. */
  private static final long AMPLE_BYTES = 1L << 32;

  /** A writer may hold maps for this long after its last order. */
  private static final long WRITING_MILLIS = 30_000;

  /**
   * PCs that are too few for a third of the copies may take this much each, for their switches'
   * sake.
   */
  private static final double OVERLOAD_BYTES = 1e9;

  /** Two depots that take the same runs. */
  public record Pair(String floor, int number) {}

  /** One floor's depots. The first two are a pair, and so on. */
  private static final class Floor {
    final String name;
    final List<PeerRecord> depots = new ArrayList<>();

    /** By place, as of the last review. Empty for a depot that can take no run just now. */
    List<Optional<Entry>> entries = List.of();

    /** A writer's turn is its place here, under any leader. */
    final List<String> writers = new ArrayList<>();

    final Map<String, Integer> places = new HashMap<>();
    final Map<String, Integer> turns = new HashMap<>();
    List<PeerRecord> loggedDepots = List.of();
    int loggedWriters;
    int version;
    int wanted;
    long bytesEach;
    long reviewAt = Long.MIN_VALUE;

    /** Its writers are told of no switches, or a few PCs would take a copy of every run. */
    boolean asOneSwitch;

    /**
     * While peers go fast, each writer pairs the depots in its own way. Readers then need all of
     * them, but a departure leaves its last copies on a dozen, and not on one whose port would take
     * seconds over them (journal/renewing-ahead.md).
     */
    boolean declustered;

    Floor(String name) {
      this.name = name;
    }

    int turn(String writer) {
      if (turns.putIfAbsent(writer, writers.size()) == null) {
        writers.add(writer);
      }
      return requireNonNull(turns.get(writer));
    }

    void notePlaces() {
      places.clear();
      IntStream.range(0, depots.size())
          .forEach(place -> places.put(depots.get(place).name(), place));
    }

    int pairs() {
      return Math.ceilDiv(depots.size(), 2);
    }
  }

  /** {@code room} is rounded down to a power of two, so that it seldom changes. */
  private record Entry(PeerRecord peer, Contact contact, int pair, long room, boolean isShort) {}

  /** What one writer has for one floor. */
  private static final class Deal {
    final Member writer;
    final Floor floor;
    final int turn;
    List<PeerRecord> paired = List.of();
    List<Member> extras = List.of();
    boolean large;
    boolean asOneSwitch;
    List<Entry> sent = List.of();
    int suitableExtras;
    int version = -1;
    long orderedAt;

    Deal(Member writer, Floor floor) {
      this.writer = writer;
      this.floor = floor;
      turn = floor.turn(writer.name());
    }
  }

  private final long job;
  private final Loop loop;
  private final Members members;
  private final Depots all;
  private final Placer placer;
  private final Map<String, Floor> floors = new LinkedHashMap<>();
  private final Map<Session, Map<String, Deal>> deals = new LinkedHashMap<>();
  private final Object2LongOpenHashMap<String> booked = new Object2LongOpenHashMap<>();

  private double bytes;
  private int bands;
  private long refreshAt = Long.MIN_VALUE;

  DepotBooking(long job, Loop loop, Members members, Depots all, Placer placer) {
    this.job = job;
    this.loop = loop;
    this.members = members;
    this.all = all;
    this.placer = placer;
  }

  /** Goes on with what earlier leaders have logged. */
  public void inherit(List<FloorRoles> logged) {
    for (FloorRoles roles : logged) {
      Floor floor = floors.computeIfAbsent(roles.getFloor(), Floor::new);
      roles.getWritersList().forEach(floor::turn);
      floor.loggedWriters = floor.writers.size();
      roles.getDepotsList().stream()
          .flatMap(depot -> Stream.ofNullable(placer.peers.named(depot.getPeer())))
          .forEach(floor.depots::add);
      floor.loggedDepots =
          floor.depots.size() == roles.getPlaces() ? List.copyOf(floor.depots) : List.of();
      floor.wanted = floor.depots.size();
      floor.notePlaces();
      floor.depots.forEach(depot -> book(depot, 1));
    }
  }

  /** What the log lacks, which is then taken to have it. */
  public List<FloorRoles> takeChanges() {
    List<FloorRoles> changes = new ArrayList<>();
    for (Floor floor : floors.values()) {
      if (floor.depots.equals(floor.loggedDepots) && floor.loggedWriters == floor.writers.size()) {
        continue;
      }
      var change = FloorRoles.newBuilder().setFloor(floor.name).setPlaces(floor.depots.size());
      for (int place = 0; place < floor.depots.size(); place++) {
        PeerRecord depot = floor.depots.get(place);
        if (place >= floor.loggedDepots.size() || !depot.equals(floor.loggedDepots.get(place))) {
          change.addDepotsBuilder().setPlace(place).setPeer(depot.name());
        }
      }
      change.addAllWriters(floor.writers.subList(floor.loggedWriters, floor.writers.size()));
      floor.loggedDepots = List.copyOf(floor.depots);
      floor.loggedWriters = floor.writers.size();
      changes.add(change.build());
    }
    return changes;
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
    this.bytes = bytes;
    this.bands = bands;
    Floor floor = floors.computeIfAbsent(floorName, Floor::new);
    review(floor);
    Deal deal =
        deals
            .computeIfAbsent(session, _ -> new LinkedHashMap<>())
            .computeIfAbsent(floorName, _ -> new Deal(writer, floor));
    deal.orderedAt = loop.now();
    update(deal);
  }

  /** Corrects the lists of writers that may still hold maps, but get no new orders. */
  public void refresh() {
    if (deals.isEmpty() || loop.now() < refreshAt) {
      return;
    }
    refreshAt = loop.now() + deals.size() / WRITERS_PER_REFRESH_MILLI;
    floors.values().forEach(this::review);
    deals.values().stream()
        .flatMap(byFloor -> byFloor.values().stream())
        .filter(deal -> loop.now() - deal.orderedAt < WRITING_MILLIS)
        .forEach(this::update);
  }

  /** Null if the peer is not one of this job's depots. */
  public @Nullable Pair pairOf(Contact peer) {
    Floor floor = floors.get(peer.getFloor());
    Integer place = floor == null ? null : floor.places.get(peer.getName());
    return place == null ? null : new Pair(peer.getFloor(), place / 2);
  }

  public List<Session> present(Pair pair) {
    List<PeerRecord> depots = on(pair.floor);
    int first = Math.min(2 * pair.number, depots.size());
    return members.reconciled(depots.subList(first, Math.min(first + 2, depots.size()))).stream()
        .map(depot -> depot.session)
        .toList();
  }

  public void left(Session writer) {
    deals.remove(writer);
  }

  /** The job is over. */
  public void close() {
    booked.forEach((peer, amount) -> all.addBooked(peer, -amount));
    booked.clear();
    all.closed(this);
  }

  boolean takesAsOneSwitch(String floorName) {
    Floor floor = floors.get(floorName);
    return floor != null && floor.asOneSwitch;
  }

  /** Some may have left. */
  List<PeerRecord> on(String floorName) {
    Floor floor = floors.get(floorName);
    return floor == null ? List.of() : floor.depots;
  }

  private void update(Deal deal) {
    Member writer = deal.writer;
    boolean large = bytes / Math.max(1, members.reconciledCount()) >= Shelves.LARGE_RUN_BYTES;
    boolean stale =
        deal.version != deal.floor.version || (large && !deal.large) || deal.sent.size() < COPIES;
    int suitable = 0;
    for (Member extra : deal.extras) {
      suitable += suits(extra, writer) ? 1 : 0;
    }
    if (!stale && suitable == deal.suitableExtras) {
      return;
    }
    deal.version = deal.floor.version;
    List<Entry> entries = pairsFor(deal);
    List<PeerRecord> paired = entries.stream().map(Entry::peer).toList();
    if (!paired.equals(deal.paired)
        || (large && !deal.large)
        || deal.sent.size() < COPIES
        || 2 * suitable < deal.extras.size()) {
      deal.paired = paired;
      deal.large = large;
      deal.extras = extras(paired, writer, deal.floor.name, large);
    }
    deal.extras.stream()
        .filter(extra -> suits(extra, writer))
        .forEach(extra -> entries.add(entry(extra, 0)));
    deal.suitableExtras = entries.size() - paired.size();
    if (entries.stream().filter(each -> !each.isShort).count() > COPIES) {
      entries.removeIf(Entry::isShort);
    }
    if (!entries.equals(deal.sent) || deal.asOneSwitch != deal.floor.asOneSwitch) {
      deal.sent = entries;
      deal.asOneSwitch = deal.floor.asOneSwitch;
      var list = DepotList.newBuilder().setJob(job).setFloor(deal.floor.name);
      list.setWriter(describe(entry(writer, 0)));
      entries.forEach(each -> list.addDepots(describe(each)));
      if (deal.asOneSwitch) {
        list.getWriterBuilder().clearNetworkSwitch();
        list.getDepotsBuilderList().forEach(Depot.Builder::clearNetworkSwitch);
      }
      writer.session.order(StoreOrder.newBuilder().setDepots(list).build());
    }
  }

  private void review(Floor floor) {
    int peers = members.reconciledOn(floor.name);
    double share = (double) peers / Math.max(1, members.reconciledCount());
    // With p pairs, a pair stores bytes / p and a reader makes p connections. This is the least
    // sum.
    int pairs = (int) (share * Math.sqrt(bytes * bands / CONNECTION_BYTES));
    int wanted = 2 * Math.max(PAIRS_PER_WRITER, pairs);
    boolean grows = wanted > LEAST_GROWTH * floor.wanted;
    if (!grows && loop.now() < floor.reviewAt) {
      return;
    }
    floor.wanted = grows ? wanted : floor.wanted;
    int asIfOn = Math.max(peers, members.reconciledCount() / 2);
    floor.reviewAt = loop.now() + (long) (asIfOn * REVIEW_MILLIS_PER_PEER);
    List<Member> takers = all.candidates(floor.name);
    int places = Math.min(floor.wanted, Math.max(1, takers.size()));
    floor.bytesEach = 1 + (long) (2 * bytes * share / Math.max(places, floor.depots.size()));
    if (floor.depots.size() < floor.wanted || !floor.depots.stream().allMatch(this::staysOn)) {
      recruit(floor);
      floor.notePlaces();
    }
    floor.depots.forEach(depot -> book(depot, floor.bytesEach));
    List<Optional<Entry>> entries = new ArrayList<>();
    floor.depots.forEach(depot -> entries.add(entry(depot, 1 + entries.size() / 2)));
    boolean asOneSwitch = hasTooFewOffItsLargestSwitch(takers);
    boolean declustered = all.peersGoFast();
    boolean same =
        entries.equals(floor.entries)
            && asOneSwitch == floor.asOneSwitch
            && declustered == floor.declustered;
    floor.version += same ? 0 : 1;
    floor.declustered = declustered;
    floor.entries = entries;
    floor.asOneSwitch = asOneSwitch;
  }

  private boolean hasTooFewOffItsLargestSwitch(List<Member> takers) {
    var spread = new Spread(takers.stream().map(each -> each.peer).toList());
    int others =
        takers.size()
            - takers.stream().mapToInt(each -> spread.onSwitch(each.peer)).max().orElse(0);
    return others > 0 && (COPIES + 1) * others < takers.size() && bytes > OVERLOAD_BYTES * others;
  }

  /** A vacancy is filled in its place, so that only its own writers get new lists. */
  private void recruit(Floor floor) {
    List<PeerRecord> depots = floor.depots;
    var taken = new Spread(depots.stream().filter(this::staysOn).toList());
    List<Member> recruits = recruits(floor, taken);
    for (int place = 0; place < floor.wanted && !recruits.isEmpty(); place++) {
      if (place < depots.size() && staysOn(depots.get(place))) {
        continue;
      }
      Member recruit =
          take(recruits, taken, (place ^ 1) < depots.size() ? depots.get(place ^ 1) : null);
      if (recruit == null) {
        break;
      } else if (place < depots.size()) {
        depots.set(place, recruit.peer);
      } else {
        depots.add(recruit.peer);
      }
      taken.add(recruit.peer);
    }
    if (4 * depots.stream().filter(this::staysOn).count() < 3L * depots.size()) {
      // Or some writers would have few left, and others all of theirs.
      depots.removeIf(depot -> !staysOn(depot));
    }
  }

  /** One that has yet to find a new leader is still taking runs. */
  private boolean staysOn(PeerRecord depot) {
    Member member = members.reconciled(depot);
    return member == null
        ? members.isAwaited(depot) && depot.takesCopies()
        : Depots.takesRuns(member) && !all.isSpared(member);
  }

  private void book(PeerRecord depot, long amount) {
    long more = amount - booked.getLong(depot.name());
    if (more > 0) {
      booked.addTo(depot.name(), more);
      all.addBooked(depot.name(), more);
    }
  }

  /** The best first: with room, and with least to do for other jobs. */
  private List<Member> recruits(Floor floor, Spread taken) {
    List<Member> recruits = new ArrayList<>(all.candidates(floor.name));
    recruits.removeIf(each -> !Depots.takesRuns(each) || taken.onMachine(each.peer) > 0);
    recruits.sort(
        Comparator.comparing((Member each) -> each.freeBytes() < 2 * floor.bytesEach)
            .thenComparingLong(this::otherJobsBytes));
    return recruits;
  }

  private long otherJobsBytes(Member member) {
    return all.bookedBytes(member) - booked.getLong(member.name());
  }

  private @Nullable Member take(List<Member> recruits, Spread taken, @Nullable PeerRecord partner) {
    while (!recruits.isEmpty()) {
      long least = otherJobsBytes(recruits.getFirst());
      Member recruit =
          recruits.stream()
              .limit(RECRUITS_COMPARED)
              .min(
                  Comparator.comparing(
                          (Member each) -> partner != null && shareASwitch(partner, each.peer))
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
  private List<Entry> pairsFor(Deal deal) {
    Floor floor = deal.floor;
    int turn = deal.turn;
    List<Entry> entries = new ArrayList<>();
    int pairs = floor.pairs();
    if (pairs == 0) {
      return entries;
    }
    int round = turn / pairs;
    Set<Integer> partners = new HashSet<>();
    int stride = 1 + round % Math.max(1, pairs / PAIRS_PER_WRITER);
    for (int i = 0; i < Math.min(pairs, PAIRS_PER_WRITER); i++) {
      int pair = (turn + i * stride) % pairs;
      int partner = floor.declustered ? otherPartner(floor, pair, turn, partners) : 2 * pair + 1;
      for (int member = 0; member < 2; member++) {
        // The first of a pair passes the bytes on, so that is each of them in turn.
        int place = (member + round + i) % 2 == 0 ? 2 * pair : partner;
        if (place < floor.entries.size()) {
          floor
              .entries
              .get(place)
              .filter(each -> !shareAMachine(each.peer, deal.writer.peer))
              .map(each -> new Entry(each.peer, each.contact, 1 + pair, each.room, each.isShort))
              .ifPresent(entries::add);
        }
      }
    }
    return entries;
  }

  /** The place of another pair's second depot, if possible on another switch than this first. */
  private static int otherPartner(Floor floor, int pair, int turn, Set<Integer> taken) {
    int pairs = floor.pairs();
    int partner =
        IntStream.range(0, pairs)
            .mapToObj(step -> 2 * ((pair + 1 + turn % Math.max(1, pairs - 1) + step) % pairs) + 1)
            .filter(place -> !taken.contains(place))
            .limit(RECRUITS_COMPARED)
            .min(
                Comparator.comparing(
                    place ->
                        place >= floor.depots.size()
                            || shareASwitch(floor.depots.get(place), floor.depots.get(2 * pair))))
            .orElseThrow();
    taken.add(partner);
    return partner;
  }

  /**
   * What the pairs may lack: neighbours for large runs, a peer on another switch, and successors
   * for when many fail at once. Only a tiny floor needs some on other floors.
   */
  private List<Member> extras(
      List<PeerRecord> pairs, Member writer, String floorName, boolean large) {
    List<PeerRecord> listed = new ArrayList<>(pairs);
    Predicate<Member> eligible =
        each -> suits(each, writer) && !listed.contains(each.peer) && !each.onLeadersMachine;
    boolean atHome = writer.floor().equals(floorName);
    for (int i = 0; large && i < Math.min(COPIES, pairs.size()); i++) {
      addLeastGiven(listed, members.sampleBeside(atHome ? writer.peer : listed.get(i)), eligible);
    }
    PeerRecord first = atHome || listed.isEmpty() ? writer.peer : listed.getFirst();
    // One for the run's third copy, and one in case that fails.
    for (long off = listed.stream().filter(each -> !shareASwitch(each, first)).count();
        off < 2;
        off++) {
      addLeastGiven(
          listed,
          Stream.concat(
                  members.sample(floorName).stream(), members.reconciled(on(floorName)).stream())
              .toList(),
          eligible.and(each -> !shareASwitch(each.peer, first)));
    }
    for (int spares = 0; spares < SPARES; spares++) {
      addLeastGiven(listed, members.sample(floorName), eligible);
    }
    while (listed.size() < COPIES) {
      var taken = new Spread(listed);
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
      listed.add(spare.peer);
    }
    return members.reconciled(listed.subList(pairs.size(), listed.size()));
  }

  private void addLeastGiven(
      List<PeerRecord> listed, List<Member> some, Predicate<Member> eligible) {
    some.stream()
        .filter(eligible)
        .min(Comparator.comparingDouble(each -> each.given(Member.Load.MAP_OUTPUT)))
        .ifPresent(
            extra -> {
              placer.charge(extra, Member.Load.MAP_OUTPUT);
              listed.add(extra.peer);
            });
  }

  private boolean suits(Member depot, Member writer) {
    return isFit(depot) && !shareAMachine(depot.peer, writer.peer);
  }

  private boolean isFit(Member depot) {
    return Depots.takesRuns(depot) && !depot.doubtful(loop.now());
  }

  private static boolean shareAMachine(PeerRecord one, PeerRecord other) {
    return one.placeKeys().machine() == other.placeKeys().machine();
  }

  private static boolean shareASwitch(PeerRecord one, PeerRecord other) {
    return one.placeKeys().networkSwitch() == other.placeKeys().networkSwitch();
  }

  private Optional<Entry> entry(PeerRecord depot, int pair) {
    Member member = members.reconciled(depot);
    if (member != null) {
      return isFit(member) ? Optional.of(entry(member, pair)) : Optional.empty();
    }
    return staysOn(depot)
        ? Optional.of(new Entry(depot, depot.info.getContact(), pair, AMPLE_BYTES, false))
        : Optional.empty();
  }

  /** A depot is short if more runs would make it give up parity. */
  private Entry entry(Member member, int pair) {
    long room = Long.highestOneBit(Math.min(member.freeBytes(), AMPLE_BYTES));
    return new Entry(
        member.peer, member.contact(), pair, room, placer.headroom.shortfall(member) > 0);
  }

  private static Depot describe(Entry entry) {
    return Depot.newBuilder()
        .setContact(entry.contact)
        .setMachine(entry.peer.placeKeys().machine())
        .setNetworkSwitch(entry.peer.placeKeys().networkSwitch())
        .setPair(entry.pair)
        .setRoom(entry.room)
        .build();
  }
}
