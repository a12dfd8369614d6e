package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Demand;
import org.deskfarm.core.store.placement.Demands;
import org.deskfarm.core.store.placement.Health;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.placement.Zones;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.topology.LinkGauge;

/** Works through the repair queue: orders copies, rebuilds and parity, and trims the surplus. */
public final class Repairer {
  /** Copies are moved once no job has run for this long. */
  private static final long LULL_MILLIS = 5_000;

  /** A put's protection waits for jobs this long at most, and only if there is much of it to do. */
  static final long YIELD_MILLIS = 30_000;

  private static final int QUICKLY_PROTECTED_PER_PEER = 4;

  /**
   * While most peers are away, as on a working morning, nearly everything is down to a last copy.
   * Then only this much for each present peer is rescued, of what is not in demand.
   */
  static final long MOSTLY_AWAY_BYTES_PER_PEER = 1_000_000_000;

  /** For each line in one pass: how many objects are tried, and how many may have to wait. */
  private static final int TRIES = 256;

  private static final int WAITS = 24;
  private static final int TRIES_BESIDE_A_JOB = 48;

  /** A new leader ticks once a second, and in a storm finds thousands of runs to renew. */
  private static final int RUN_TRIES = 1_024;

  /** Runs wait for the same depots, so a few tell that those are busy. */
  private static final int RENEWAL_WAITS = 6;

  /** Beside a large job, other work waits a millisecond between its turns for so many peers. */
  private static final int PEERS_PER_YIELDED_MILLI = 10;

  /** Where few peers fit, a search looks at them all. A line ends its turn once past so many. */
  private static final int WIDE_LOOKS_PER_MILLI = 30;

  private static final int EARLY_PASSES_PER_TICK = 8;

  enum Outcome {
    STARTED,
    MUST_WAIT,
    /** Only time can end this wait. */
    LINKS_BOOKED,
    NOT_POSSIBLE
  }

  private final Loop loop;
  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Members members;
  private final Zones zones;
  private final Locator locator;
  private final Placer placer;
  private final RepairTargets targets;
  private final Function<Member, Reconciler> reconcilers;
  private final RepairQueue queue = new RepairQueue();
  public final RedundancyMonitor monitor;
  private final RepairShares shares;
  private final Recipients recipients;
  public final PendingRepairs underway;
  public final ReplicaVerifier verifier;
  public final SealChecks seals;
  private final CopyAudit audit;
  public final ParityAudit parityAudit;
  public final Trimmer trimmer;
  public final Regrouper regrouper;
  public final DecommissionCheck decommissions;
  public final AwaitedObjects awaited;
  private final Evictor evictor;
  private final Mover mover;
  private final RescueAhead rescueAhead;
  private final Demands demands;
  private final DiskLimit diskLimit;
  private final RepairTrace trace;
  private final RunRenewer renewer;

  /** The lines in which, since the last tick, a pass found only waits for links, or few targets. */
  private final Set<RepairQueue.Line> bookedOut = new HashSet<>();

  private boolean anySpareRoom;
  private int earlyPasses;
  private long rescuedWhileMostlyAway;
  private boolean shuffling;
  private long shuffledAt;
  private long lullAt;
  private long tickedAt;
  private long mostLooks;

  /** Whether what {@link #givesWay} may be worked on until the next tick. */
  private boolean othersTurn = true;

  private long othersTurnAt = Long.MIN_VALUE;

  public Repairer(
      Recorder recorder,
      Catalogue catalogue,
      Members members,
      Locator locator,
      Placer placer,
      Demands demands,
      TagRelay tags,
      Function<Member, Reconciler> reconcilers) {
    this.demands = demands;
    loop = recorder.loop();
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    this.placer = placer;
    this.reconcilers = reconcilers;
    table = catalogue.objects;
    zones = members.zones;
    targets = new RepairTargets(table, members, locator, placer);
    monitor =
        new RedundancyMonitor(
            catalogue, members, locator, placer.balance, demands, queue, loop.now());
    awaited = new AwaitedObjects(loop, table, locator, monitor);
    underway = new PendingRepairs(loop, table, monitor);
    trace = new RepairTrace(table, members, queue, underway);
    shares = new RepairShares(zones, queue, monitor);
    recipients =
        new Recipients(loop, catalogue, members, locator, placer, shares, underway, reconcilers);
    renewer =
        new RunRenewer(loop, table, members, locator, placer, recipients, shares, underway, trace);
    diskLimit = new DiskLimit(catalogue, members, demands, underway);
    seals = new SealChecks(catalogue, locator);
    verifier = new ReplicaVerifier(loop, table, members, seals::orderOnceFound);
    parityAudit = new ParityAudit(recorder, seals);
    audit = new CopyAudit(loop, table, members, verifier, parityAudit);
    trimmer = new Trimmer(loop, catalogue, tags, verifier, reconcilers);
    mover = new Mover(catalogue, members, placer.balance, trimmer, underway, reconcilers);
    var groupChecks = new GroupChecks(table, verifier);
    regrouper = new Regrouper(catalogue, groupChecks);
    decommissions = new DecommissionCheck(loop, catalogue, members, locator, verifier, tags);
    evictor =
        new Evictor(table, members, placer.headroom, underway, trimmer, groupChecks, reconcilers);
    rescueAhead =
        new RescueAhead(
            catalogue,
            members,
            locator,
            underway,
            diskLimit,
            this::restoreForJob,
            this::copyAcrossForJob);
    shuffledAt = loop.now();
    lullAt = shuffledAt;
    tickedAt = shuffledAt;
  }

  public void shuffling(boolean value) {
    if (shuffling) {
      shuffledAt = loop.now();
    }
    if (shuffling && !value) {
      demands.jobEnded();
    }
    shuffling = value;
    shares.shuffling = value;
    verifier.shuffling = value;
  }

  public void linksCarry(LinkGauge gauge) {
    shares.linksCarry(gauge);
  }

  public void ticksEvery(long millis) {
    shares.ticksEvery(millis);
  }

  public void left(PeerRecord peer) {
    monitor.stoppedAnswering(peer, loop.now());
    monitor.left(peer);
    loop.after(Members.GRACE_MILLIS, () -> monitor.suspect(peer));
  }

  /** For a peer that is known to have gone. A busy leader's next tick may be a second away. */
  public void renewAtOnce() {
    monitor.inspectWork(loop.now());
    pass(queue.line(Need.LAST_MAP_OUTPUT, Demand.RUNNING_JOB));
  }

  /** It left before this leader came. */
  public void foundAbsent(PeerRecord peer) {
    monitor.foundAbsent(peer, loop.now());
    monitor.suspect(peer);
  }

  public int backlog() {
    return queue.size() + underway.size();
  }

  public void tick() {
    long now = loop.now();
    if (!shuffling && now - shuffledAt >= LULL_MILLIS) {
      lullAt = now;
    }
    if (!mostlyAway()) {
      rescuedWhileMostlyAway = 0;
    }

    underway.giveUpOnHopeless();
    verifier.giveUpOnHopeless();
    othersTurn = !shuffling || now >= othersTurnAt;
    if (othersTurn) {
      othersTurnAt = now + members.reconciledCount() / PEERS_PER_YIELDED_MILLI;
      evictor.tick(now);
    }
    regrouper.tick();
    decommissions.tick();
    anySpareRoom =
        members.everyReconciled().stream().anyMatch(each -> placer.headroom.hasSpare(each, 0));
    demands.tick(now);
    monitor.tick(now, loop.wallClock(), shuffling, othersTurn);
    beginPasses(now);
    pass();
    trace.tick(now);
    rescueAhead.tick(now, loop.wallClock());
    seals.tick();
    if (!shuffling) {
      audit.tick();
    }
  }

  /**
   * A leader that is new, or was paused, can't yet tell who is silent. But a running job's outputs
   * can't wait for that, if their holders are known to have left.
   */
  public void tickUnsettled() {
    long now = loop.now();
    anySpareRoom = true;
    monitor.inspectWork(now);
    beginPasses(now);
    for (Need need : List.of(Need.LAST_COPY, Need.LAST_MAP_OUTPUT, Need.RENEWAL)) {
      pass(queue.line(need, Demand.PART));
      pass(queue.line(need, Demand.RUNNING_JOB));
    }
    trace.tick(now);
  }

  /** For a peer that has finished its orders before the next tick. */
  public void passEarly() {
    if (earlyPasses++ < EARLY_PASSES_PER_TICK) {
      pass();
    }
  }

  private void beginPasses(long now) {
    earlyPasses = 0;
    mostLooks = placer.looksBeyondSamples() + WIDE_LOOKS_PER_MILLI * (now - tickedAt);
    shares.tickedAfter(now - tickedAt);
    tickedAt = now;
    bookedOut.clear();
  }

  /** Starts whatever can be started. */
  private void pass() {
    for (RepairQueue.Line line : queue.lines()) {
      if (line.size() > 0
          && !yields(line)
          && (othersTurn || !givesWay(line))
          && (anySpareRoom || !line.need.optional())
          && !bookedOut.contains(line)) {
        pass(line);
      }
    }
  }

  private void pass(RepairQueue.Line line) {
    int waits = 0;
    int mostWaits = line.need == Need.RENEWAL ? RENEWAL_WAITS : WAITS;
    boolean linksAlone = true;
    long looked = placer.looksBeyondSamples();
    boolean givesWay = givesWay(line);
    boolean ofRuns = line.need == Need.LAST_MAP_OUTPUT || line.need == Need.RENEWAL;
    int mostTries = givesWay ? TRIES_BESIDE_A_JOB : ofRuns ? RUN_TRIES : TRIES;
    for (int tries = Math.min(mostTries, line.size()); tries > 0 && waits < mostWaits; tries--) {
      long id = queue.take(line);
      if (underway.busy(id)) {
        renewer.hurry(id, line.need);
        continue;
      } else if (!line.equals(monitor.line(id))) {
        monitor.inspect(id);
        continue;
      }
      Outcome outcome = renewer.renew(id, line.need);
      if (outcome == Outcome.NOT_POSSIBLE) {
        if (line.demand.ofRunningJob() && sourcesAreBooked(id, line.need)) {
          // A lost holder leaves hundreds of these, which must not hide those that could start.
          queue.put(id, line);
          continue;
        }
        outcome =
            line.need == Need.SURPLUS ? trim(id, line.demand) : acquire(id, line.need, line.demand);
      }
      if (outcome == Outcome.MUST_WAIT || outcome == Outcome.LINKS_BOOKED) {
        queue.put(id, line);
        waits++;
      }
      // A large run takes its target seconds, so it too waits for time to pass.
      linksAlone &= outcome == Outcome.LINKS_BOOKED || Placer.isLargeRun(table, id);
      if (placer.looksBeyondSamples() > Math.max(looked, mostLooks) && line.need.optional()) {
        bookedOut.add(line);
        return;
      }
    }
    if ((givesWay && line.size() > 0) || (linksAlone && waits == mostWaits)) {
      bookedOut.add(line);
    }
  }

  /** That is a job's own work, so it is neither queued nor held to repair's share of the links. */
  public boolean restore(long id) {
    return table.contains(id) && locator.rebuildable(id) && orderAtOnce(id, _ -> true);
  }

  private boolean restoreForJob(long id) {
    return demands.apartFromJobs(id) != Demand.TRASH && orderAtOnce(id, placer.balance::hasRoom);
  }

  /** Returns whether a copy is on its way to the floor that has none present. */
  private boolean copyAcrossForJob(long id) {
    Member target =
        demands.apartFromJobs(id) == Demand.TRASH
            ? null
            : recipients.inAnotherZone(id, Need.EXTRA_COPY, 0);
    return target != null && order(id, Need.EXTRA_COPY, target, List.of()) == Outcome.STARTED;
  }

  /** For an object that something waits for. Returns whether a copy is on its way. */
  public boolean orderAtOnce(long id, Predicate<Member> eligible) {
    if (underway.busy(id)) {
      return true;
    }
    Member target =
        targets.forCopy(
            id,
            true,
            eligible.and(member -> recipients.mayTake(member, id, Need.LAST_COPY)),
            member -> member.acquiring == 0);
    if (target != null) {
      var repairTask = new RepairTask(table, locator, id, target);
      repairTask.order(1);
      underway.started(repairTask, true, 0);
    }
    return target != null;
  }

  public TrialCopies.Finding tryCopy(long id) {
    monitor.suspect(id);
    return monitor.trials.ask(id, loop.now());
  }

  /** Whether more of what is not in demand may be rescued now. */
  public boolean mayRescueUnwanted() {
    return !mostlyAway()
        || rescuedWhileMostlyAway < MOSTLY_AWAY_BYTES_PER_PEER * members.reconciledCount();
  }

  /** For an object outside the catalogue. Gives the time that it must take, unless it must wait. */
  public OptionalDouble bookRescue(Budget.Flow flow) {
    if (!shares.routine.allows(List.of(flow), loop.now())) {
      return OptionalDouble.empty();
    }
    rescuedWhileMostlyAway += mostlyAway() ? flow.bytes() : 0;
    return OptionalDouble.of(
        shares.routine.book(List.of(flow), true, shares.routineShare(), loop.now()));
  }

  public void discarded(long id) {
    queue.remove(id);
    underway.forgetFailures(id);
  }

  private Outcome acquire(long id, Need need, Demand demand) {
    boolean parity = table.kind(id) == ObjectPurpose.PARITY;
    boolean required =
        !parity && table.holders(id).stream().filter(PeerRecord::stays).count() < COPIES;
    boolean rescue = !required && need.repair();
    // A job that reads the whole history would have it all rescued, past any limit.
    boolean unwanted =
        demand == Demand.STORED
            || demand == Demand.TRASH
            || (DiskLimit.lowered(catalogue)
                && table.kind(id) == ObjectPurpose.PUT
                && !demands.apartFromJobs(id).byDay());
    boolean rationed = rescue && mostlyAway() && (unwanted || need == Need.COVERED_LAST_COPY);
    List<Member> makingWay = need == Need.MOVE ? mover.makingWay(id) : List.of();
    // Any other move would heap copies on the few who are there.
    if ((need == Need.MOVE && makingWay.isEmpty() && mostlyAway())
        || (!required && !diskLimit.allowsCopy(id, need, demand, !makingWay.isEmpty()))
        || (need == Need.THIN_COVER && rebuildsSuffice(id))
        || (rationed && !mayRescueUnwanted())) {
      return Outcome.NOT_POSSIBLE;
    }
    if (parity && !locator.readable(id)) {
      awaited.byParity(requireNonNull(table.group(id)));
      return Outcome.NOT_POSSIBLE;
    }
    if (sourcesAreBooked(id, need)) {
      return Outcome.LINKS_BOOKED;
    }
    Member target =
        need == Need.COVERED_LAST_COPY
            ? recipients.inAnotherZone(id, need, queue.size(need))
            : null;
    if (target == null) {
      // The trash needs no second floor, and its third copies would take the trunk from what does.
      target = recipients.target(id, need, rescue || demand == Demand.TRASH);
    }
    if (target == null) {
      monitor.trials.end(id, TrialCopies.Finding.NOT_COPIED, loop.now());
      underway.forgetFailures(id);
      return Outcome.NOT_POSSIBLE;
    }
    if (!recipients.ready(target, id, need)
        || (!makingWay.isEmpty() && !trimmer.hasTime(List.of(target.peer)))) {
      return Outcome.MUST_WAIT;
    }
    Outcome outcome = order(id, need, target, makingWay);
    if (outcome == Outcome.STARTED && rationed) {
      rescuedWhileMostlyAway += table.size(id);
    }
    return outcome;
  }

  /** Then no target need be chosen, which is most of the cost of an order. */
  private boolean sourcesAreBooked(long id, Need need) {
    List<Member> sources = need.repair() ? locator.present(id) : List.of();
    Budget budget = shares.of(need.urgent());
    return !sources.isEmpty()
        && sources.stream().noneMatch(from -> budget.canSend(from, table.size(id), loop.now()));
  }

  /** A rebuild reads a whole group, so no more are made than it takes to firm up its cover. */
  private boolean rebuildsSuffice(long id) {
    ParityGroup group = table.group(id);
    if (group == null || !locator.present(id).isEmpty()) {
      return false;
    }
    long coming =
        group.data().filter(each -> underway.busy(each) && locator.present(each).isEmpty()).count();
    return Health.Cover.of(locator.spare(group, id) + (int) coming, group.width())
        != Health.Cover.BARE;
  }

  private Outcome order(long id, Need need, Member target, List<Member> makingWay) {
    var repairTask = new RepairTask(table, locator, id, target);
    if (!makingWay.isEmpty()) {
      repairTask.then = () -> mover.finish(id, makingWay, target);
    }
    List<Budget.Flow> reads = repairTask.flows();
    // Its last holder has just gone, and a reader can rebuild it at the same cost if need be.
    boolean tooLate = need == Need.COVERED_LAST_COPY && !repairTask.terms.isEmpty();
    if (reads.isEmpty() || tooLate) {
      return Outcome.NOT_POSSIBLE;
    }
    long now = loop.now();
    if (awaitsNearerCopies(repairTask, need)) {
      return Outcome.MUST_WAIT;
    }
    boolean urgent = shares.takesUrgentShare(need, reads, now);
    if (!shares.of(urgent).allows(reads, now)) {
      return Outcome.LINKS_BOOKED;
    }
    if (repairTask.buildsParity()) {
      recipients.addDeliveries(repairTask, need);
    }
    double millis = shares.book(repairTask, need, urgent, now);
    // Paced, a large run would lack its copy for 20 s. The booking still holds the mean to the
    // share.
    repairTask.order(Placer.isLargeRun(table, id) ? 1 : millis);
    underway.started(repairTask, need.repair(), (long) millis);
    trace.ordered(repairTask, need);
    placer.charge(target, Member.Load.of(table.kind(id)));
    return Outcome.STARTED;
  }

  /** Parity doesn't read across zones what is about to be copied to its own zone anyway. */
  private boolean awaitsNearerCopies(RepairTask repairTask, Need need) {
    Predicate<Member> near = holder -> zones.same(holder, repairTask.target);
    return need.protection()
        && !repairTask.terms.stream().allMatch(term -> near.test(term.holders().getFirst()))
        && requireNonNull(table.group(repairTask.id))
            .data()
            .filter(
                id ->
                    queue.contains(id, Need.SECOND_SITE)
                        || queue.contains(id, Need.EXTRA_COPY)
                        || underway.busy(id))
            .anyMatch(id -> locator.present(id).stream().noneMatch(near));
  }

  private Outcome trim(long id, Demand demand) {
    if (table.kind(id) == ObjectPurpose.PARITY
        && demand == Demand.TRASH
        && DiskLimit.lowered(catalogue)) {
      return evictor.thinTrash(id) ? Outcome.STARTED : Outcome.MUST_WAIT;
    }
    var keepers = new ArrayList<>(locator.present(id));
    keepers.removeIf(keeper -> !keeper.peer.stays());
    if (keepers.size() <= catalogue.holdings.wantedCopies(id)
        && !monitor.overdrawn(id, keepers.size())) {
      return Outcome.NOT_POSSIBLE;
    }
    Member surplus = targets.toTrim(id, keepers);
    keepers.remove(surplus);
    List<PeerRecord> others = keepers.stream().map(keeper -> keeper.peer).toList();
    if (!reconcilers.apply(surplus).canTrim() || !trimmer.hasTime(others)) {
      return Outcome.MUST_WAIT;
    }
    trimmer.trim(surplus, id, others, underway.rest(id));
    return Outcome.STARTED;
  }

  private boolean mostlyAway() {
    return members.reconciledCount() * 2 < catalogue.peers.members();
  }

  /** A large job needs the leader, so what is not its own or close to loss gets less of that. */
  private boolean givesWay(RepairQueue.Line line) {
    return shuffling
        && line.need != Need.LAST_COPY
        && line.need != Need.LAST_MAP_OUTPUT
        && line.need != Need.RENEWAL;
  }

  /** Whether this line has to wait for the running jobs. */
  private boolean yields(RepairQueue.Line line) {
    long sinceLull = loop.now() - lullAt;
    return switch (line.need) {
      case LAST_COPY, LAST_MAP_OUTPUT, THIN_COVER, LOST_COPY, RENEWAL, SECOND_SITE, SURPLUS ->
          false;
      case COVERED_LAST_COPY -> shuffling;
      case EXTRA_COPY, PARITY ->
          line.demand != Demand.RESULT
              && shuffling
              && sinceLull < YIELD_MILLIS
              && protectionCanWait();
      case MOVE -> sinceLull > 0;
    };
  }

  /** A job that follows a large put has the disks to itself, until an absence shows a risk. */
  private boolean protectionCanWait() {
    int peers = catalogue.peers.members();
    return members.reconciledCount() >= peers
        && queue.size(Need.EXTRA_COPY) + queue.size(Need.PARITY)
            > QUICKLY_PROTECTED_PER_PEER * peers;
  }
}
