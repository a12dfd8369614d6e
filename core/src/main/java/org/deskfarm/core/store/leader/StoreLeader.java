package org.deskfarm.core.store.leader;

import static org.deskfarm.format.Replication.COPIES;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Demands;
import org.deskfarm.core.store.placement.Depots;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.repair.DecommissionCheck;
import org.deskfarm.core.store.repair.StrandedCopies;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.tags.UnnamedObjects;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Reliance;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.SendOut;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.TimePassed;
import org.jspecify.annotations.Nullable;

/** The leader's half of the store, for one spell of leading. All of it runs on the loop. */
public final class StoreLeader implements SessionManager.Listener {
  /** How often the passing of time is logged, and so how late anything expires. */
  public static final long CLOCK_STEP_MILLIS = 10_000;

  /** A running client renews its put every 10 s. */
  static final long SILENT_PUT_MILLIS = 30_000;

  /** The leader's machine only leads, if that costs no more than one peer in this many. */
  private static final int SPARED_AT_MOST_ONE_IN = 64;

  private final Loop loop;
  private final Catalogue catalogue;
  private final SessionManager sessionManager;
  private final Replica.Log log;
  private final Recorder recorder;
  private final Members members;
  private final Placer placer;
  private final StoreQueries queries;
  private final ReplicaReports replicaReports;
  private final DepartureLog departureLog;
  private final RoomLog roomLog;
  private final SweepLog sweepLog;
  private final StrandedCopies stranded;
  private final Demands demands;
  private final WaitingPuts waitingPuts;
  private final StoreRequests requests;
  private final StoreForJobs forJobs;
  private long tickedAt;
  private long unloggedMillis;
  private boolean everSettled;

  public StoreLeader(
      Loop loop, Catalogue catalogue, SessionManager sessionManager, Replica.Log log) {
    this.loop = loop;
    this.catalogue = catalogue;
    this.sessionManager = sessionManager;
    this.log = log;
    recorder = new Recorder(loop, log);
    members = new Members(loop, sessionManager);
    var locator = new Locator(loop, catalogue.objects, members);
    members.expect(catalogue.peers.all().stream().filter(PeerRecord::present));
    var depots = new Depots(loop, members, peer -> spared(peer.session));
    placer = new Placer(loop, catalogue, members, depots);
    demands = new Demands(catalogue);
    queries = new StoreQueries(loop, catalogue, sessionManager, members, locator, placer);
    replicaReports =
        new ReplicaReports(
            catalogue,
            sessionManager,
            recorder,
            members,
            locator,
            placer,
            demands,
            () -> loop.execute(queries::retryHeld));
    locator.peersGoAt(replicaReports.repairer.monitor::departureRate);
    depots.peersGoFastIf(replicaReports.repairer.monitor::peersGoFast);
    stranded =
        new StrandedCopies(loop, catalogue, locator, placer, replicaReports.repairer.awaited);
    var memory = new MemoryLimit(catalogue, log);
    var quotas = new QuotaKeeper(loop, catalogue, members, this::abortPut, this::dropCode);
    roomLog = new RoomLog(loop, members);
    sweepLog = new SweepLog(catalogue, members, recorder);
    var decisions =
        new Decisions(catalogue, members, locator, memory, new PutQuotas(catalogue.puts, quotas));
    waitingPuts = new WaitingPuts(catalogue.puts, replicaReports.tagger.confirmations);
    departureLog = new DepartureLog(catalogue, recorder, replicaReports::logIfChanged);
    requests =
        new StoreRequests(
            catalogue,
            sessionManager,
            queries,
            decisions,
            waitingPuts,
            replicaReports,
            demands,
            memory,
            quotas,
            sweepLog);
    forJobs =
        new StoreForJobs(
            catalogue,
            sessionManager,
            members,
            locator,
            placer,
            demands,
            replicaReports,
            departureLog,
            memory,
            quotas,
            this::spared);
    sessionManager.recall(catalogue.peers);
    catalogue.holdings.watch(replicaReports);
    tickedAt = loop.now();
  }

  /** Ends this spell of leading. */
  public void close() {
    catalogue.holdings.watch(null);
    queries.close();
    replicaReports.tagger.confirmations.close();
  }

  /** Answers the call, now or later, or throws {@link Refused}. */
  public void handle(StoreRequest request, Call call) {
    requests.handle(request, call);
  }

  public ObjectLocations forJobs() {
    return forJobs;
  }

  /** Answers once three peers have each tag of what is at this path. */
  public void whenTagged(String path, Call call, Runnable answer) {
    waitingPuts.confirm(path, call, answer);
  }

  /** Holds the answer to the put that was committed after this preparation. */
  public void whenAnnounced(long preparation, Call call, Runnable answer) {
    waitingPuts.whenAnnounced(preparation, call, answer);
  }

  /** To be called every 100 ms. */
  public void tick() {
    long now = loop.now();
    long passed = now - tickedAt;
    tickedAt = now;
    departureLog.flush();
    queries.retryHeld();
    replicaReports.deleteDiscarded();
    replicaReports.tagger.tick();
    waitingPuts.tick(now);
    if (!sessionManager.settled()) {
      if (!sessionManager.crowdRushing()) {
        replicaReports.repairer.tickUnsettled();
      }
      return;
    }
    if (!everSettled) {
      everSettled = true;
      absent(catalogue.peers.all().stream()).forEach(replicaReports.repairer::foundAbsent);
    }
    placer.balance.tick(now);
    // It goes first, or a long queue of extra copies would leave it no share of the links.
    replicaReports.unnamedRepairer.tick();
    replicaReports.repairer.tick();
    unloggedMillis += passed;
    // Deferred work advances by one batch with each record of time.
    if (unloggedMillis >= CLOCK_STEP_MILLIS
        || catalogue.holdings.deferred.pending()
        || roomLog.hasNewcomers()
        || sweepLog.hasNews(now)) {
      logTime();
      abortSilentPutsIfFull();
      replicaReports.repairer.regrouper.look();
    }
    replicaReports.planner.planSoon();
    replicaReports.planner.replan(replicaReports.repairer.regrouper.takeBatch());
  }

  /** Fills in the peers, and the figures on objects and repair. */
  public void describe(ClusterStatus.Builder status) {
    Map<String, PeerInfo> uncallable = new LinkedHashMap<>();
    sessionManager.uncallable().forEach(info -> uncallable.put(info.getContact().getName(), info));
    for (PeerRecord peer : catalogue.peers.all()) {
      var described = status.addPeersBuilder().setInfo(peer.info).setSeenMillis(peer.seenMillis);
      Member member = members.reconciled(peer);
      if (member != null) {
        described.setPresence(Presence.PRESENT).setDisk(member.session.disk());
      } else if (uncallable.containsKey(peer.name())) {
        described.setPresence(Presence.UNCALLABLE).setInfo(uncallable.remove(peer.name()));
      } else {
        described.setPresence(peer.lost ? Presence.LOST : Presence.AWAY);
      }
    }
    uncallable
        .values()
        .forEach(info -> status.addPeersBuilder().setInfo(info).setPresence(Presence.UNCALLABLE));
    status
        .setObjects(catalogue.objects.count())
        .setRepairBytes(catalogue.holdings.repairBytes())
        .setRepairBacklog(replicaReports.repairer.backlog());
  }

  /**
   * Present peers that may hold a seat: those that were least away first, then the longest here.
   */
  public List<PeerInfo> candidates() {
    record Ranked(PeerInfo info, boolean small, boolean quiet, double absence) {}
    long now = loop.now();
    long needed = catalogue.footprint();
    return sessionManager.seatable().stream()
        .map(
            session ->
                new Ranked(
                    session.info(),
                    !MemoryLimit.holds(session.info(), needed),
                    session.quiet(now),
                    absence(session)))
        .sorted(
            Comparator.comparing(Ranked::small)
                .thenComparing(Ranked::quiet)
                .thenComparingDouble(Ranked::absence))
        .map(Ranked::info)
        .toList();
  }

  public Reliance reliance(AccessRequest request) {
    DecommissionCheck decommissions = replicaReports.repairer.decommissions;
    UnnamedObjects unnamed = replicaReports.tagger.unnamed;
    if (request.getToRevokeCount() > 0) {
      List<String> leaving = request.getToRevokeList();
      Reliance found = decommissions.ofRevoked(leaving, unnamed.requireSpare(leaving, 1));
      return found.getShortOfCopies() + found.getUnread() == 0 && unnamed.mayHaveUnseenTags(leaving)
          ? found.toBuilder().setUnread(1).build()
          : found;
    }
    List<String> leaving = List.of(request.getRelianceOn());
    var others = unnamed.requireSpare(leaving, COPIES);
    var found = decommissions.ofDraining(request.getRelianceOn(), others).toBuilder();
    if (found.getShortOfCopies() == 0 && unnamed.mayHaveUnseenTags(leaving)) {
      found.setShortOfCopies(1).setOfTags(true);
    }
    return found.setDraining(catalogue.departures().isDraining(request.getRelianceOn())).build();
  }

  /** How many peers that may hold a seat are present or away. */
  public int eligible() {
    return catalogue.peers.seatable();
  }

  @Override
  public void joined(Session peer) {
    departureLog.returned(peer.name());
    replicaReports.joined(peer);
  }

  @Override
  public void reported(Session peer, Report report) {
    replicaReports.reported(peer, report);
  }

  @Override
  public void left(Session peer) {
    departureLog.left(peer.name(), peer.departure());
    replicaReports.left(peer);
  }

  @Override
  public void stayedAway(String peer, Departure how) {
    departureLog.stayedAway(peer, how);
  }

  @Override
  public @Nullable SendOut wantedOfUncallable() {
    return sessionManager.settled() ? stranded.nextOrder() : null;
  }

  /** For a model that ticks seldom, so that repair keeps the links busy in between. */
  public void ticksEvery(long millis) {
    replicaReports.repairer.ticksEvery(millis);
  }

  private boolean spared(Session peer) {
    PeerRecord leader = catalogue.peers.named(log.seating().getLeader().getName());
    String machine = peer.info().getMachine();
    int office = catalogue.peers.members();
    return leader != null
        && leader.info.getMachine().equals(machine)
        && catalogue.peers.all().stream()
                .filter(any -> any.info.getMachine().equals(machine))
                .count()
            <= office / SPARED_AT_MOST_ONE_IN;
  }

  /** The chance to resume a put gives way to writes that need its room now. */
  private void abortSilentPutsIfFull() {
    if (forJobs.outOfRoom()) {
      catalogue.puts.silentFor(SILENT_PUT_MILLIS).forEach(this::abortPut);
    }
  }

  private void abortPut(int lease) {
    recorder.append(
        StoreRecord.newBuilder().setAbortPut(AbortPut.newBuilder().setLease(lease)), () -> {});
  }

  private void dropCode(String path) {
    recorder.append(StoreRecord.newBuilder().setDropCode(path), () -> {});
  }

  private void logTime() {
    var unsure = catalogue.peers.all().stream().filter(peer -> !peer.away && !members.here(peer));
    var away = absent(unsure).map(PeerRecord::name).toList();
    var passed =
        TimePassed.newBuilder()
            .setMillis(unloggedMillis)
            .addAllAway(away)
            .addAllRooms(roomLog.changes())
            .addAllSwept(sweepLog.news())
            .addAllRead(demands.takeUnloggedReads());
    unloggedMillis = 0;
    // One of them may be back before the record is applied.
    recorder.append(
        StoreRecord.newBuilder().setTimePassed(passed),
        () -> away.forEach(replicaReports::logIfChanged));
  }

  private Stream<PeerRecord> absent(Stream<PeerRecord> peers) {
    return peers.filter(peer -> sessionManager.session(peer.name()) == null);
  }

  private double absence(Session session) {
    PeerRecord peer = catalogue.peers.named(session.name());
    return peer == null ? 0 : peer.absence(catalogue.clock.elapsed);
  }
}
