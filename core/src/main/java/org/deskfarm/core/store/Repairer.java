package org.deskfarm.core.store;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.deskfarm.core.env.Loop;
import org.jspecify.annotations.Nullable;

/** Works through the repair queue: orders copies, rebuilds and parity, and trims the surplus. */
final class Repairer {
  /** Last copies have a share of each link to themselves, so nothing else can hold them up. */
  private static final double LAST_COPY_SHARE = 0.3;

  private static final double SHUFFLING_SHARE = 0.2;
  private static final double IDLE_SHARE = 0.5;

  /** One more for a last copy. */
  private static final int ACQUIRES_PER_PEER = 3;

  /** Output is protected once no job has run for a moment, or if jobs have left no gap for long. */
  private static final long LULL_MILLIS = 5_000;

  private static final long LULL_PATIENCE_MILLIS = Duration.ofHours(1).toMillis();

  /** A put's protection waits for jobs this long at most, and only if there is much of it to do. */
  static final long YIELD_MILLIS = 30_000;

  private static final int QUICKLY_PROTECTED_PER_PEER = 4;

  /**
   * While most peers are away, as on a working morning, nearly everything is down to a last copy.
   * Then only this much for each present peer is rescued, of what no job reads.
   */
  static final long MOSTLY_AWAY_BYTES_PER_PEER = 1_000_000_000;

  /** For each need in one pass: how many objects are tried, and how many may have to wait. */
  private static final int TRIES = 256;

  private static final int WAITS = 24;

  private static final int EARLY_PASSES_PER_TICK = 8;

  private enum Outcome {
    STARTED,
    MUST_WAIT,
    NOT_POSSIBLE
  }

  private final Loop loop;
  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Members members;
  private final Locator locator;
  private final Placer placer;
  private final RepairTargets targets;
  private final Function<Member, Reconciler> reconcilers;
  private final RepairQueue queue = new RepairQueue();
  final RedundancyMonitor inspector;
  private final Budget lastCopyBudget = new Budget();
  private final Budget routineBudget = new Budget();
  final PendingRepairs underway;
  private final Evictor evictor;
  private boolean anySpareRoom;
  private int earlyPasses;
  private long rescuedWhileMostlyAway;
  private boolean shuffling;
  private long shuffledAt;
  private long lullAt;

  Repairer(
      Loop loop,
      Catalogue catalogue,
      Members members,
      Locator locator,
      Placer placer,
      Function<Member, Reconciler> reconcilers) {
    this.loop = loop;
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    this.placer = placer;
    this.reconcilers = reconcilers;
    table = catalogue.objects;
    targets = new RepairTargets(table, locator, placer);
    inspector = new RedundancyMonitor(catalogue, members, locator, placer.balance, queue);
    underway = new PendingRepairs(loop, table, inspector);
    evictor = new Evictor(table, members, placer.headroom, underway, reconcilers);
    shuffledAt = loop.now();
    lullAt = shuffledAt;
  }

  void shuffling(boolean value) {
    if (shuffling) {
      shuffledAt = loop.now();
    }
    shuffling = value;
  }

  void trunkCarries(double bytesPerSecond) {
    lastCopyBudget.trunkBitsPerSecond = Byte.SIZE * bytesPerSecond;
    routineBudget.trunkBitsPerSecond = Byte.SIZE * bytesPerSecond;
  }

  void left(Peer peer) {
    if (shuffling) {
      inspector.suspectRuns(peer);
    }
    loop.after(Members.GRACE_MILLIS, () -> inspector.suspect(peer));
  }

  int backlog() {
    return queue.size() + underway.size();
  }

  void tick() {
    long now = loop.now();
    if (!shuffling && now - shuffledAt >= LULL_MILLIS) {
      lullAt = now;
    }
    if (!mostlyAway()) {
      rescuedWhileMostlyAway = 0;
    }
    underway.giveUpOnHopeless();
    evictor.tick(now);
    anySpareRoom =
        members.everyReconciled().stream().anyMatch(each -> placer.headroom.hasSpare(each, 0));
    inspector.tick(now, shuffling);
    earlyPasses = 0;
    pass();
  }

  /** For a peer that has finished its orders before the next tick. */
  void passEarly() {
    if (earlyPasses++ < EARLY_PASSES_PER_TICK) {
      pass();
    }
  }

  /** Starts whatever can be started. */
  private void pass() {
    for (RepairQueue.Need need : RepairQueue.Need.values()) {
      if (yields(need) || (need.optional() && !anySpareRoom)) {
        continue;
      }
      int waits = 0;
      for (int tries = Math.min(TRIES, queue.size(need)); tries > 0 && waits < WAITS; tries--) {
        long id = queue.take(need);
        if (underway.busy(id)) {
          continue;
        }
        if (inspector.need(id) != need) {
          inspector.inspect(id);
        } else if ((need == RepairQueue.Need.SURPLUS ? trim(id) : acquire(id, need))
            == Outcome.MUST_WAIT) {
          queue.put(id, need, false);
          waits++;
        }
      }
    }
  }

  void discarded(long id) {
    queue.remove(id);
    underway.forgetFailures(id);
  }

  private Outcome acquire(long id, RepairQueue.Need need) {
    boolean parity = table.kind(id) == Kind.PARITY;
    boolean required = !parity && table.holders(id).stream().filter(Peer::stays).count() < COPIES;
    boolean rescue = !required && need.repair();
    boolean rationed = rescue && mostlyAway() && !inspector.awaited(id);
    if ((!required && !hasRoom(id, need))
        || (rationed
            && rescuedWhileMostlyAway >= MOSTLY_AWAY_BYTES_PER_PEER * members.reconciledCount())) {
      return Outcome.NOT_POSSIBLE;
    }
    Member target = target(id, need, rescue);
    if (target == null) {
      underway.forgetFailures(id);
      return Outcome.NOT_POSSIBLE;
    }
    if (!ready(target, need)) {
      return Outcome.MUST_WAIT;
    }
    Outcome outcome = order(id, need, target);
    if (outcome == Outcome.STARTED && rationed) {
      rescuedWhileMostlyAway += table.size(id);
    }
    return outcome;
  }

  private @Nullable Member target(long id, RepairQueue.Need need, boolean rescue) {
    Predicate<Member> eligible = member -> mayTake(member, id, need);
    if (need == RepairQueue.Need.MOVE) {
      eligible =
          eligible
              .and(placer.balance::welcomes)
              .and(
                  other ->
                      !table.heldBy(id, other.peer) && !placer.balance.hasItsShare(id, other.peer));
    }
    Predicate<Member> ready = member -> ready(member, need);
    if (table.kind(id) != Kind.PARITY) {
      if (need.protection() && table.copies(id) >= catalogue.holdings.wantedCopies(id)) {
        // It has enough copies, but too many of them are on one floor.
        eligible = eligible.and(onAFloorThatLacks(table.holders(id)));
      }
      List<Peer> staying = placer.balance.staying(id, table.holders(id));
      if (need == RepairQueue.Need.MOVE && members.confined(staying)) {
        // Or its floor would be given another copy as soon as this one had left.
        eligible = eligible.and(onAFloorThatLacks(staying));
      }
      // An extra copy waits for the peer whose turn it is: even counts matter more than haste.
      return targets.forCopy(id, rescue, eligible, need.protection() ? _ -> true : ready);
    }
    Group group = requireNonNull(table.group(id));
    return targets.forParity(group, underway.targets(group.parity()), eligible, ready);
  }

  private Predicate<Member> onAFloorThatLacks(List<Peer> holders) {
    if (members.confined(holders)) {
      return member -> !member.floor().equals(holders.getFirst().floor());
    }
    String floor = placer.balance.shortFloor(holders);
    // One at a time, or a disk could go from welcome to crowded, and have them moved back.
    return member ->
        member.floor().equals(floor) && member.acquiring == 0 && placer.balance.welcomes(member);
  }

  /** Only repair is worth trying on a peer that keeps failing, and then as the last choice. */
  private boolean mayTake(Member member, long id, RepairQueue.Need need) {
    return (need.repair() || !member.resting(loop.now()))
        && (!need.optional() || placer.headroom.hasSpare(member, table.size(id)))
        && !underway.failedAt(id, member)
        && reconcilers.apply(member).canAcquire(id);
  }

  private Outcome order(long id, RepairQueue.Need need, Member target) {
    var repairTask = new RepairTask(table, locator, id, target);
    List<Budget.Flow> reads = repairTask.flows();
    // Its last holder has just gone, and a reader can rebuild it at the same cost if need be.
    boolean tooLate = need == RepairQueue.Need.COVERED_LAST_COPY && !repairTask.terms.isEmpty();
    if (reads.isEmpty() || tooLate) {
      return Outcome.NOT_POSSIBLE;
    }
    long now = loop.now();
    if (awaitsNearerCopies(repairTask, need) || !budget(need).allows(reads, now)) {
      return Outcome.MUST_WAIT;
    }
    if (repairTask.buildsParity()) {
      addDeliveries(repairTask, need);
    }
    double share = need.lastCopy() ? LAST_COPY_SHARE : shuffling ? SHUFFLING_SHARE : IDLE_SHARE;
    double millis =
        budget(need).book(repairTask.flows(), repairTask.deliveries.isEmpty(), share, now);
    repairTask.order(millis);
    underway.started(repairTask, need.repair(), (long) millis);
    placer.charge(target, Member.Load.of(table.kind(id)));
    return Outcome.STARTED;
  }

  /** A peer that reads a whole group builds all the parity that its floor is to have of it. */
  private void addDeliveries(RepairTask repairTask, RepairQueue.Need need) {
    Group group = requireNonNull(table.group(repairTask.id));
    long[] unbuilt =
        group
            .parity()
            .filter(id -> id != repairTask.id && table.copies(id) == 0 && !underway.busy(id))
            .toArray();
    var building = new ArrayList<>(underway.targets(group.parity()));
    building.add(repairTask.target.peer);
    List<Member> chosen =
        targets.forParity(
            group,
            building,
            unbuilt.length,
            member ->
                !member.resting(loop.now()) && placer.headroom.hasSpare(member, group.length));
    for (int i = 0; i < chosen.size(); i++) {
      Member to = chosen.get(i);
      if (to.floor().equals(repairTask.target.floor())
          && !to.equals(repairTask.target)
          && mayTake(to, unbuilt[i], need)) {
        repairTask.deliveries.put(unbuilt[i], to);
        placer.charge(to, Member.Load.PARITY);
      }
    }
  }

  /** Parity doesn't read across floors what is about to be copied to its own floor anyway. */
  private boolean awaitsNearerCopies(RepairTask repairTask, RepairQueue.Need need) {
    return need.protection()
        && repairTask.terms.stream()
            .filter(term -> !term.holders().getFirst().floor().equals(repairTask.target.floor()))
            .anyMatch(term -> queue.contains(term.id(), need) || underway.busy(term.id()));
  }

  private Outcome trim(long id) {
    var keepers = new ArrayList<>(locator.present(id));
    keepers.removeIf(keeper -> !keeper.peer.stays());
    if (keepers.size() <= catalogue.holdings.wantedCopies(id)) {
      return Outcome.NOT_POSSIBLE;
    }
    Member surplus = targets.toTrim(id, keepers);
    Reconciler reconciler = reconcilers.apply(surplus);
    if (!reconciler.canTrim()) {
      return Outcome.MUST_WAIT;
    }
    keepers.remove(surplus);
    reconciler.trim(id, keepers.stream().map(keeper -> keeper.peer).toList(), underway.rest(id));
    return Outcome.STARTED;
  }

  /** The last of the room is kept for what has nothing else to fall back on. */
  private boolean hasRoom(long id, RepairQueue.Need need) {
    boolean optional = need == RepairQueue.Need.COVERED_LAST_COPY || need == RepairQueue.Need.MOVE;
    double limit = Layout.DISK_LIMIT - (optional ? 0.2 : 0);
    if (need == RepairQueue.Need.COVERED_LAST_COPY && copiesWithOneMore(id) > limit) {
      // The room that map output leaves unused would be gone when its job ends.
      return false;
    }
    // A copy that only evens out the floors makes another one surplus, so it borrows its room.
    boolean evensFloors =
        need.protection()
            && table.copies(id) >= Math.max(COPIES + 1, catalogue.holdings.wantedCopies(id));
    long growth = evensFloors ? 0 : table.size(id);
    return table.copies(id) < ObjectTable.MAX_HOLDERS
        && table.storedBytes() + underway.bytes() + growth <= limit * table.dataBytes();
  }

  /** What this chunk's group would take on disk with another copy of it, over one copy of each. */
  private double copiesWithOneMore(long id) {
    Group group = requireNonNull(table.group(id));
    long bytes = table.size(id);
    for (int block = 0; block < group.blocks(); block++) {
      long each = group.id(block);
      int copies = table.copies(each) + (underway.busy(each) ? 1 : 0);
      bytes += table.size(each) * Math.max(copies, catalogue.holdings.wantedCopies(each));
    }
    return (double) bytes / group.data().map(table::size).sum();
  }

  private boolean ready(Member target, RepairQueue.Need need) {
    return target.acquiring < ACQUIRES_PER_PEER + (need.lastCopy() ? 1 : 0)
        && budget(need).canReceive(target, loop.now());
  }

  private Budget budget(RepairQueue.Need need) {
    return need.lastCopy() ? lastCopyBudget : routineBudget;
  }

  private boolean mostlyAway() {
    return members.reconciledCount() * 2 < catalogue.peers.members();
  }

  /** Whether this need has to wait for the running jobs. */
  private boolean yields(RepairQueue.Need need) {
    long sinceLull = loop.now() - lullAt;
    return switch (need) {
      case LAST_COPY, LAST_MAP_OUTPUT, LOST_COPY, SURPLUS -> false;
      case COVERED_LAST_COPY -> shuffling;
      case PROTECTION -> shuffling && sinceLull < YIELD_MILLIS && protectionCanWait();
      case OUTPUT_PROTECTION -> sinceLull > 0 && sinceLull < LULL_PATIENCE_MILLIS;
      case MOVE -> sinceLull > 0 || mostlyAway();
    };
  }

  /** A job that follows a large put has the disks to itself, until an absence shows a risk. */
  private boolean protectionCanWait() {
    int peers = catalogue.peers.members();
    return members.reconciledCount() >= peers
        && queue.size(RepairQueue.Need.PROTECTION) > QUICKLY_PROTECTED_PER_PEER * peers;
  }
}
