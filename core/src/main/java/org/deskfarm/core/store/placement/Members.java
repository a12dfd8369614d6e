package org.deskfarm.core.store.placement;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.topology.Floors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The peers that are here, arranged so that no question needs a scan of all of them. */
public final class Members {
  private static final Logger log = LoggerFactory.getLogger(Members.class);

  /** A peer that has only lost its connection is back within this time, so repair waits as long. */
  public static final long GRACE_MILLIS = 1_000;

  /** On a floor of up to this many, all peers compete for each copy; on a larger, a sample does. */
  static final int SMALL_FLOOR = 32;

  private static final int SAMPLE = 12;

  /** A site with more floors is sampled as a whole, as if it had this many. */
  private static final int FLOORS_SAMPLED = 3;

  /** A PC that is merely busy for a moment is suspected for less. */
  private static final long BRIEF_SUSPICION_MILLIS = 30_000;

  public final Zones zones;

  private final Loop loop;
  private final SessionManager sessionManager;
  private final Map<String, Member> byName = new HashMap<>();
  private final Map<String, List<Member>> reconciledByFloor = new TreeMap<>();

  private final Map<String, Set<String>> floorsBySite = new TreeMap<>();
  private final Map<String, List<Member>> storingBySite = new HashMap<>();
  private final Map<String, Integer> storingByFloor = new HashMap<>();
  private final Map<List<String>, List<Member>> reconciledBySwitch = new HashMap<>();

  /** By peer's number, since every look at an object asks these of each of its holders. */
  private final List<@Nullable Member> byNumber = new ArrayList<>();

  private @Nullable Session[] sessions = {};
  private final BitSet here = new BitSet();
  private final BitSet counting = new BitSet();
  private final BitSet expected = new BitSet();
  private final BitSet quiet = new BitSet();
  private final LongArrayList graceUntil = new LongArrayList();

  private @Nullable List<Member> everyReconciled;
  private int reconciledCount;
  private int storingCount;

  public Members(Loop loop, SessionManager sessionManager) {
    this.loop = loop;
    this.sessionManager = sessionManager;
    zones = new Zones(sessionManager::topology);
  }

  public @Nullable Member named(String name) {
    return byName.get(name);
  }

  public @Nullable Member reconciled(PeerRecord peer) {
    return counts(peer) ? byNumber.get(peer.number) : null;
  }

  /** Null unless the peer is here, whether or not its copies count yet. */
  public @Nullable Member of(PeerRecord peer) {
    return here(peer) ? byNumber.get(peer.number) : null;
  }

  /** Whether the peer is here and reconciled. */
  public boolean counts(PeerRecord peer) {
    return counting.get(peer.number);
  }

  public boolean anyCopyCounts(long object, ObjectTable table) {
    return table.anyHolderAmong(object, counting);
  }

  /** Those of these peers that are here and reconciled. */
  public List<Member> reconciled(List<PeerRecord> peers) {
    var found = new ArrayList<Member>(peers.size());
    for (PeerRecord peer : peers) {
      Member member = reconciled(peer);
      if (member != null) {
        found.add(member);
      }
    }
    return found;
  }

  /** Those of an object's holders that are here and reconciled. */
  public List<Session> sessionsHolding(long object, ObjectTable table) {
    return table.ofHolders(object, sessions);
  }

  /** With those that a new leader still expects. */
  public int presumedCount() {
    return sessionManager.settled()
        ? reconciledCount
        : Math.max(reconciledCount, expected.cardinality());
  }

  public int reconciledCount() {
    return reconciledCount;
  }

  /** How long a look at every disk rests, so that it costs no more in a larger office. */
  public long reviewGapMillis() {
    return reconciledCount / 2;
  }

  int reconciledOn(String floor) {
    return everyOn(floor).size();
  }

  List<Member> everyOn(String floor) {
    return reconciledByFloor.getOrDefault(floor, List.of());
  }

  public boolean here(PeerRecord peer) {
    return here.get(peer.number);
  }

  /** Whether the peer is here, and was not suspected at the last {@link #reviewSuspects}. */
  public boolean answers(PeerRecord peer) {
    return here(peer) && !quiet.get(peer.number);
  }

  /** The same, or it may only be slow to find this leader. */
  public boolean mayAnswer(PeerRecord peer) {
    return here(peer) ? answers(peer) : isAwaited(peer);
  }

  /**
   * Whether a copy that only this peer could take is worth waiting for. Repair sends nothing to a
   * suspect, so its failures alone would never tell.
   */
  public boolean takesData(Member member) {
    return member.stores()
        && !member.failing()
        && (answers(member.peer)
            || loop.now() - member.suspicionChangedAt < BRIEF_SUSPICION_MILLIS);
  }

  /** Returns the peers that have come under suspicion since the last review, or out of it. */
  public List<Member> reviewSuspects() {
    long now = loop.now();
    List<Member> changed = new ArrayList<>();
    for (Member member : byNumber) {
      if (member != null && member.session.quiet(now) != quiet.get(member.peer.number)) {
        quiet.flip(member.peer.number);
        member.suspicionChangedAt = now;
        log.debug(
            "Peer {} {}",
            member.name(),
            member.session.quiet(now) ? "is suspected" : "answers again");
        changed.add(member);
      }
    }
    return changed;
  }

  /** Whether the peer is here, or left only a moment ago. */
  public boolean around(PeerRecord peer) {
    return here(peer)
        || (peer.number < graceUntil.size() && loop.now() < graceUntil.getLong(peer.number));
  }

  /** Whether the peer doesn't count yet, but may only be slow to find this leader. */
  public boolean mayBeArriving(PeerRecord peer) {
    return !counts(peer) && (here(peer) || !sessionManager.settled());
  }

  /** These were present as the last leader fell. */
  public void expect(Stream<PeerRecord> peers) {
    peers.forEach(peer -> expected.set(peer.number));
  }

  /** The same, unless it left under an earlier leader, or has been here and left again. */
  public boolean isAwaited(PeerRecord peer) {
    return mayBeArriving(peer) && (here(peer) || expected.get(peer.number));
  }

  /** Whether there is no reason to think that more copies are about to count. */
  public boolean complete() {
    return sessionManager.settled() && reconciledCount == sessionManager.present().size();
  }

  /**
   * Whether these peers are all on one floor or in one site, although another has a peer present.
   */
  public boolean confined(List<PeerRecord> peers) {
    return confinement(peers) != null;
  }

  /** The path of that site, or else of that floor. */
  public @Nullable String confinement(List<PeerRecord> peers) {
    if (confinedToASite(peers)) {
      return Floors.sitePath(peers.getFirst().floor());
    }
    return together(peers, String::equals)
            && storingByFloor.getOrDefault(peers.getFirst().floor(), 0) < storingCount
        ? peers.getFirst().floor()
        : null;
  }

  public boolean confinedToASite(List<PeerRecord> peers) {
    return inOneOfSeveralSites(peers)
        && storingIn(Floors.sitePath(peers.getFirst().floor())).size() < storingCount;
  }

  /** Whether or not another site has a peer present. */
  public boolean inOneOfSeveralSites(List<PeerRecord> peers) {
    return zones.areSites() && together(peers, Floors::sameSite);
  }

  private static boolean together(List<PeerRecord> peers, BiPredicate<String, String> floors) {
    for (PeerRecord peer : peers) {
      if (!floors.test(peer.floor(), peers.getFirst().floor())) {
        return false;
      }
    }
    return !peers.isEmpty();
  }

  private List<Member> storingIn(String site) {
    return storingBySite.computeIfAbsent(site, _ -> new ArrayList<>());
  }

  /** Every reconciled peer of a small floor, and a random few of a large one. */
  List<Member> sample() {
    var sample = new ArrayList<Member>();
    floorsBySite.forEach(
        (site, floors) -> {
          if (floors.size() > FLOORS_SAMPLED) {
            sample.addAll(sample(storingIn(site), FLOORS_SAMPLED));
          } else {
            floors.forEach(floor -> sample.addAll(sample(floor)));
          }
        });
    return sample;
  }

  /** Peers of those of these floors that {@link #sample()} might miss. */
  public List<Member> sampleMissed(Stream<String> floors) {
    return floors
        .distinct()
        .filter(
            floor ->
                floorsBySite.getOrDefault(Floors.sitePath(floor), Set.of()).size() > FLOORS_SAMPLED)
        .flatMap(floor -> sample(floor).stream())
        .toList();
  }

  List<Member> sample(String floor) {
    return sample(reconciledByFloor.getOrDefault(floor, List.of()));
  }

  /** The same for the switch of this peer. */
  public List<Member> sampleBeside(PeerRecord peer) {
    return sample(reconciledBySwitch.getOrDefault(Spread.switchOf(peer), List.of()));
  }

  /** For when a sample has failed. */
  public List<Member> everyReconciled() {
    if (everyReconciled == null) {
      everyReconciled = reconciledByFloor.values().stream().flatMap(List::stream).toList();
    }
    return everyReconciled;
  }

  public void add(Member member) {
    byName.put(member.name(), member);
    while (byNumber.size() <= member.peer.number) {
      byNumber.add(null);
      graceUntil.add(Long.MIN_VALUE);
    }
    sessions = ObjectArrays.grow(sessions, byNumber.size());
    byNumber.set(member.peer.number, member);
    here.set(member.peer.number);
  }

  public void markReconciled(Member member) {
    List<Member> floor = reconciledByFloor.computeIfAbsent(member.floor(), _ -> new ArrayList<>());
    if (!floor.isEmpty()) {
      // Level with the others, or it would get every new object until it had caught up.
      Member other = any(floor);
      for (Member.Load load : Member.Load.values()) {
        member.setGiven(load, other.given(load));
      }
    }
    floor.add(member);
    String site = Floors.sitePath(member.floor());
    floorsBySite.computeIfAbsent(site, _ -> new TreeSet<>()).add(member.floor());
    if (member.stores()) {
      storingIn(site).add(member);
      storingByFloor.merge(member.floor(), 1, Integer::sum);
      storingCount++;
      zones.count(member.peer);
    }
    member.switchName = Spread.switchOf(member.peer);
    reconciledBySwitch.computeIfAbsent(member.switchName, _ -> new ArrayList<>()).add(member);
    member.reconciled = true;
    counting.set(member.peer.number);
    sessions[member.peer.number] = member.session;
    reconciledCount++;
    everyReconciled = null;
  }

  public void remove(Member member) {
    expected.clear(member.peer.number);
    member.left = true;
    byName.remove(member.name());
    byNumber.set(member.peer.number, null);
    sessions[member.peer.number] = null;
    here.clear(member.peer.number);
    counting.clear(member.peer.number);
    quiet.clear(member.peer.number);
    graceUntil.set(member.peer.number, loop.now() + GRACE_MILLIS);
    if (member.reconciled) {
      requireNonNull(reconciledByFloor.get(member.floor())).remove(member);
      requireNonNull(reconciledBySwitch.get(member.switchName)).remove(member);
      if (member.stores()) {
        storingIn(Floors.sitePath(member.floor())).remove(member);
        storingByFloor.merge(member.floor(), -1, Integer::sum);
        storingCount--;
      }
      member.reconciled = false;
      reconciledCount--;
      everyReconciled = null;
    }
  }

  private List<Member> sample(List<Member> all) {
    return sample(all, 1);
  }

  private List<Member> sample(List<Member> all, int floors) {
    return all.size() <= floors * SMALL_FLOOR
        ? all
        : Stream.generate(() -> any(all)).limit((long) floors * SAMPLE).toList();
  }

  private Member any(List<Member> floor) {
    return floor.get(loop.random().nextInt(floor.size()));
  }
}
