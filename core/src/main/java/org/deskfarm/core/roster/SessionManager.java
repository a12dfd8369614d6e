package org.deskfarm.core.roster;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.deskfarm.core.env.Lateness;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.DialBacks.Verdict;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.format.topology.Topology;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.Dismissal;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.SendOut;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.TrunkAllowance;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who is present. It lives in the leader's memory, so heartbeats cost no log writes. */
public final class SessionManager {
  /**
   * Hears of sessions. Each has one {@code joined}, then reports, then at most one {@code left}.
   */
  public interface Listener {
    void joined(Session peer);

    void reported(Session peer, Report report);

    void left(Session peer);

    /** A peer has been found uncallable, or has not come to this new leader. */
    default void stayedAway(String peer, Departure how) {}

    /** What a peer that is kept out as uncallable is to send out, if it has it. */
    default @Nullable SendOut wantedOfUncallable() {
      return null;
    }
  }

  /** A gap this long between ticks means that the leader itself was stopped. */
  private static final long PAUSE_MILLIS = 1_000;

  /** With fewer peers, a transfer has nowhere else to go and does better to wait. */
  private static final int ENOUGH_TO_SPARE_ONE = 5;

  /** Each name goes to every busy peer, so a lull among thousands would swamp the leader. */
  private static final int SILENT_CALLS_PER_TICK = 32;

  /**
   * So many busy peers are told of a silent one at once. The others hear with their next orders.
   */
  private static final int WARNINGS_PER_TICK = 256;

  /** Transfers that fail this soon after their peer was called silent tell nothing new. */
  private static final long SILENT_CALL_ECHO_MILLIS = 2_000;

  /** Their heartbeats, and the answers, take a fifth of the leader's thread. */
  private static final int MANY_BEATING = 3_000;

  /** Each looks through all that the peer holds, and a building may go dark at once. */
  private static final int EVICTIONS_PER_TICK = 100;

  private static final int LATENESS_MARGIN = 6;
  private static final long LONGEST_PATIENCE_MILLIS = 6_000;

  private static final Logger LOG = LoggerFactory.getLogger(SessionManager.class);

  private final Loop loop;
  private final Replica.Log log;
  private final Listener listener;
  private final Map<String, Session> present = new LinkedHashMap<>();
  private final Set<Session> seatable = new LinkedHashSet<>();
  private final Map<Link, Session> byLink = new HashMap<>();
  private final Set<Session> unflushed = new LinkedHashSet<>();
  private final Lateness lateness = new Lateness(LATENESS_MARGIN, LONGEST_PATIENCE_MILLIS);

  /** They left while there was no leader, so transfers may still be waiting on them. */
  private final Queue<String> missing = new ArrayDeque<>();

  private final Arrivals arrivals;
  private final DialBacks dialBacks;
  final SilenceLimit silenceLimit;
  final BeatSpacing spacing = new BeatSpacing();
  private final long openedAt;
  private Function<String, @Nullable PeerRecord> logged = _ -> null;
  private long attentiveSince;
  private long awakeAt;
  private long tickedAt;
  private long awakeSinceTickMillis;
  private Predicate<String> barred = _ -> false;
  private long busyBeatMillis = Timing.BUSY_BEAT_MILLIS;
  private int warningsLeft;
  private double leniency = 1;
  private Topology topology = Topology.UNSTATED;
  Policy policy = Policy.getDefaultInstance();
  final Map<String, List<TrunkAllowance>> trunkAllowances = new HashMap<>();

  public SessionManager(Loop loop, Replica.Log log, Listener listener) {
    this.loop = loop;
    this.log = log;
    this.listener = listener;
    arrivals = new Arrivals(loop, log);
    dialBacks = new DialBacks(loop, log::seating, present::get, this::takesNoCalls);
    openedAt = loop.now();
    silenceLimit = new SilenceLimit(openedAt);
    attentiveSince = openedAt;
    awakeAt = openedAt;
    tickedAt = openedAt;
  }

  public Collection<Session> present() {
    return Collections.unmodifiableCollection(present.values());
  }

  /** Those of the present that may hold a seat, which may be a few among thousands. */
  public Collection<Session> seatable() {
    return Collections.unmodifiableCollection(seatable);
  }

  public void bar(Predicate<String> peers) {
    barred = peers;
  }

  /** Whether a peer is revoked, or may be before a record that is appended now is applied. */
  public boolean isBarred(String name) {
    return barred.test(name);
  }

  public @Nullable Session session(String name) {
    return present.get(name);
  }

  /** False while this leader is new, or was itself paused: a peer's absence then proves nothing. */
  public boolean settled() {
    long now = loop.now();
    return now - awakeAt < PAUSE_MILLIS
        && (attentiveSince == openedAt || now - attentiveSince >= Arrivals.SETTLING_MILLIS)
        && arrivals.over(present.size());
  }

  /** Whether the peers are still taking their turns to call on this leader. */
  public boolean crowdArriving() {
    return arrivals.crowdArriving(present.size());
  }

  /** Whether more of them are likely to call at any moment. */
  public boolean crowdRushing() {
    return arrivals.rushing(present.size());
  }

  /** From the log, a new leader knows whom to expect, and who could be called. */
  public void recall(Peers logged) {
    this.logged = logged::named;
    arrivals.expect(logged);
  }

  /** The peer's copies count, so a new leader no longer waits for it. */
  public void reconciled(String peer) {
    arrivals.accountedFor(peer);
  }

  /** A reader has failed with this peer, which may no longer take calls. */
  public void doubt(String peer) {
    dialBacks.doubt(peer);
  }

  /** The peers that ask for a session, and are refused one because nobody can call them. */
  public List<PeerInfo> uncallable() {
    return dialBacks.uncallable().toList();
  }

  public void hello(Link link, Hello hello) {
    String name = link.remote().name();
    if (!name.equals(hello.getInfo().getContact().getName())) {
      dismiss(link, hello.getBoot(), hello.getSession(), "its certificate names " + name);
      return;
    }
    Session old = present.get(name);
    if (old != null) {
      if (old.boot != hello.getBoot()) {
        dismiss(link, hello.getBoot(), hello.getSession(), "another process runs as " + name);
        return;
      }
      if (hello.getSession() <= old.number) {
        return;
      }
      end(old, Departure.NOT_KNOWN, "it has reconnected");
    }
    Contact address = hello.getInfo().getContact();
    Verdict verdict = dialBacks.hello(hello, loggedVerdict(address));
    if (verdict != Verdict.CALLABLE) {
      var dismissal =
          Dismissal.newBuilder().setBoot(hello.getBoot()).setSession(hello.getSession());
      if (verdict == Verdict.UNCALLABLE) {
        dismissal.setReason(whyUncallable(address));
        Optional.ofNullable(listener.wantedOfUncallable()).ifPresent(dismissal::setSendOut);
      }
      link.send(Message.newBuilder().setDismissal(dismissal).build());
      return;
    }
    var session = new Session(this, link, hello);
    present.put(name, session);
    byLink.put(link, session);
    if (session.info().getMayHoldSeat()) {
      seatable.add(session);
    }
    boolean carriesOn = arrivals.calls(name);
    session.diskTrusted = hello.hasDiskAgreed() && carriesOn && isInHistory(hello.getDiskAgreed());
    arrivals.joined(present.size());
    flushSoon(session);
    if (!carriesOn) {
      LOG.info(
          "Peer {} is here, on floor {}, with {} slots",
          name,
          session.floor(),
          session.info().getSlots());
    }
    listener.joined(session);
    accept(session, hello.getReport());
  }

  public void report(Link link, Report report) {
    Session session = present.get(link.remote().name());
    if (session == null
        || session.boot != report.getBoot()
        || session.number != report.getSession()) {
      dismiss(link, report.getBoot(), report.getSession(), "");
    } else if (report.getLeaving()) {
      if (report.getNumber() == session.nextReport) {
        // It may bring a heartbeat's worth of results.
        accept(session, report);
      }
      if (session.equals(present.get(session.name()))) {
        evict(session, Departure.GAVE_NOTICE, "it gave notice");
      }
    } else if (report.getNumber() > session.nextReport) {
      evict(session, "a report of its went missing");
    } else if (report.getNumber() == session.nextReport) {
      accept(session, report);
    }
  }

  public void broken(Link link) {
    Session session = byLink.get(link);
    if (session != null) {
      end(session, Departure.CLOSED, "its connection closed");
    }
  }

  /** Sends heartbeats, and ends the sessions of silent peers. */
  public void tick() {
    long now = loop.now();
    noteAwake(now);
    boolean behind = spacing.review(awakeSinceTickMillis, now);
    // What has been sent since the last tick may still be in the queue.
    long heardUpTo = behind ? tickedAt : now;
    tickedAt = now;
    awakeSinceTickMillis = 0;
    leniency = Timing.leniency(log.seating().getSize());
    busyBeatMillis = Timing.busyBeatMillis(log.seating().getSize());
    long patience =
        Math.max((long) (leniency * Timing.PATIENCE_MILLIS), lateness.patienceMillis(now));
    silenceLimit.review(log.seating().getSize(), now);
    dialBacks.tick();
    long rarestBeat = Timing.leaderBeatMillis(log.seating().getSize());
    int silentCalls = 0;
    int evictions = 0;
    warningsLeft = WARNINGS_PER_TICK;
    missing.addAll(arrivals.takeMissing(present.size()));
    missing.removeIf(present::containsKey);
    for (; silentCalls < SILENT_CALLS_PER_TICK && !missing.isEmpty(); silentCalls++) {
      listener.stayedAway(missing.element(), Departure.SILENT);
      warnOf(missing.remove());
    }
    for (Session session : List.copyOf(present.values())) {
      long silence = heardUpTo - Math.max(session.heardAt, attentiveSince);
      if (silence > session.beatMillis + patience && evictions++ < EVICTIONS_PER_TICK) {
        silenceLimit.foundAsleep();
        evict(session, Departure.SILENT, "it was silent for " + silence + " ms");
        if (silentCalls++ < SILENT_CALLS_PER_TICK) {
          callSilent(session);
        }
      } else if (now >= session.nextSilentCallAt
          && session.silent(now)
          && settled()
          && silentCalls++ < SILENT_CALLS_PER_TICK) {
        callSilent(session);
      } else if (now - session.sentAt >= session.beatMillis
          && (now - session.sentAt >= rarestBeat || session.hasNews())) {
        flushSoon(session);
      }
    }
    if (behind) {
      // Or the peers would hear of the new spacing only after the whole queue.
      flush();
    }
  }

  /** While every job has minutes to go, thousands of peers beat 1,000 times a second in all. */
  public void unhurried(boolean unhurried) {
    long idle = Timing.idleBeatMillis(log.seating().getSize());
    spacing.unhurriedMillis =
        unhurried && present.size() > MANY_BEATING && idle > Timing.IDLE_BEAT_MILLIS
            ? unhurriedBeatMillis()
            : 0;
  }

  /** In whole seconds, since every peer is told of each change. */
  private long unhurriedBeatMillis() {
    return Math.min(
        present.size() / Timing.IDLE_BEAT_MILLIS * Timing.IDLE_BEAT_MILLIS,
        Timing.leaderBeatMillis(log.seating().getSize()));
  }

  /** The floor's peers hear with their next orders how much each may send across each link. */
  public void allowTrunks(String floor, List<TrunkAllowance> allowances) {
    trunkAllowances.put(floor, allowances);
  }

  /** Each peer that has another policy is sent it once, with its next orders or heartbeat. */
  public void announce(Policy current) {
    if (current.getVersion() != policy.getVersion()) {
      topology = new Topology(current.getLinksList());
    }
    policy = current;
  }

  public Policy policy() {
    return policy;
  }

  /** The rates of the links, by the policy as it is now. */
  public Topology topology() {
    return topology;
  }

  /** Tells every peer to look for another leader. */
  public void close() {
    present.values().forEach(session -> dismiss(session.link, session.boot, session.number, ""));
    present.clear();
    seatable.clear();
    unflushed.clear();
  }

  /** A peer that is given an attempt reports at once, however slow its idle beat was. */
  void expectReport(Session session) {
    session.dueAt =
        Math.min(session.dueAt, loop.now() + Math.max(busyBeatMillis, spacing.millis()));
  }

  void flushSoon(Session session) {
    if (unflushed.isEmpty()) {
      loop.execute(this::flush);
    }
    unflushed.add(session);
  }

  private void flush() {
    for (Session session : unflushed) {
      if (session.equals(present.get(session.name()))) {
        session.flush(log.position(), log.seating(), loop.now());
      }
    }
    unflushed.clear();
  }

  private void noteAwake(long now) {
    if (now - awakeAt >= PAUSE_MILLIS) {
      attentiveSince = now;
    } else {
      awakeSinceTickMillis += now - awakeAt;
    }
    awakeAt = now;
  }

  private void accept(Session session, Report report) {
    // Ticks that wait behind reports are no pause. Taken for one, they would stop all repair and
    // keep sleepers present, for as long as the leader was busy.
    noteAwake(loop.now());
    if (session.nextReport > 0) {
      long late = loop.now() - Math.max(session.dueAt, attentiveSince);
      lateness.note(late, loop.now());
      silenceLimit.beatWasLate(late);
    }
    session.nextReport++;
    session.nextSilentCallAt = Long.MIN_VALUE;
    session.heardAt = loop.now();
    session.disk = report.getDisk();
    session.busy = report.getBusyBeatMillis() > 0;
    session.busyAt = session.busy ? loop.now() : session.busyAt;
    long usual =
        session.busy ? report.getBusyBeatMillis() : Timing.idleBeatMillis(log.seating().getSize());
    session.beatMillis = Math.max(usual, session.toldSpacingMillis);
    session.dueAt = session.heardAt + session.beatMillis;
    for (StoreEvent event : report.getStoreList()) {
      if (event.hasFailedPeer()) {
        doubt(event.getFailedPeer());
        complained(session, present.get(event.getFailedPeer()));
      }
    }
    report.getDialledList().forEach(result -> dialBacks.dialled(session, result));
    listener.reported(session, report);
  }

  private boolean isInHistory(Position commit) {
    return commit.getEpoch() == log.position().getEpoch()
        && !Lineages.lacks(log.seating().getLineage(), commit);
  }

  private Verdict loggedVerdict(Contact address) {
    PeerRecord peer = logged.apply(address.getName());
    if (peer == null || !peer.info.getContact().equals(address)) {
      return Verdict.PENDING;
    }
    return peer.uncallable()
        ? Verdict.UNCALLABLE
        : peer.present() ? Verdict.CALLABLE : Verdict.PENDING;
  }

  private void takesNoCalls(PeerInfo peer) {
    String name = peer.getContact().getName();
    LOG.warn("Peer {} is kept out: {}", name, whyUncallable(peer.getContact()));
    Session session = present.get(name);
    if (session != null) {
      evict(session, Departure.TOOK_NO_CALLS, "it can't be called");
    }
    listener.stayedAway(name, Departure.TOOK_NO_CALLS);
  }

  private static String whyUncallable(Contact address) {
    return "other PCs can't call it at %s:%d. Check its firewall, its VPN and its host setting"
        .formatted(address.getHost(), address.getPort());
  }

  private void complained(Session witness, @Nullable Session accused) {
    long now = loop.now();
    if (accused != null
        && present.size() >= ENOUGH_TO_SPARE_ONE
        && !accused.silent(now)
        && now - Math.max(accused.calledSilentAt, witness.calledSilentAt)
            > SILENT_CALL_ECHO_MILLIS) {
      Complaints.note(witness, accused, present.values(), now);
    }
  }

  /**
   * Spares the peers that run tasks the several seconds that a transfer waits by itself. The call
   * is repeated until the peer has left, since a reader with no other holder tries the same one
   * again.
   */
  private void callSilent(Session silent) {
    silent.calledSilentAt = loop.now();
    silent.nextSilentCallAt = loop.now() + (long) (leniency * busyBeatMillis);
    warnOf(silent.name());
  }

  private void warnOf(String silent) {
    if (present.size() < ENOUGH_TO_SPARE_ONE
        || present.values().stream().noneMatch(other -> other.busy)) {
      return;
    }
    for (Session other : present.values()) {
      if (!other.name().equals(silent)) {
        // An idle peer may be relaying a write, adding up a sum or renewing a copy for a busy one.
        other.silentPeers.add(silent);
        if (other.busy && warningsLeft-- > 0) {
          flushSoon(other);
        }
      }
    }
  }

  /** Ends the session. The peer may open another. */
  public void evict(Session session, String why) {
    evict(session, Departure.NOT_KNOWN, why);
  }

  private void evict(Session session, Departure departure, String why) {
    dismiss(session.link, session.boot, session.number, "");
    end(session, departure, why);
  }

  private void end(Session session, Departure departure, String why) {
    session.departure = departure;
    if (departure != Departure.NOT_KNOWN) {
      arrivals.accountedFor(session.name());
    }
    LOG.info("Peer {} has left: {}", session.name(), why);
    present.remove(session.name());
    byLink.remove(session.link, session);
    seatable.remove(session);
    listener.left(session);
  }

  /** Tells a peer that it has no session, and why if another would be refused too. */
  public static void dismiss(Link link, long boot, long session, String reason) {
    var dismissal = Dismissal.newBuilder().setBoot(boot).setSession(session).setReason(reason);
    link.send(Message.newBuilder().setDismissal(dismissal).build());
  }
}
