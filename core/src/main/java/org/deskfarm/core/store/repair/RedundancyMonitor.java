package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.core.store.placement.Balance;
import org.deskfarm.core.store.placement.Demand;
import org.deskfarm.core.store.placement.Demands;
import org.deskfarm.core.store.placement.Health;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.state.AvailabilityHistory;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.wire.Departure;
import org.jspecify.annotations.Nullable;

/** Finds the objects that need something, a bounded number at a time, and queues them. */
public final class RedundancyMonitor {
  private static final int LOOKS_PER_TICK = 5_000;

  /** Asking whether parity covers a chunk takes about as long as this many looks. */
  private static final int LOOKS_PER_GROUP = 8;

  /** The sweep finds what no event points to, such as a repair for which there now is room. */
  private static final int SWEEP_ROWS_PER_TICK = 1_000;

  /** A large job needs the leader, and leaves repair little of the links anyway. */
  private static final int SHUFFLING_SLOWDOWN = 5;

  private static final long SWEEP_REST_MILLIS = 1_000;

  private static final List<ObjectPurpose> KINDS_OF_WORK =
      List.of(ObjectPurpose.UNCOMMITTED, ObjectPurpose.MAP_OUTPUT);

  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Members members;
  private final Locator locator;
  private final Balance balance;
  private final RepairQueue queue;
  private final Demands demands;

  /** What running jobs wrote has looks of its own, as an exodus brings millions of suspects. */
  private final LongLinkedOpenHashSet work = new LongLinkedOpenHashSet();

  private final LongLinkedOpenHashSet suspects = new LongLinkedOpenHashSet();
  private final LinkedHashSet<PeerRecord> suspectPeers = new LinkedHashSet<>();
  final TrialCopies trials = new TrialCopies();
  private final ChurnGauge churn = new ChurnGauge();
  private final LinkedHashSet<PeerRecord> justLeft = new LinkedHashSet<>();
  private final LinkedHashSet<ParityGroup> weakened = new LinkedHashSet<>();
  private int hour = -1;
  private double workBeforeThisHour;
  private boolean jobsDue;
  private long suspectCopies;

  /** Since the last tick. */
  private boolean allSuspected;

  /** How many more rows the sweep is to pass with the looks that suspects leave over. */
  private int hurried;

  private int looks;
  private boolean shuffling;

  // The sweep meets a group's chunks one after another, and nothing changes during it.
  private boolean sweeping;
  private @Nullable ParityGroup sweptGroup;
  private int spareOfSweptGroup;

  private int sweepRow;
  private long sweepAt = Long.MIN_VALUE;

  RedundancyMonitor(
      Catalogue catalogue,
      Members members,
      Locator locator,
      Balance balance,
      Demands demands,
      RepairQueue queue,
      long now) {

    this.demands = demands;
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    this.balance = balance;
    this.queue = queue;
    table = catalogue.objects;
    for (PeerRecord peer : catalogue.peers.all()) {
      if (peer.departure != Departure.NOT_KNOWN) {
        churn.leftBefore(peer, now, catalogue.clock.date - peer.leftMillis);
      }
    }
  }

  public void suspect(long id) {
    (table.contains(id) && KINDS_OF_WORK.contains(table.kind(id)) ? work : suspects).add(id);
  }

  /** A new leader suspects everyone, and going through the table in order is then far cheaper. */
  public void suspect(PeerRecord peer) {
    suspectCopies += suspectPeers.add(peer) ? table.count(peer) : 0;
    allSuspected |= suspectCopies > Math.max(table.count(), LOOKS_PER_TICK);
    if (allSuspected) {
      suspectPeers.clear();
      suspectCopies = 0;
      hurried = table.rows();
    }
  }

  /** What is read by day is looked at before the grace is over, and before other suspects. */
  void left(PeerRecord peer) {
    justLeft.add(peer);
  }

  void stoppedAnswering(PeerRecord peer, long now) {
    churn.stoppedAnswering(peer, now);
    suspectWork(peer);
  }

  /** See {@link ChurnGauge#severity}. */
  public double severityOfChurn() {
    return churn.severity();
  }

  /** The part of the peers that has gone in each of the last few seconds. */
  public double departureRate() {
    return churn.rate();
  }

  /** Whether runs are being renewed while two copies remain. */
  public boolean peersGoFast() {
    return churn.fast();
  }

  private void suspectWork(PeerRecord peer) {
    for (ObjectPurpose kind : KINDS_OF_WORK) {
      table.objectsOf(peer, kind).sorted().forEach(work::addAndMoveToFirst);
    }
  }

  /** Only what running jobs wrote is looked at, unless it is the {@code othersTurn}. */
  void tick(long now, long date, boolean shuffling, boolean othersTurn) {
    this.shuffling = shuffling;
    int slowdown = shuffling ? SHUFFLING_SLOWDOWN : 1;
    jobsDue = jobsDue(date);
    trials.tick(now);
    for (Member member : members.reviewSuspects()) {
      // One that others find slow has not gone, and copies of all its runs would slow it further.
      if (member.session.silent(now)) {
        churn.stoppedAnswering(member.peer, now);
      } else {
        churn.answersAgain(member.peer);
      }
      suspectWork(member.peer);
    }
    inspectWork(now);
    if (!othersTurn) {
      return;
    }
    allSuspected = false;
    looks = 0;
    inspectWhatIsReadByDay(LOOKS_PER_TICK / slowdown / 2);
    while (suspects.size() < LOOKS_PER_TICK && !suspectPeers.isEmpty()) {
      long[] held = table.objectsOf(suspectPeers.removeFirst());
      suspects.addAll(LongArrayList.wrap(held));
      suspectCopies = suspectPeers.isEmpty() ? 0 : suspectCopies - held.length;
    }
    for (; looks < LOOKS_PER_TICK / slowdown && !suspects.isEmpty(); looks++) {
      inspect(suspects.removeFirstLong());
    }
    sweeping = true;
    sweptGroup = null;
    for (; looks < LOOKS_PER_TICK / slowdown && hurried > 0; looks++) {
      sweepOn(now);
    }
    // Nothing points to these rows, so they give way to a job twice over.
    for (int i = 0; i < SWEEP_ROWS_PER_TICK / slowdown / slowdown && now >= sweepAt; i++) {
      sweepOn(now);
    }
    sweeping = false;
  }

  private void sweepOn(long now) {
    int row = table.nextRow(sweepRow);
    hurried = Math.max(0, hurried - (Math.min(row + 1, table.rows()) - sweepRow));
    if (row < table.rows()) {
      inspect(table.idAt(row));
      sweepRow = row + 1;
    } else {
      sweepRow = 0;
      sweepAt = now + SWEEP_REST_MILLIS;
    }
  }

  /** It left before this leader came. If the log has yet to say so, that was only just before. */
  void foundAbsent(PeerRecord peer, long now) {
    if (!peer.away) {
      churn.stoppedAnswering(peer, now);
    }
    suspectWork(peer);
  }

  void inspectWork(long now) {
    churn.review(members.presumedCount(), members::here, now).forEach(this::suspectWork);
    for (int i = 0; i < LOOKS_PER_TICK && !work.isEmpty(); i++) {
      inspect(work.removeFirstLong());
    }
  }

  private void inspectWhatIsReadByDay(int mostLooks) {
    while (looks < mostLooks && !(weakened.isEmpty() && justLeft.isEmpty())) {
      if (weakened.isEmpty()) {
        findWeakened(justLeft.removeFirst());
      } else {
        ParityGroup group = weakened.removeFirst();
        looks += LOOKS_PER_GROUP;
        // A chunk's own block doesn't count towards its cover.
        if (table.contains(group.key())
            && Health.Cover.of(locator.spare(group, 0) - 1, group.width()) != Health.Cover.AMPLE) {
          group.data().forEach(this::inspect);
        }
      }
    }
  }

  private void findWeakened(PeerRecord peer) {
    long[] held = table.objectsOf(peer);
    looks += 1 + held.length / LOOKS_PER_GROUP;
    for (long id : held) {
      if (demands.apartFromJobs(id).byDay()) {
        ParityGroup group = table.group(id);
        if (group == null) {
          inspect(id);
        } else {
          weakened.add(group);
        }
      }
    }
  }

  /** From the hour before a busy one, until half of that hour's usual work has been done. */
  private boolean jobsDue(long date) {
    AvailabilityHistory habits = catalogue.habits;
    double work = habits.work(habits.hourAt(date));
    if (hour != habits.hourAt(date) || work < workBeforeThisHour) {
      hour = habits.hourAt(date);
      workBeforeThisHour = work;
    }
    double usual = AvailabilityHistory.oneDayOf(workBeforeThisHour);
    return habits.busyHour(hour + 1)
        || (habits.busyHour(hour) && work - workBeforeThisHour <= usual / 2);
  }

  void inspect(long id) {
    RepairQueue.Line line = line(id);
    if (line == null) {
      queue.remove(id);
    } else {
      queue.put(id, line);
    }
  }

  /** Where the object belongs in the queue now. Null if it needs nothing. */
  RepairQueue.@Nullable Line line(long id) {
    Need need = table.contains(id) ? need(id, demands.of(id)) : null;
    // A job gains nothing from the protection of its input, so that is not hastened by one.
    return need == null
        ? null
        : queue.line(need, need.protection() ? demands.apartFromJobs(id) : demands.of(id));
  }

  private @Nullable Need need(long id, Demand demand) {
    List<PeerRecord> holders = table.holders(id);
    ObjectPurpose kind = table.kind(id);
    int live = demands.liveCopies(id);
    // In an exodus, the last holder of a task's output may go within the grace of the one before.
    Predicate<PeerRecord> counts =
        kind == ObjectPurpose.MAP_OUTPUT || live > 0 ? members::mayAnswer : members::around;
    int present = 0;
    for (PeerRecord holder : holders) {
      present += counts.test(holder) ? 1 : 0;
    }
    if (kind == ObjectPurpose.PARITY) {
      if (holders.isEmpty()) {
        return demand == Demand.TRASH ? null : Need.PARITY;
      }
      if (demand == Demand.TRASH && DiskLimit.lowered(catalogue)) {
        return present > 0 ? Need.SURPLUS : null;
      }
      if (present == 1
          && holders.size() == 1
          && demand != Demand.TRASH
          && !isBeingRead(requireNonNull(table.group(id)).id(0))
          && balance.lopsided(id, holders.getFirst())) {
        return Need.PARITY;
      }
      return present > 1 ? Need.SURPLUS : misplacement(id, demand, holders, present);
    }
    if (table.holds(id) == 0) {
      return null;
    }
    if (!holders.stream().allMatch(PeerRecord::stays)) {
      // A draining peer's copy is a source, and otherwise as good as gone.
      holders = holders.stream().filter(PeerRecord::stays).toList();
      present = Math.max(Math.min(present, 1), counted(holders, counts));
    }
    boolean committed = kind == ObjectPurpose.PUT || kind == ObjectPurpose.OUTPUT;
    int wanted = catalogue.holdings.wantedCopies(id);
    // A surplus is trimmed first, or there might be no room for the copy that a floor lacks.
    if (committed
        && present <= wanted + 1
        && (members.confined(holders)
            || balance.separation.remedy(holders) != null
            || balance.shortZone(id, holders) != null
            || (!isBeingRead(id) && balance.thirdSite(id, holders) != null))) {
      wanted = holders.size() + 1;
    }
    Health.Cover cover = Health.Cover.AMPLE;
    if (present == 1
        || (present == 0 && holders.size() < COPIES)
        || (present < COPIES && demand.byDay())) {
      looks += LOOKS_PER_GROUP;
      cover = cover(id);
    }
    if (demand.byDay()
        && cover != Health.Cover.AMPLE
        && present == counted(holders, members::around)) {
      // With so little to fall back on, it can't wait to see whether a holder comes straight back.
      present = counted(holders, members::here);
    }
    int fewest = catalogue.holdings.fewestCopies(id);
    Need need =
        new Health(kind, demand, present, holders.size(), fewest, wanted, cover).need(jobsDue);

    if (need == null && present > 0 && trials.pending(id)) {
      return Need.LAST_MAP_OUTPUT;
    }
    // Thin cover is urgent, but gets no copy beyond the disks' limit.
    if ((need == null || !need.urgent() || need.optional()) && holdsUpARemoval(id, present)) {
      return Need.LOST_COPY;
    }
    if (need == null && kind == ObjectPurpose.MAP_OUTPUT && present > 0 && present + 2 <= live) {
      return Need.LAST_MAP_OUTPUT;
    }
    // A part is lost with any one of its many chunks, and the job's end then waits for its reduce.
    boolean renewed =
        kind == ObjectPurpose.UNCOMMITTED
            || live > COPIES
            || (Placer.isLargeRun(table, id)
                ? churn.latelyFast() && !churn.filling()
                : churn.fast());
    if (need == null && present > 0 && present < live && renewed) {
      return Need.RENEWAL;
    }
    if (need == Need.EXTRA_COPY && members.confinedToASite(holders)) {
      return Need.SECOND_SITE;
    }
    if (committed && (need == null || need == Need.EXTRA_COPY) && overdrawn(id, present)) {
      // Chunks that had each borrowed room, and waited for more, would wait for ever.
      return Need.SURPLUS;
    }
    return need != null || !committed ? need : misplacement(id, demand, holders, present);
  }

  private Health.Cover cover(long id) {
    ParityGroup group = sweeping ? table.group(id) : null;
    if (group == null) {
      return locator.cover(id);
    }
    if (!group.equals(sweptGroup)) {
      sweptGroup = group;
      spareOfSweptGroup = locator.spare(group, 0);
    }
    return Health.Cover.of(
        spareOfSweptGroup - (members.anyCopyCounts(id, table) ? 1 : 0), group.width());
  }

  /** Its job then needs the sites' links more than evening out does. */
  private boolean isBeingRead(long chunk) {
    return table.pinned(chunk);
  }

  /** A drain or a purge waits for copies that can be read, and absent holders may take days. */
  private boolean holdsUpARemoval(long id, int present) {
    ParityGroup group = table.group(id);
    boolean needed =
        (present < COPIES && isOnADrainingPeer(id))
            || (present == 0
                && group != null
                && (catalogue.holdings.groups.isBroken(group)
                    || group.all().anyMatch(this::isOnADrainingPeer)));
    return needed && (present > 0 || locator.rebuildable(id));
  }

  private boolean isOnADrainingPeer(long id) {
    return table.anyHolder(id, holder -> !holder.stays());
  }

  private static int counted(List<PeerRecord> holders, Predicate<PeerRecord> test) {
    return (int) holders.stream().filter(test).count();
  }

  /** Whether the disks are over their limit, and this chunk can give a copy back. */
  boolean overdrawn(long id, int present) {
    return present > COPIES
        && table.copies(id) > catalogue.holdings.wantedCopies(id)
        && DiskLimit.wantsBack(catalogue, id, demands.apartFromJobs(id));
  }

  /** A copy moves in two steps: another is made, and then it is the surplus. */
  private @Nullable Need misplacement(
      long id, Demand demand, List<PeerRecord> holders, int present) {
    if (shuffling) {
      // Moves wait for the job, and the sweep finds them again.
      return null;
    }
    List<PeerRecord> staying = balance.staying(id, holders);
    if (staying.size() == holders.size() || present == 0) {
      return null;
    }
    int wanted = catalogue.holdings.wantedCopies(id);
    if (staying.size() < wanted) {
      return demand == Demand.TRASH ? null : Need.MOVE;
    }
    long presentAndStaying = staying.stream().filter(members::around).count();
    return present > presentAndStaying && present > wanted ? Need.SURPLUS : null;
  }
}
