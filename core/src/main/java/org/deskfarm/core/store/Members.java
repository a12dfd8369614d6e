package org.deskfarm.core.store;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.SessionManager;
import org.jspecify.annotations.Nullable;

/** The peers that are here, arranged so that no question needs a scan of all of them. */
final class Members {
  /** A peer that has only lost its connection is back within this time, so repair waits as long. */
  static final long GRACE_MILLIS = 1_000;

  /** On a floor of up to this many, all peers compete for each copy; on a larger, a sample does. */
  static final int SMALL_FLOOR = 32;

  private static final int SAMPLE = 12;

  private final Loop loop;
  private final SessionManager sessionManager;
  private final Map<String, Member> byName = new HashMap<>();
  private final Map<String, List<Member>> reconciledByFloor = new TreeMap<>();

  private final Map<List<String>, List<Member>> reconciledBySwitch = new HashMap<>();

  /** By peer's number, since every look at an object asks these of each of its holders. */
  private final List<@Nullable Member> byNumber = new ArrayList<>();

  private final BitSet here = new BitSet();
  private final BitSet counting = new BitSet();
  private final LongArrayList graceUntil = new LongArrayList();

  private int reconciledCount;

  Members(Loop loop, SessionManager sessionManager) {
    this.loop = loop;
    this.sessionManager = sessionManager;
  }

  @Nullable Member named(String name) {
    return byName.get(name);
  }

  @Nullable Member reconciled(Peer peer) {
    return counts(peer) ? byNumber.get(peer.number) : null;
  }

  /** Whether the peer is here and reconciled. */
  boolean counts(Peer peer) {
    return counting.get(peer.number);
  }

  /** Those of these peers that are here and reconciled. */
  List<Member> reconciled(List<Peer> peers) {
    var found = new ArrayList<Member>(peers.size());
    for (Peer peer : peers) {
      Member member = reconciled(peer);
      if (member != null) {
        found.add(member);
      }
    }
    return found;
  }

  int reconciledCount() {
    return reconciledCount;
  }

  int reconciledOn(String floor) {
    return reconciledByFloor.getOrDefault(floor, List.of()).size();
  }

  boolean here(Peer peer) {
    return here.get(peer.number);
  }

  /** Whether the peer is here, or left only a moment ago. */
  boolean around(Peer peer) {
    return here(peer)
        || (peer.number < graceUntil.size() && loop.now() < graceUntil.getLong(peer.number));
  }

  /** Whether the peer doesn't count yet, but may only be slow to find this leader. */
  boolean mayBeArriving(Peer peer) {
    return !counts(peer) && (here(peer) || !sessionManager.settled());
  }

  /** Whether there is no reason to think that more copies are about to count. */
  boolean complete() {
    return sessionManager.settled() && reconciledCount == sessionManager.present().size();
  }

  /** Whether these peers are all on one floor, although another floor has a peer present. */
  boolean confined(List<Peer> peers) {
    if (peers.isEmpty()) {
      return false;
    }
    String floor = peers.getFirst().floor();
    for (Peer peer : peers) {
      if (!peer.floor().equals(floor)) {
        return false;
      }
    }
    return reconciledOn(floor) < reconciledCount;
  }

  /** Every reconciled peer of a small floor, and a random few of a large one. */
  List<Member> sample() {
    var sample = new ArrayList<Member>();
    reconciledByFloor.values().forEach(floor -> sample.addAll(sample(floor)));
    return sample;
  }

  List<Member> sample(String floor) {
    return sample(reconciledByFloor.getOrDefault(floor, List.of()));
  }

  /** The same for the switch of this peer. */
  List<Member> sampleBeside(Peer peer) {
    return sample(reconciledBySwitch.getOrDefault(Spread.switchOf(peer), List.of()));
  }

  /** For when a sample has failed. */
  List<Member> everyReconciled() {
    return reconciledByFloor.values().stream().flatMap(List::stream).toList();
  }

  void add(Member member) {
    byName.put(member.name(), member);
    while (byNumber.size() <= member.peer.number) {
      byNumber.add(null);
      graceUntil.add(Long.MIN_VALUE);
    }
    byNumber.set(member.peer.number, member);
    here.set(member.peer.number);
  }

  void markReconciled(Member member) {
    List<Member> floor = reconciledByFloor.computeIfAbsent(member.floor(), _ -> new ArrayList<>());
    if (!floor.isEmpty()) {
      // Level with the others, or it would get every new object until it had caught up.
      member.loads.putAll(any(floor).loads);
    }
    floor.add(member);
    member.switchName = Spread.switchOf(member.peer);
    reconciledBySwitch.computeIfAbsent(member.switchName, _ -> new ArrayList<>()).add(member);
    member.reconciled = true;
    counting.set(member.peer.number);
    reconciledCount++;
  }

  void remove(Member member) {
    byName.remove(member.name());
    byNumber.set(member.peer.number, null);
    here.clear(member.peer.number);
    counting.clear(member.peer.number);
    graceUntil.set(member.peer.number, loop.now() + GRACE_MILLIS);
    if (member.reconciled) {
      requireNonNull(reconciledByFloor.get(member.floor())).remove(member);
      requireNonNull(reconciledBySwitch.get(member.switchName)).remove(member);
      member.reconciled = false;
      reconciledCount--;
    }
  }

  private List<Member> sample(List<Member> all) {
    return all.size() <= SMALL_FLOOR ? all : Stream.generate(() -> any(all)).limit(SAMPLE).toList();
  }

  private Member any(List<Member> floor) {
    return floor.get(loop.random().nextInt(floor.size()));
  }
}
