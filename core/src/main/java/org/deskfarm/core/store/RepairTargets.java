package org.deskfarm.core.store;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Chooses where a repaired copy or a parity object goes, and which surplus copy is given up. */
final class RepairTargets {
  private final ObjectTable table;
  private final Locator locator;
  private final Placer placer;
  private final Balance balance;

  RepairTargets(ObjectTable table, Locator locator, Placer placer) {
    this.table = table;
    this.locator = locator;
    this.placer = placer;
    balance = placer.balance;
  }

  /**
   * A rescue, and any map output, stays on a floor that has a source. Other copies even out the
   * floors. Of peers that are equally good, one that is ready is taken.
   */
  @Nullable Member forCopy(
      long id, boolean rescue, Predicate<Member> eligible, Predicate<Member> ready) {
    boolean mapOutput = table.kind(id) == Kind.MAP_OUTPUT;
    var holders = new Spread(table.holders(id));
    var staying = new Spread(balance.staying(id, table.holders(id)));
    var sources = new Spread(locator.present(id).stream().map(member -> member.peer).toList());
    ToIntFunction<Peer> floorCost =
        rescue || mapOutput ? peer -> sources.onFloor(peer) > 0 ? 0 : 1 : staying::onFloor;
    return placer.choose(
        table.size(id),
        member -> holders.onPeer(member.peer) == 0 && eligible.test(member),
        member ->
            Spread.rank(
                holders.onMachine(member.peer),
                floorCost.applyAsInt(member.peer),
                holders.onSwitch(member.peer),
                !mapOutput && balance.avoided(member) ? 1 : 0,
                ready.test(member) ? 0 : 1),
        Member.Load.of(table.kind(id)));
  }

  /**
   * A group's parity goes to different peers, half on each floor so that either can rebuild alone,
   * and away from its chunks so that they don't fail together.
   */
  @Nullable Member forParity(
      Group group, List<Peer> building, Predicate<Member> eligible, Predicate<Member> ready) {
    var parity = new Spread(building);
    var all = new Spread(building);
    group.parity().forEach(id -> table.holders(id).forEach(parity::add));
    group.all().forEach(id -> table.holders(id).forEach(all::add));
    return placer.choose(
        group.length,
        eligible,
        member ->
            Spread.rank(
                parity.onPeer(member.peer),
                parity.onFloor(member.peer),
                all.onPeer(member.peer),
                all.onMachine(member.peer),
                all.onSwitch(member.peer),
                balance.avoided(member) ? 1 : 0,
                ready.test(member) ? 0 : 1),
        Member.Load.PARITY);
  }

  /** A misplaced copy; or else the one with most in common with the others, on the fullest disk. */
  Member toTrim(long id, List<Member> present) {
    var spread = new Spread(present.stream().map(member -> member.peer).toList());
    Comparator<Member> crowding =
        Comparator.comparingLong(
            member ->
                Spread.rank(
                    balance.misplaced(id, member.peer) ? 1 : 0,
                    spread.onMachine(member.peer),
                    spread.onFloor(member.peer),
                    spread.onSwitch(member.peer)));
    return Collections.max(present, crowding.thenComparingLong(member -> -member.freeBytes()));
  }
}
