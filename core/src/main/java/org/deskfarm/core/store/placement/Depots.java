package org.deskfarm.core.store.placement;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of peers that take the copies of a large floor's map outputs. Every reducer reads a
 * piece of every output, so outputs that lay everywhere would have every PC connect to every other.
 * As it is, a mapper keeps to one pair, and a reducer needs only one peer of each.
 */
public final class Depots {
  /** Fewer pairs would each have more to do than their PCs' share. More would mean more readers. */
  private static final int PEERS_PER_PAIR = 10;

  /** Where peers share cores only a few of them write, and each of those writes all the more. */
  private static final int WRITERS_PER_PAIR = 4;

  private static final int FEWEST_PAIRS = Members.SMALL_FLOOR / 2;

  /** So many 1 Gb/s ports carry more than the link between floors does. */
  private static final int MOST_PAIRS = 64;

  /** A pair then makes way for another, so a large shuffle still spreads over the whole floor. */
  private static final long FULL_BYTES = 1_000_000_000;

  /** A writer changes pairs if its own has been given this many times the lightest one's bytes. */
  private static final double LOPSIDED = 1.5;

  /** Until then, outputs are too few to be even. */
  private static final int OUTPUTS_OF_LEEWAY = 16;

  /** A new or mended pair begins no further than this below the usual load. */
  private static final long MOST_CAUGHT_UP_BYTES = 40_000_000;

  private static final int OUTPUTS_OF_VETERAN = 24;

  private static final int NOMINEES = 12;

  private static final long RECOUNT_MILLIS = 1_000;
  private static final long STOCK_MILLIS = 10_000;

  /** A slow pair has been given least, so it would otherwise be everybody's next choice. */
  private static final long SHUNNED_MILLIS = 15_000;

  /** A pair is behind if its outputs take this much longer than twice the usual time. */
  private static final long BEHIND_MILLIS = 300;

  /** An output that has not won by then was a backup's, or its writer has gone. */
  private static final long ABANDONED_MILLIS = 5_000;

  /** A writer that has not asked for so long has no write left at its pair. */
  private static final long WRITER_MILLIS = 10_000;

  /** A pair takes no further writer while it has more than this many above the mean. */
  private static final int EXTRA_WRITERS = 1;

  private record Stock(int outputs, long bytes, long countedAt) {}

  private static final class Pair {
    final List<Member> members = new ArrayList<>();
    long bytes;

    /** What it counts as having been given besides, so that it is not everybody's next choice. */
    long handicap;

    long shunnedUntil = Long.MIN_VALUE;

    /** When it was given each output that has yet to win, as if they won in order. */
    final LongArrayFIFOQueue unfinished = new LongArrayFIFOQueue();

    /** When it was last given to each of its present writers. */
    final Object2LongOpenHashMap<String> writers = new Object2LongOpenHashMap<>();

    void empty() {
      writers.clear();
      bytes = 0;
      handicap = 0;
    }

    boolean hasWork(long size) {
      return writers.size() >= WRITERS_PER_PAIR || bytes >= PEERS_PER_PAIR * size;
    }

    long load() {
      return bytes + handicap;
    }

    void raiseLoadTo(long level) {
      handicap = Math.max(handicap, level - bytes);
    }

    long delayMillis(long now) {
      while (!unfinished.isEmpty() && now - unfinished.firstLong() > ABANDONED_MILLIS) {
        unfinished.dequeueLong();
      }
      return unfinished.isEmpty() ? 0 : now - unfinished.firstLong();
    }
  }

  private final Loop loop;
  private final ObjectTable table;
  private final Members members;
  private final Predicate<Member> spared;
  private final Map<String, List<Pair>> byFloor = new HashMap<>();
  private final Map<String, Pair> byWriter = new HashMap<>();
  private final Map<String, Member> firstHolders = new HashMap<>();
  private final Set<String> recruited = new HashSet<>();
  private final Map<String, Stock> stocks = new HashMap<>();
  private final Map<String, Integer> mostPairs = new HashMap<>();
  private long countedMachinesAt;

  /** The bytes that each peer has been given as a depot. */
  private final Object2LongOpenHashMap<String> given = new Object2LongOpenHashMap<>();

  public Depots(Loop loop, ObjectTable table, Members members, Predicate<Member> spared) {
    this.loop = loop;
    this.table = table;
    this.members = members;
    this.spared = spared;
  }

  /**
   * The depots that complete a map output's copies. There are none on a small floor, where any peer
   * will do, or if no pair is fit.
   *
   * @param holders the writer, and any peer that has a copy already
   */
  List<Member> complete(List<PeerRecord> holders, String floor, long size, Predicate<Member> fit) {
    PeerRecord writer = holders.getFirst();
    var taken = new Spread(holders);
    Predicate<Pair> usable =
        pair ->
            pair.members.size() == 2
                && pair.members.stream()
                    .allMatch(
                        each ->
                            each.reconciled && fit.test(each) && taken.onMachine(each.peer) == 0);
    if (members.reconciledOn(floor) <= Members.SMALL_FLOOR) {
      return List.of();
    }
    List<Pair> pairs = byFloor.computeIfAbsent(floor, _ -> new ArrayList<>());
    long now = loop.now();
    long least =
        pairs.stream()
            .filter(each -> each.shunnedUntil <= now && usable.test(each))
            .mapToLong(Pair::load)
            .min()
            .orElse(0);
    Pair pair = byWriter.get(writer.name());
    if (pair != null && !pair.members.stream().allMatch(fit)) {
      pair.shunnedUntil = now + SHUNNED_MILLIS;
    }
    boolean behind = pair != null && pair.delayMillis(now) > toleratedMillis(pairs);
    if (behind) {
      // It has had what it can take, or it would be the lightest and draw the writers back.
      requireNonNull(pair).raiseLoadTo(pairs.stream().mapToLong(Pair::load).max().orElse(0));
    }
    if (pair == null
        || behind
        || !pairs.contains(pair)
        || !usable.test(pair)
        || lopsided(pair, least, size)) {
      mend(floor, pairs);
      pair = choose(floor, pairs, usable, holders, size);
    }
    if (pair == null) {
      return List.of();
    }
    Pair former = byWriter.put(writer.name(), pair);
    if (former != null) {
      former.writers.removeLong(writer.name());
    }
    pair.writers.put(writer.name(), now);
    pair.bytes += size;
    pair.unfinished.enqueue(now);
    pair.members.forEach(member -> given.addTo(member.name(), size));
    return List.copyOf(pair.members.subList(0, holders.size() == 1 ? 2 : 1));
  }

  /** A map has won with this output. */
  public void won(long run) {
    List<Member> holders = members.reconciled(table.holders(run));
    for (Pair pair :
        holders.isEmpty()
            ? List.<Pair>of()
            : byFloor.getOrDefault(holders.getLast().floor(), List.of())) {
      if (!pair.unfinished.isEmpty() && holders.containsAll(pair.members)) {
        pair.unfinished.dequeueLong();
      }
    }
  }

  /** The peer to which this writer last sent an output on another floor, and so is connected. */
  @Nullable Member firstHolderFor(String writer) {
    return firstHolders.get(writer);
  }

  void noteFirstHolder(String writer, Member holder) {
    firstHolders.put(writer, holder);
  }

  private long toleratedMillis(List<Pair> pairs) {
    long now = loop.now();
    return BEHIND_MILLIS + 2 * median(pairs.stream().mapToLong(pair -> pair.delayMillis(now)));
  }

  private static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  /** A new leader's machine may have had depots under the last. */
  public void admit(Member member, Peers all) {
    String machine = member.peer.info.getMachine();
    member.onLeadersMachine =
        spared.test(member)
            && all.all().stream().filter(any -> any.info.getMachine().equals(machine)).count() > 1;
  }

  private static boolean lopsided(Pair pair, long leastLoad, long size) {
    return pair.bytes > FULL_BYTES || pair.load() > LOPSIDED * leastLoad + OUTPUTS_OF_LEEWAY * size;
  }

  /** A few of the floor's depots, so that an output which is copied again is sure to find one. */
  public List<Member> some(String floor) {
    List<Pair> pairs = byFloor.getOrDefault(floor, List.of());
    if (pairs.isEmpty()) {
      return List.of();
    }
    mend(floor, pairs);
    List<Member> all = new ArrayList<>();
    pairs.forEach(pair -> all.addAll(pair.members));
    Collections.shuffle(all, loop.random());
    return all.subList(0, Math.min(all.size(), NOMINEES));
  }

  /** Whether the peer is a depot, or holds enough map output to repay a connection anyway. */
  public boolean includes(Member member) {
    if (member.onLeadersMachine) {
      return false;
    } else if (members.reconciledOn(member.floor()) <= Members.SMALL_FLOOR
        || recruited.contains(member.name())) {
      return true;
    }
    Stock stock = stock(member);
    return stock.outputs > OUTPUTS_OF_VETERAN || stock.bytes > FULL_BYTES / 10;
  }

  /** Whether the peer is a depot, in an office where most are not. */
  public boolean isAvoidable(String peer) {
    return recruited.contains(peer) && 2 * recruited.size() <= members.reconciledCount();
  }

  /** The peer is about to hold enough to repay a connection. */
  void include(String peer) {
    recruited.add(peer);
  }

  /** No job has map output any more. The pairs stay, since their connections are still open. */
  public void emptied() {
    byFloor.values().forEach(pairs -> pairs.forEach(Pair::empty));
    stocks.clear();
    given.clear();
    recruited.clear();
    byFloor.values().stream()
        .flatMap(List::stream)
        .forEach(pair -> pair.members.forEach(member -> recruited.add(member.name())));
  }

  /** A pair that has lost one peer gets another, since readers may be connected to the first. */
  private void mend(String floor, List<Pair> pairs) {
    pairs.forEach(pair -> pair.members.removeIf(member -> !member.reconciled));
    pairs.removeIf(pair -> pair.bytes > FULL_BYTES || pair.members.isEmpty());
    pairs.forEach(pair -> fill(floor, pair, pairs, List.of()));
  }

  /** Every reader connects to each new pair, so one is opened only when the others have work. */
  private @Nullable Pair choose(
      String floor, List<Pair> pairs, Predicate<Pair> usable, List<PeerRecord> holders, long size) {
    var taken = new Spread(holders);
    Comparator<Pair> exposure =
        Comparator.comparingInt(
            pair -> pair.members.stream().mapToInt(each -> taken.onSwitch(each.peer)).sum());
    long now = loop.now();
    long least = pairs.stream().filter(usable).mapToLong(Pair::load).min().orElse(0);
    long tolerated = toleratedMillis(pairs);
    pairs.forEach(each -> each.writers.values().removeIf((long at) -> now - at > WRITER_MILLIS));
    int writers = pairs.stream().mapToInt(each -> each.writers.size()).sum();
    int fairWriters = writers / Math.max(1, pairs.size()) + EXTRA_WRITERS;
    // All the other signs lag, so every writer that moved would otherwise choose the same pair.
    // With half the leeway, so that a writer is not sent where it would soon have to leave.
    Comparator<Pair> order =
        Comparator.comparingInt((Pair each) -> Math.max(each.writers.size(), fairWriters))
            .thenComparing(each -> each.delayMillis(now) > tolerated)
            .thenComparing(each -> lopsided(each, least, size / 2))
            .thenComparing(exposure)
            .thenComparingLong(each -> Math.max(each.shunnedUntil, now))
            .thenComparingLong(Pair::load);
    Pair best = pairs.stream().filter(usable).min(order).orElse(null);
    if (now - countedMachinesAt > RECOUNT_MILLIS) {
      mostPairs.clear();
      countedMachinesAt = now;
    }
    if ((best == null || best.hasWork(size))
        && pairs.size() < mostPairs.computeIfAbsent(floor, this::mostPairs)) {
      var opened = new Pair();
      pairs.add(opened);
      fill(floor, opened, pairs, holders);
      return pairs.stream().filter(usable).min(order).orElse(null);
    }
    return best;
  }

  /**
   * A second depot on one machine would add readers, and no core, disk or port. One may be spared.
   */
  private int mostPairs(String floor) {
    List<Member> peers = members.everyOn(floor);
    int wanted = Math.clamp(peers.size() / PEERS_PER_PAIR, FEWEST_PAIRS, MOST_PAIRS);
    long machines =
        peers.stream()
            .map(each -> each.peer.info.getMachine())
            .distinct()
            .limit(2L * wanted + 2)
            .count();
    return Math.clamp(machines / 2 - 1, FEWEST_PAIRS, wanted);
  }

  private void fill(String floor, Pair pair, List<Pair> pairs, List<PeerRecord> holders) {
    for (int vacant = 2 - pair.members.size(); vacant > 0; vacant--) {
      Member recruit = recruit(floor, pair, pairs, holders);
      if (recruit != null) {
        pair.members.add(recruit);
        recruited.add(recruit.name());
        // Or all writers would move to it at once, until it had caught up with the whole job.
        pair.raiseLoadTo(
            median(pairs.stream().filter(other -> !other.equals(pair)).mapToLong(Pair::load))
                - MOST_CAUGHT_UP_BYTES);
        // What was on its way to the peer that left will never win.
        pair.unfinished.clear();
      }
    }
  }

  /** Whether readers know it already, as an earlier leader's depot that still has room. */
  private boolean veteran(Member member) {
    Stock stock = stock(member);
    return stock.outputs > OUTPUTS_OF_VETERAN && stock.bytes < FULL_BYTES / 2;
  }

  private Stock stock(Member member) {
    Stock stock = stocks.get(member.name());
    if (stock == null || loop.now() - stock.countedAt > STOCK_MILLIS) {
      long[] sizes =
          table.objectsOf(member.peer, ObjectPurpose.MAP_OUTPUT).map(table::size).toArray();
      stock = new Stock(sizes.length, Arrays.stream(sizes).sum(), loop.now());
      stocks.put(member.name(), stock);
    }
    return stock;
  }

  /**
   * A peer that has had few turns, apart from its partner and from these holders, and on a machine
   * and a switch with few depots.
   */
  private @Nullable Member recruit(
      String floor, Pair pair, List<Pair> pairs, List<PeerRecord> holders) {
    var partner = new Spread(pair.members.stream().map(each -> each.peer).toList());
    holders.forEach(partner::add);
    var all =
        new Spread(
            pairs.stream().flatMap(each -> each.members.stream()).map(each -> each.peer).toList());
    // A sample may miss the last few machines that have no depot.
    List<Member> sample =
        members.sample().stream().filter(each -> each.floor().equals(floor)).toList();
    boolean willDo =
        sample.stream()
            .anyMatch(
                each ->
                    all.onMachine(each.peer) + partner.onMachine(each.peer) == 0
                        && !spared.test(each));
    List<Member> candidates = willDo ? sample : members.everyOn(floor);
    Predicate<Member> eligible =
        each ->
            each.stores()
                && all.onPeer(each.peer) + partner.onMachine(each.peer) == 0
                && !spared.test(each);
    Comparator<Member> byTurns =
        Comparator.comparingLong(each -> given.getLong(each.name()) / FULL_BYTES);
    return candidates.stream()
        .filter(eligible)
        .min(
            byTurns
                .thenComparingInt(each -> all.onMachine(each.peer))
                .thenComparingInt(each -> partner.onSwitch(each.peer))
                .thenComparing(each -> !veteran(each))
                .thenComparingInt(each -> all.onSwitch(each.peer)))
        .flatMap(
            chosen ->
                onMachineOf(chosen)
                    .filter(eligible)
                    .min(byTurns.thenComparing(leastLikelyToWork())))
        .orElse(null);
  }

  private Stream<Member> onMachineOf(Member member) {
    long machine = member.peer.placeKeys().machine();
    return members.everyOn(member.floor()).stream()
        .filter(each -> each.peer.placeKeys().machine() == machine);
  }

  /**
   * A peer's bytes all pass through one thread or few, which its tasks' transfers would share with
   * the depot's. Where peers share cores, the last names are called up for tasks first.
   */
  private Comparator<Member> leastLikelyToWork() {
    return Comparator.comparingLong((Member each) -> each.session.busyAt())
        .thenComparing(each -> !veteran(each))
        .thenComparing(Member::name);
  }
}
