package org.deskfarm.core.store.leader;

import static org.deskfarm.format.Replication.COPIES;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.TaskMemory;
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
import org.deskfarm.core.store.repair.TrialCopies;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Put;
import org.deskfarm.core.store.tags.Confirmations;
import org.deskfarm.core.store.tags.UnnamedObjects;
import org.deskfarm.format.topology.LinkGauge;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Reliance;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.TimePassed;

/** The leader's half of the store, for one spell of leading. All of it runs on the loop. */
public final class StoreLeader implements ObjectLocations, SessionManager.Listener {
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
  private final Locator locator;
  private final Placer placer;
  private final StoreQueries queries;
  private final ReplicaReports replicaReports;
  private final DepartureLog departureLog;
  private final Decisions decisions;
  private final MemoryLimit memory;
  private final QuotaKeeper quotas;
  private final Demands demands;
  private final WaitingPuts waitingPuts;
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
    locator = new Locator(loop, catalogue.objects, members);
    var depots = new Depots(loop, catalogue.objects, members, peer -> spared(peer.session));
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
    memory = new MemoryLimit(catalogue, log);
    quotas = new QuotaKeeper(loop, catalogue, members);
    decisions =
        new Decisions(
            catalogue,
            members,
            locator,
            memory,
            new PutQuotas(catalogue.puts, quotas, this::abortPut));
    waitingPuts = new WaitingPuts(catalogue.puts, confirmations());
    departureLog = new DepartureLog(catalogue, recorder, replicaReports::logIfChanged);
    sessionManager.recall(catalogue.peers);
    catalogue.holdings.watch(replicaReports);
    tickedAt = loop.now();
  }

  /** Ends this spell of leading. */
  public void close() {
    catalogue.holdings.watch(null);
    queries.close();
    confirmations().close();
  }

  /** Answers the call, now or later, or throws {@link Refused}. */
  public void handle(StoreRequest request, Call call) {
    if (call.caller().role() == Identity.Role.PEER && !request.hasPlace() && !request.hasLocate()) {
      throw new Refused(FORBIDDEN, "a peer's credentials can't read or change files");
    }
    if (request.hasUnnamed()
        || request.hasSalvage()
        || request.hasDiscardUnnamed()
        || request.hasBackup()
        || request.hasRestoreStep()) {
      if (call.caller().role() != Identity.Role.ADMIN) {
        throw new Refused(FORBIDDEN, "only an administrator may do that");
      }
    }
    replicaReports.tagger.beginEra();
    var record = StoreRecord.newBuilder();
    switch (request.getKindCase()) {
      case BEGIN_PUT -> change(call, record.setBeginPut(request.getBeginPut()));
      case ADD_CHUNKS -> change(call, record.setAddChunks(request.getAddChunks()));
      case COMMIT_PUT -> commit(request.getCommitPut(), call);
      case ABORT_PUT -> change(call, record.setAbortPut(request.getAbortPut()));
      case MOVE -> change(call, record.setMove(request.getMove()));
      case REMOVE -> change(call, record.setRemove(request.getRemove()));
      case RESTORE -> change(call, record.setRestore(request.getRestore()));
      case KEEP_SCHEMAS -> change(call, record.setKeepSchemas(request.getKeepSchemas()));
      case EMPTY_TRASH -> change(call, record.setEmptyTrash(request.getEmptyTrash()));
      case CHANGE_RIGHTS -> change(call, record.setChangeRights(request.getChangeRights()));
      case CHANGE_SNAPSHOT -> change(call, record.setChangeSnapshot(request.getChangeSnapshot()));
      case RESTORE_STEP -> change(call, record.setRestoreStep(request.getRestoreStep()));
      case SALVAGE -> change(call, record.setSalvage(request.getSalvage()));
      case DISCARD_UNNAMED -> {
        replicaReports.tagger.unnamed.requireSearched(Set.copyOf(request.getSearchedList()));
        change(call, record.setDiscardUnnamed(true));
      }
      case UNNAMED -> replicaReports.tagger.unnamed.list(request.getUnnamed(), call);
      case ARRIVED -> queries.arrived(request.getArrived(), call);
      case LIST -> queries.list(request.getList(), call);
      case OPEN -> queries.open(request.getOpen(), call);
      case LIST_STAMPS -> queries.stamps(request.getListStamps(), call);
      case LIST_USAGE -> queries.usage(quotas, call);
      case SHOW_RIGHTS -> queries.showRights(request.getShowRights(), call);
      case LIST_SNAPSHOTS -> queries.snapshots(request.getListSnapshots(), call);
      case BACKUP -> queries.backUp(call, memory);
      case NEXT_PAGE -> queries.nextPage(request.getNextPage(), call);
      case PLACE -> queries.place(request.getPlace(), call);
      case LOCATE -> {
        if (call.caller().role() != Identity.Role.PEER) {
          demands.readByClient(request.getLocate().getObjectsList());
          request.getLocate().getObjectsList().forEach(replicaReports.repairer.awaited::byReader);
        }
        queries.locate(request.getLocate(), call);
      }
      case DOUBT -> {
        replicaReports.repairer.seals.order(request.getDoubt());
        call.answer(Reply.newBuilder());
      }
      case FSCK -> queries.fsck(request.getFsck(), call);
      case CENSUS -> queries.census(request.getCensus(), call);
      case KIND_NOT_SET -> throw new Refused(INVALID, "this version doesn't know that request");
    }
  }

  /** Answers once three peers have each tag of what is at this path. */
  public void whenTagged(String path, Call call, Runnable answer) {
    waitingPuts.confirm(path, call, answer);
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
      if (!everSettled && sessionManager.crowdThinning()) {
        replicaReports.repairer.renewEarly(absent(catalogue.peers.all().stream()));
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
    if (unloggedMillis >= CLOCK_STEP_MILLIS || catalogue.holdings.deferred.pending()) {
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
    return sessionManager.present().stream()
        .filter(session -> session.info().getMayHoldSeat())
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
      unnamed.requireSpare(request.getToRevokeList(), 1);
      return decommissions.ofRevoked(request.getToRevokeList());
    }
    unnamed.requireSpare(List.of(request.getRelianceOn()), COPIES);
    return decommissions.ofDraining(request.getRelianceOn());
  }

  /** How many peers that may hold a seat are present or away. */
  public int eligible() {
    return catalogue.peers.seatable();
  }

  @Override
  public int members() {
    return catalogue.peers.members();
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
    if (how == Departure.TOOK_NO_CALLS || departure(peer) == Departure.NOT_KNOWN) {
      departureLog.left(peer, how);
    }
  }

  @Override
  public void awaited(String holder) {
    if (sessionManager.session(holder) == null) {
      stayedAway(holder, Departure.SILENT);
    }
  }

  @Override
  public long absenceUnderEarlierLeaders(String peer) {
    return departureLog.absenceUnderEarlierLeaders(peer);
  }

  @Override
  public List<String> awayHoldersOfGroup(long object) {
    ParityGroup group = catalogue.objects.contains(object) ? catalogue.objects.group(object) : null;
    return group == null
        ? List.of()
        : group
            .all()
            .filter(block -> locator.present(block).isEmpty())
            .boxed()
            .flatMap(block -> awayHolders(block).stream())
            .toList();
  }

  @Override
  public List<Long> awaitedObjects() {
    return replicaReports.repairer.awaited.review();
  }

  @Override
  public List<PeerInfo> awayPeers() {
    return catalogue.peers.all().stream()
        .filter(peer -> !peer.lost && !members.here(peer))
        .map(peer -> peer.info)
        .toList();
  }

  @Override
  public Departure departure(String peer) {
    return departureLog.of(peer);
  }

  @Override
  public List<Session> presentHolders(long object) {
    return members.sessionsHolding(object, catalogue.objects);
  }

  @Override
  public List<String> awayHolders(long object) {
    if (!catalogue.objects.contains(object)) {
      return List.of();
    }
    return catalogue.objects.holders(object).stream()
        .filter(peer -> members.reconciled(peer) == null)
        .map(PeerRecord::name)
        .toList();
  }

  @Override
  public LongStream taskOutputsOn(String name) {
    PeerRecord peer = catalogue.peers.named(name);
    return peer == null
        ? LongStream.empty()
        : LongStream.concat(
            catalogue.objects.objectsOf(peer, ObjectPurpose.MAP_OUTPUT),
            catalogue.objects.objectsOf(peer, ObjectPurpose.UNCOMMITTED));
  }

  @Override
  public boolean storming() {
    return replicaReports.repairer.monitor.storming();
  }

  @Override
  public Confirmations confirmations() {
    return replicaReports.tagger.confirmations;
  }

  @Override
  public boolean readable(long object) {
    return locator.readable(object);
  }

  @Override
  public Locations locate(List<Long> objects, String readerFloor) {
    return locator.locate(objects, new Locator.Reader("", readerFloor, Set.of()));
  }

  @Override
  public List<Session> depotHolders(long run) {
    List<Member> holders = locator.present(run);
    boolean anyDepot = holders.stream().anyMatch(placer.depots::includes);
    return holders.stream()
        .filter(holder -> !anyDepot || placer.depots.includes(holder))
        .map(holder -> holder.session)
        .toList();
  }

  @Override
  public boolean isAvoidableDepot(Session peer) {
    return placer.depots.isAvoidable(peer.name());
  }

  @Override
  public boolean rebuildableOn(long object, String floor) {
    return locator.rebuildableOn(object, floor);
  }

  @Override
  public Locations recipesOn(List<Long> objects, String floor) {
    return locator.recipesOn(objects, floor);
  }

  @Override
  public boolean restore(long object) {
    return replicaReports.repairer.restore(object);
  }

  @Override
  public void keepLive(long object, int copies) {
    demands.keepLive(object, copies);
    if (copies > 0 && catalogue.objects.contains(object)) {
      placer.depots.won(object);
    }
    replicaReports.repairer.monitor.suspect(object);
  }

  @Override
  public TrialCopies.Finding tryCopy(long run) {
    return replicaReports.repairer.tryCopy(run);
  }

  @Override
  public void doubt(long object, ByteString key) {
    replicaReports.repairer.seals.order(object, key);
  }

  @Override
  public boolean reconciled(Session peer) {
    Member member = members.named(peer.name());
    return member != null && member.reconciled && member.session.equals(peer);
  }

  @Override
  public boolean spared(Session peer) {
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

  @Override
  public void shuffling(boolean shuffling) {
    replicaReports.repairer.shuffling(shuffling);
    replicaReports.tagger.sweep.shuffling = shuffling;
    if (!shuffling) {
      placer.depots.emptied();
    }
  }

  @Override
  public int loggedSlots() {
    return catalogue.peers.all().stream()
        .filter(peer -> !peer.away && !peer.lost)
        .mapToInt(peer -> peer.info.getSlots())
        .sum();
  }

  @Override
  public long mostTaskMemory() {
    long most = 0;
    for (PeerRecord peer : catalogue.peers.all()) {
      Session session = sessionManager.session(peer.name());
      if (peer.stays() && (session == null ? !peer.lost : !spared(session))) {
        most = Math.max(most, TaskMemory.allowance(session == null ? peer.info : session.info()));
      }
    }
    return most;
  }

  @Override
  public JobMemoryLimit jobMemoryLimit() {
    return memory;
  }

  @Override
  public QuotaKeeper quotas() {
    return quotas;
  }

  @Override
  public long memoryForJobs() {
    return memory.forJobs();
  }

  @Override
  public void reserveMemoryForJobs(long bytes) {
    memory.reserveForJobs(bytes);
  }

  @Override
  public String writeRefusal() {
    return placer.writeRefusal();
  }

  @Override
  public boolean outOfRoom() {
    return placer.headroom.exhausted(members.everyReconciled());
  }

  @Override
  public void linksCarry(LinkGauge gauge) {
    replicaReports.repairer.linksCarry(gauge);
  }

  /** For a model that ticks seldom, so that repair keeps the links busy in between. */
  public void ticksEvery(long millis) {
    replicaReports.repairer.ticksEvery(millis);
  }

  /** The chance to resume a put gives way to writes that need its room now. */
  private void abortSilentPutsIfFull() {
    if (outOfRoom()) {
      catalogue.puts.silentFor(SILENT_PUT_MILLIS).forEach(this::abortPut);
    }
  }

  private void abortPut(int lease) {
    recorder.append(
        StoreRecord.newBuilder().setAbortPut(AbortPut.newBuilder().setLease(lease)), () -> {});
  }

  private void logTime() {
    var unsure = catalogue.peers.all().stream().filter(peer -> !peer.away && !members.here(peer));
    var away = absent(unsure).map(PeerRecord::name).toList();
    var passed =
        TimePassed.newBuilder()
            .setMillis(unloggedMillis)
            .addAllAway(away)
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

  private void commit(CommitPut commit, Call call) {
    Put put = catalogue.puts.find(commit.getLease());
    var record = StoreRecord.newBuilder().setCommitPut(commit);
    if (put == null || put.request.getCode() || commit.getPart()) {
      change(call, record);
    } else if (!decisions.decide(record, call.caller()).hasRefusal()) {
      waitingPuts.commit(commit, call, prepared -> change(call, prepared));
    } else if (record.getRefusal().getReason() == UNAVAILABLE && !sessionManager.settled()) {
      // Its holders may still be on their way to a leader that is new.
      waitingPuts.putOff(call, () -> commit(commit, call));
    } else {
      change(call, record);
    }
  }

  private void change(Call call, StoreRecord.Builder record) {
    Runnable change =
        () -> call.change(LogRecord.newBuilder().setStore(decisions.decide(record, call.caller())));
    if (decisions.needsSettledState(record)) {
      call.decide(change);
    } else {
      change.run();
    }
  }
}
