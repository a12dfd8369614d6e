package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.placement.Zones;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.topology.Floors;
import org.jspecify.annotations.Nullable;

/**
 * Which peers may take an object for a given need, and are ready to. {@link RepairTargets} ranks
 * them.
 */
final class Recipients {
  /** With 120 s, twice as many chunks lost their last holder (journal/rescuing-across.md). */
  private static final long RESCUE_WAIT_MILLIS = 30_000;

  /** One more for a last copy. */
  private static final int ACQUIRES_PER_PEER = 3;

  /** A small copy takes far less time than a busy leader's next order, so a peer queues some. */
  private static final long QUEUED_BYTES = 30_000_000;

  private static final int MOST_QUEUED = 12;

  private static final int FEW_ZONES = 3;

  private final Loop loop;
  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Members members;
  private final Zones zones;
  private final Locator locator;
  private final Placer placer;
  private final RepairTargets targets;
  private final RepairShares shares;
  private final PendingRepairs underway;
  private final Function<Member, Reconciler> reconcilers;

  Recipients(
      Loop loop,
      Catalogue catalogue,
      Members members,
      Locator locator,
      Placer placer,
      RepairShares shares,
      PendingRepairs underway,
      Function<Member, Reconciler> reconcilers) {
    this.loop = loop;
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    this.placer = placer;
    this.shares = shares;
    this.underway = underway;
    this.reconcilers = reconcilers;
    table = catalogue.objects;
    zones = members.zones;
    targets = new RepairTargets(table, members, locator, placer);
  }

  @Nullable Member target(long id, Need need, boolean nearby) {
    Predicate<Member> eligible = member -> mayTake(member, id, need);
    if (need == Need.MOVE) {
      List<PeerRecord> coming =
          table.kind(id) == ObjectPurpose.PARITY
              ? underway.targets(requireNonNull(table.group(id)).parity())
              : List.of();
      eligible =
          eligible
              .and(placer.balance.homesFor(id, coming))
              .and(other -> placer.balance.keepsRoom(other, table.size(id)))
              .and(
                  other ->
                      !table.heldBy(id, other.peer) && !placer.balance.hasItsShare(id, other.peer));
    }
    Predicate<Member> ready = member -> ready(member, id, need);
    if (table.kind(id) != ObjectPurpose.PARITY) {
      if (need.protection() && table.copies(id) >= catalogue.holdings.wantedCopies(id)) {
        // It has enough copies, but too many of them are in one place.
        eligible = eligible.and(inAPlaceThatLacks(id, table.holders(id)));
      }
      List<PeerRecord> staying = placer.balance.staying(id, table.holders(id));
      if (need == Need.MOVE && members.confined(staying)) {
        // Or its floor would be given another copy as soon as this one had left.
        eligible = eligible.and(inAPlaceThatLacks(id, staying));
      }
      if (need.protection()) {
        // An extra copy waits for the peer whose turn it is: even counts matter more than haste.
        // But of the floors that lack it alike, it goes to one whose link is free.
        ready =
            members.confined(staying) ? member -> shares.linkIsFree(member, loop.now()) : _ -> true;
      }
      ParityGroup thin = need == Need.THIN_COVER ? table.group(id) : null;
      return thin == null
          ? targets.forCopy(id, nearby, eligible, ready)
          : targets.forMorning(id, thin, underway.targets(thin.data()), eligible, ready);
    }
    if (need == Need.PARITY && table.copies(id) > 0) {
      eligible =
          eligible
              .and(placer.balance::hasRoom)
              .and(other -> !placer.balance.hasItsShare(id, other.peer));
    }
    ParityGroup group = requireNonNull(table.group(id));
    return targets.forParity(group, underway.targets(group.parity()), eligible, ready);
  }

  /**
   * A rescue that crosses now, while the link is idle, saves the job that is due from sending its
   * output across. It waits only briefly for the link, since the last holder may go meanwhile.
   */
  @Nullable Member inAnotherZone(long id, Need need, int waiting) {
    List<Member> sources = locator.present(id);
    if (shares.shuffling || sources.isEmpty()) {
      return null;
    }
    Member source = sources.getFirst();
    // About half of those that wait go each way.
    long backlog = table.size(id) * (1 + waiting / 2);
    if (!members.confined(sources.stream().map(each -> each.peer).toList())
        || shares.routine.millisToLeave(source, backlog)
            > RepairShares.IDLE_SHARE * RESCUE_WAIT_MILLIS) {
      return null;
    }
    Member target =
        targets.forCopy(
            id,
            false,
            member -> !zones.same(member, source) && mayTake(member, id, need),
            member -> ready(member, id, need) && shares.linkIsFree(member, loop.now()));
    return target == null || zones.slowBetween(source.floor(), target.floor()) ? null : target;
  }

  /** Only repair is worth trying on a peer that keeps failing, and then as the last choice. */
  boolean mayTake(Member member, long id, Need need) {
    return members.answers(member.peer)
        && (need.repair() || !member.doubtful(loop.now()))
        && (!need.optional() || placer.headroom.hasSpare(member, table.size(id)))
        && !underway.failedAt(id, member)
        && reconcilers.apply(member).canAcquire(id);
  }

  boolean ready(Member target, long id, Need need) {
    int queued = ACQUIRES_PER_PEER;
    if (table.kind(id) == ObjectPurpose.MAP_OUTPUT && !Placer.isLargeRun(table, id)) {
      long size = Math.max(1, table.size(id));
      queued = Math.clamp(QUEUED_BYTES / size, ACQUIRES_PER_PEER, MOST_QUEUED);
    }
    return target.acquiring < queued + (need.urgent() ? 1 : 0)
        && shares.of(need.urgent()).canReceive(target, loop.now());
  }

  /**
   * A peer that reads a whole group builds all the parity that its zone is to have of it. If the
   * group is strewn over many zones, no other would read it more cheaply, so it builds theirs too.
   */
  void addDeliveries(RepairTask repairTask, Need need) {
    ParityGroup group = requireNonNull(table.group(repairTask.id));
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
                !member.doubtful(loop.now()) && placer.headroom.hasSpare(member, group.length));
    boolean strewn =
        repairTask.terms.stream()
                .map(term -> zones.of(term.holders().getFirst().floor()))
                .distinct()
                .count()
            > FEW_ZONES;
    Predicate<Member> served = to -> strewn || zones.same(to, repairTask.target);
    long sharing = 1 + chosen.stream().filter(served).count();
    if (shares.routine.quickerApart(repairTask.flows(), sharing)) {
      return;
    }
    for (int i = 0; i < chosen.size(); i++) {
      Member to = chosen.get(i);
      if (served.test(to) && !to.equals(repairTask.target) && mayTake(to, unbuilt[i], need)) {
        repairTask.deliveries.put(unbuilt[i], to);
        placer.charge(to, Member.Load.PARITY);
      }
    }
  }

  private Predicate<Member> inAPlaceThatLacks(long id, List<PeerRecord> holders) {
    String place = members.confinement(holders);
    if (place != null) {
      return member -> !Floors.contains(place, member.floor());
    }
    Predicate<PeerRecord> apart = placer.balance.separation.remedy(holders);
    if (apart != null) {
      return member -> apart.test(member.peer);
    }
    String site = placer.balance.thirdSite(id, holders);
    if (site != null) {
      return member -> Floors.contains(site, member.floor()) && placer.balance.hasRoom(member);
    }
    String zone = placer.balance.shortZone(id, holders);
    // One at a time, or a disk could go from welcome to crowded, and have them moved back.
    return member ->
        zones.of(member.floor()).equals(zone)
            && member.acquiring == 0
            && placer.balance.welcomes(member);
  }
}
