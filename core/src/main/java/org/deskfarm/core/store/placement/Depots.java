package org.deskfarm.core.store.placement;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;

/**
 * The peers that take the copies of running jobs' runs. Every reducer reads a piece of every run,
 * so runs that lay everywhere would have every PC connect to every other. Each job therefore has a
 * {@link DepotBooking} of as many as its bytes need (journal/shelves.md).
 */
public final class Depots {
  private static final int NOMINEES = 12;

  /** A floor's peers are put in order at most once in this many milliseconds for each. */
  private static final double RANKING_MILLIS_PER_PEER = 0.5;

  private record Ranking(List<Member> members, long until) {}

  private final Loop loop;
  private final Members members;
  private final Predicate<Member> spared;
  private final Map<String, Ranking> rankings = new HashMap<>();
  private final List<DepotBooking> bookings = new ArrayList<>();

  /** By name, so that a depot which comes back with its runs is still known as one. */
  private final Object2LongOpenHashMap<String> booked = new Object2LongOpenHashMap<>();

  /** Their readers and writers still have connections to them. */
  private final Set<String> former = new HashSet<>();

  private BooleanSupplier peersGoFast = () -> false;

  public Depots(Loop loop, Members members, Predicate<Member> spared) {
    this.loop = loop;
    this.members = members;
    this.spared = spared;
  }

  public void peersGoFastIf(BooleanSupplier test) {
    peersGoFast = test;
  }

  boolean peersGoFast() {
    return peersGoFast.getAsBoolean();
  }

  /** For one job, until it is closed. */
  public DepotBooking book(long job, Placer placer) {
    var booking = new DepotBooking(job, loop, members, this, placer);
    bookings.add(booking);
    return booking;
  }

  /** A new leader's machine may have had depots under the last. */
  public void admit(Member member, Peers all) {
    String machine = member.peer.info.getMachine();
    member.onLeadersMachine =
        spared.test(member)
            && all.all().stream().filter(any -> any.info.getMachine().equals(machine)).count() > 1;
  }

  /** Those of the job that has most there. Some may have left. */
  public List<PeerRecord> on(String floor) {
    List<PeerRecord> most = List.of();
    for (DepotBooking booking : bookings) {
      most = booking.on(floor).size() > most.size() ? booking.on(floor) : most;
    }
    return most;
  }

  /** Whether so few of its PCs are off its largest switch that they would take every run. */
  public boolean countsAsOneSwitch(String floor) {
    return bookings.stream().anyMatch(booking -> booking.takesAsOneSwitch(floor));
  }

  /** A few of the floor's depots, so that a run which is copied again is sure to find one. */
  public List<Member> some(String floor) {
    List<PeerRecord> most = on(floor);
    return members.reconciled(
        most.size() <= NOMINEES
            ? most
            : Stream.generate(() -> most.get(loop.random().nextInt(most.size())))
                .limit(NOMINEES)
                .toList());
  }

  /** Whether the peer is a depot of a running job, or has been one. */
  public boolean includes(PeerRecord peer) {
    return booked.containsKey(peer.name());
  }

  /** What the running jobs are to store on it. */
  long bookedBytes(Member member) {
    return booked.getLong(member.name());
  }

  void addBooked(String peer, long bytes) {
    former.add(peer);
    long before = booked.addTo(peer, bytes);
    if (before + bytes == 0) {
      booked.removeLong(peer);
    }
  }

  void closed(DepotBooking booking) {
    bookings.remove(booking);
  }

  /**
   * One peer of each machine, since a second would add readers and no disk or port. Every leader
   * puts them in the same order, so each job and each leader finds connections still open.
   */
  List<Member> candidates(String floor) {
    Ranking ranking = rankings.get(floor);
    if (ranking == null || loop.now() >= ranking.until) {
      List<Member> all = members.everyOn(floor);
      Long2ObjectMap<Member> byMachine = new Long2ObjectOpenHashMap<>();
      for (Member member : all) {
        if (takesRuns(member)) {
          byMachine.merge(member.peer.placeKeys().machine(), member, this::better);
        }
      }
      List<Member> ranked = new ArrayList<>(byMachine.values());
      ranked.sort(Comparator.comparingLong(member -> member.peer.placeKeys().machine()));
      ranking = new Ranking(ranked, loop.now() + (long) (all.size() * RANKING_MILLIS_PER_PEER));
      rankings.put(floor, ranking);
    }
    return ranking.members;
  }

  boolean isSpared(Member member) {
    return spared.test(member);
  }

  static boolean takesRuns(Member member) {
    return member.reconciled && member.peer.takesCopies() && member.freeBytes() > 0;
  }

  /**
   * A peer's bytes all pass through one thread or few, which its tasks' transfers would share with
   * the depot's. Where peers share cores, the last names are called up for tasks first.
   */
  private Member better(Member one, Member other) {
    Comparator<Member> order =
        Comparator.comparing((Member each) -> !includes(each.peer))
            .thenComparing(each -> !former.contains(each.name()))
            .thenComparingLong(each -> each.session.busyAt())
            .thenComparing(Member::name);
    return order.compare(one, other) <= 0 ? one : other;
  }
}
