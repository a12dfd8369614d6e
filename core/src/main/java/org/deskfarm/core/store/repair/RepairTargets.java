package org.deskfarm.core.store.repair;

import static org.deskfarm.core.store.state.AvailabilityHistory.staysByDay;
import static org.deskfarm.format.Replication.COPIES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.deskfarm.core.store.placement.Balance;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.placement.Separation;
import org.deskfarm.core.store.placement.Spread;
import org.deskfarm.core.store.state.AvailabilityHistory;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.jspecify.annotations.Nullable;

/** Chooses where a repaired copy or a parity object goes, and which surplus copy is given up. */
final class RepairTargets {
  /** Where a group's blocks are, and where those that have been chosen will be. */
  private final class ParityPlan {
    private final long length;
    private final Spread parity;
    private final Spread all;

    ParityPlan(ParityGroup group, List<PeerRecord> building) {
      length = group.length;
      parity = new Spread(building);
      all = new Spread(building);
      group.parity().forEach(id -> table.holders(id).forEach(parity::add));
      group.all().forEach(id -> table.holders(id).forEach(all::add));
    }

    private int zoneCost(Member member) {
      if (members.zones.isOutpost(member.floor())) {
        return Integer.MAX_VALUE;
      }
      return members.zones.areSites() ? parity.onSite(member.peer) : parity.onFloor(member.peer);
    }

    @Nullable Member next(Predicate<Member> eligible, Predicate<Member> ready) {
      ToLongFunction<Member> rank =
          member ->
              Spread.rank(
                  parity.onPeer(member.peer),
                  zoneCost(member),
                  all.onPeer(member.peer),
                  all.onMachine(member.peer),
                  staysByDay(member.peer) && !balance.avoided(member) ? 0 : 1,
                  all.onSwitch(member.peer),
                  balance.avoided(member) ? 1 : 0,
                  ready.test(member) ? 0 : 1);
      Member chosen = placer.choose(length, eligible, rank, Member.Load.PARITY);
      if (chosen != null) {
        parity.add(chosen.peer);
        all.add(chosen.peer);
      }
      return chosen;
    }
  }

  private final ObjectTable table;
  private final Members members;
  private final Locator locator;
  private final Placer placer;
  private final Balance balance;

  RepairTargets(ObjectTable table, Members members, Locator locator, Placer placer) {
    this.members = members;
    this.table = table;
    this.locator = locator;
    this.placer = placer;
    balance = placer.balance;
  }

  /**
   * A copy that is wanted {@code nearby}, and any map output, stays on a floor that has a source.
   * Other copies even out the sites, or else two floors or those that have one already, and one of
   * them lies on a peer that stays by day. Of peers that are equally good, one that is ready is
   * taken.
   */
  @Nullable Member forCopy(
      long id, boolean nearby, Predicate<Member> eligible, Predicate<Member> ready) {
    return forCopy(id, nearby, List.of(), eligible, ready);
  }

  private @Nullable Member forCopy(
      long id,
      boolean nearby,
      List<PeerRecord> ofItsGroup,
      Predicate<Member> eligible,
      Predicate<Member> ready) {
    boolean mapOutput = table.kind(id) == ObjectPurpose.MAP_OUTPUT;
    List<Member> present = locator.present(id);
    var holders = new Spread(table.holders(id));
    var staying = new Spread(balance.staying(id, table.holders(id)));
    var sources = new Spread(present.stream().map(member -> member.peer).toList());
    if (Placer.isLargeRun(table, id)) {
      // Such runs fill the uplinks, which a copy within a source's switch doesn't use.
      boolean beside =
          present.stream().anyMatch(any -> sources.onSwitch(any.peer) < present.size());
      List<Member> nominees =
          beside
              ? present.stream()
                  .flatMap(source -> members.sampleBeside(source.peer).stream())
                  .toList()
              : members.sampleMissed(sources.eachFloor());
      Predicate<Member> free = member -> holders.onPeer(member.peer) == 0 && eligible.test(member);
      ToLongFunction<Member> rank =
          member ->
              Spread.rank(
                  holders.onMachine(member.peer) + sources.onMachine(member.peer),
                  sources.distance(member.peer),
                  (sources.onSwitch(member.peer) > 0) == beside ? 0 : 1,
                  ready.test(member) ? 0 : 1);
      return placer.chooseNear(
          table.size(id), nominees, free, rank, Spread.rank(0, 0, 1, 0), Member.Load.MAP_OUTPUT);
    }
    // A job can't wait for absent holders, so those that are present count for more.
    int live = mapOutput ? COPIES : 0;
    boolean coveredByDay = table.anyHolder(id, AvailabilityHistory::staysByDay);
    boolean enoughFloors = staying.floors() > 1 && table.kind(id) != ObjectPurpose.CODE;
    var group = new Spread(ofItsGroup);
    ToIntFunction<Member> placeCost =
        member -> {
          if (nearby || mapOutput) {
            return sources.distance(member.peer);
          } else if (members.zones.areSites()) {
            return members.zones.cost(staying, member, balance.overfull(member));
          }
          int onFloor = staying.onFloor(member.peer);
          return enoughFloors && onFloor == 0 ? ObjectTable.MAX_HOLDERS : onFloor;
        };
    return placer.choose(
        table.size(id),
        mapOutput && !present.isEmpty()
            ? placer.depots.some(present.getFirst().floor())
            : members.sampleMissed(holders.eachFloor()),
        member -> holders.onPeer(member.peer) == 0 && eligible.test(member),
        member ->
            Spread.rank(
                holders.onMachine(member.peer) + live * sources.onMachine(member.peer),
                placeCost.applyAsInt(member),
                holders.onSwitch(member.peer) + live * sources.onSwitch(member.peer),
                mapOutput && !placer.depots.includes(member.peer) ? 1 : 0,
                ofItsGroup.isEmpty() || staysByDay(member.peer) ? 0 : 1,
                group.onPeer(member.peer),
                mapOutput
                    ? 0
                    : balance.avoided(member) ? 2 : coveredByDay || staysByDay(member.peer) ? 0 : 1,
                ready.test(member) ? 0 : 1),
        Member.Load.of(table.kind(id)));
  }

  /**
   * A morning's rescue goes to a peer that stays by day and has little of the group, however full
   * its disk. The emptiest would get them all, and leave with more than parity can stand in for.
   *
   * @param coming the peers that more of the group is on its way to
   */
  @Nullable Member forMorning(
      long id,
      ParityGroup group,
      List<PeerRecord> coming,
      Predicate<Member> eligible,
      Predicate<Member> ready) {
    List<PeerRecord> ofItsGroup = new ArrayList<>(coming);
    group.all().forEach(block -> ofItsGroup.addAll(table.holders(block)));
    return forCopy(id, true, ofItsGroup, eligible, ready);
  }

  /**
   * A group's parity goes to different peers, alike in each zone so that each can rebuild alone,
   * away from its chunks so that they don't fail together, and if it can to peers that stay by day.
   */
  @Nullable Member forParity(
      ParityGroup group,
      List<PeerRecord> building,
      Predicate<Member> eligible,
      Predicate<Member> ready) {
    return new ParityPlan(group, building).next(eligible, ready);
  }

  /** Peers for up to this many more parity objects of a group, chosen in the same way. */
  List<Member> forParity(
      ParityGroup group, List<PeerRecord> building, int count, Predicate<Member> eligible) {
    var plan = new ParityPlan(group, building);
    return Stream.generate(() -> plan.next(eligible, _ -> true))
        .limit(count)
        .takeWhile(Objects::nonNull)
        .toList();
  }

  /**
   * A misplaced copy; or else the one with most in common with the others, on the fullest disk. The
   * only copy in a second site stays, and in a third unless its disk is crowded. So does one that
   * {@link Separation} needs.
   */
  Member toTrim(long id, List<Member> present) {
    List<PeerRecord> holders = present.stream().map(member -> member.peer).toList();
    var spread = new Spread(holders);
    Comparator<Member> crowding =
        Comparator.comparingLong(
            member ->
                Spread.rank(
                    spread.onSite(member.peer) == 1
                            && (spread.sites() == 2
                                || (spread.sites() == 3 && balance.hasRoom(member)))
                        ? 0
                        : 1,
                    Separation.needs(
                            holders.stream().filter(peer -> !peer.equals(member.peer)).toList(),
                            member.peer)
                        ? 0
                        : 1,
                    balance.misplaced(id, member.peer) ? 1 : 0,
                    spread.onSite(member.peer),
                    spread.onFloor(member.peer),
                    spread.onMachine(member.peer),
                    spread.onSwitch(member.peer),
                    staysByDay(member.peer) ? 0 : 1));
    return Collections.max(present, crowding.thenComparingLong(member -> -member.freeBytes()));
  }
}
