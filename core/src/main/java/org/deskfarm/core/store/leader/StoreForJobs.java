package org.deskfarm.core.store.leader;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Demands;
import org.deskfarm.core.store.placement.DepotBooking;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.repair.TrialCopies;
import org.deskfarm.core.store.state.AvailabilityHistory;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.tags.Confirmations;
import org.deskfarm.format.topology.LinkGauge;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TimePassed;

/** The leader's store, as the scheduler sees it. */
final class StoreForJobs implements ObjectLocations {
  private final Catalogue catalogue;
  private final SessionManager sessionManager;
  private final Members members;
  private final Locator locator;
  private final Placer placer;
  private final Demands demands;
  private final ReplicaReports replicaReports;
  private final DepartureLog departureLog;
  private final MemoryLimit memory;
  private final QuotaKeeper quotas;
  private final Predicate<Session> spared;

  StoreForJobs(
      Catalogue catalogue,
      SessionManager sessionManager,
      Members members,
      Locator locator,
      Placer placer,
      Demands demands,
      ReplicaReports replicaReports,
      DepartureLog departureLog,
      MemoryLimit memory,
      QuotaKeeper quotas,
      Predicate<Session> spared) {
    this.catalogue = catalogue;
    this.sessionManager = sessionManager;
    this.members = members;
    this.locator = locator;
    this.placer = placer;
    this.demands = demands;
    this.replicaReports = replicaReports;
    this.departureLog = departureLog;
    this.memory = memory;
    this.quotas = quotas;
    this.spared = spared;
  }

  @Override
  public int members() {
    return catalogue.peers.members();
  }

  @Override
  public void awaited(String holder) {
    if (sessionManager.session(holder) == null) {
      departureLog.stayedAway(holder, Departure.SILENT);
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
  public List<PeerInfo> peersAwayFor(long millis) {
    return catalogue.peers.all().stream()
        .filter(peer -> !members.here(peer) && catalogue.peers.hasBeenAwayFor(peer, millis))
        .map(peer -> peer.info)
        .toList();
  }

  @Override
  public AvailabilityHistory habits() {
    return catalogue.habits;
  }

  @Override
  public void sawWaking() {
    var seen = TimePassed.newBuilder().setWakingSeen(true);
    replicaReports.recorder.append(StoreRecord.newBuilder().setTimePassed(seen), () -> {});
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
  public LongStream chunksOn(String name) {
    PeerRecord peer = catalogue.peers.named(name);
    return peer == null ? LongStream.empty() : catalogue.objects.objectsOf(peer, ObjectPurpose.PUT);
  }

  @Override
  public List<Contact> advise(Place wish, Session writer) {
    return placer.advise(wish.toBuilder().addHolders(writer.name()).build(), writer.floor());
  }

  @Override
  public double departureRate() {
    return replicaReports.repairer.monitor.departureRate();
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
  public DepotBooking bookDepots(long job) {
    return placer.depots.book(job, placer);
  }

  @Override
  public Sources sources(long run, boolean all) {
    if (!catalogue.objects.contains(run)) {
      return new Sources(List.of(), 0, false);
    }
    List<Contact> depots = new ArrayList<>();
    List<Contact> others = new ArrayList<>();
    boolean small = !Placer.isLargeRun(catalogue.objects, run);
    for (PeerRecord peer : catalogue.objects.holders(run)) {
      Member member = members.reconciled(peer);
      if (all
          || (member == null
              ? members.isAwaited(peer)
              : !member.session.quiet(replicaReports.recorder.loop().now()))) {
        Contact contact = member == null ? peer.info.getContact() : member.contact();
        // The readers of a depot there would starve a new leader.
        boolean spare = member != null && member.onLeadersMachine;
        (small && !spare && placer.depots.includes(peer) ? depots : others).add(contact);
      }
    }
    depots.sort(Comparator.comparing(Contact::getName));
    int count = depots.size();
    depots.addAll(all || count < 2 ? others : List.of());
    return new Sources(depots, count, depots.size() < catalogue.objects.copies(run));
  }

  @Override
  public Runnable watchCopies(LongConsumer changed) {
    replicaReports.copyWatchers.add(changed);
    return () -> replicaReports.copyWatchers.remove(changed);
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
    if (demands.keepLive(object, copies)) {
      replicaReports.repairer.monitor.suspect(object);
    }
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
  public boolean isAwaited(String name) {
    PeerRecord peer = catalogue.peers.named(name);
    return peer != null && members.isAwaited(peer);
  }

  @Override
  public boolean reconciled(Session peer) {
    Member member = members.named(peer.name());
    return member != null && member.reconciled && member.session.equals(peer);
  }

  @Override
  public boolean spared(Session peer) {
    return spared.test(peer);
  }

  @Override
  public void shuffling(boolean shuffling) {
    replicaReports.repairer.shuffling(shuffling);
    replicaReports.tagger.sweep.shuffling = shuffling;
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
      if (peer.stays() && (session != null || !peer.lost)) {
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
  public int sleepersWanted() {
    return placer.sleepersWanted();
  }

  @Override
  public boolean outOfRoom() {
    return placer.headroom.exhausted(members.everyReconciled());
  }

  @Override
  public void linksCarry(LinkGauge gauge) {
    replicaReports.repairer.linksCarry(gauge);
  }
}
