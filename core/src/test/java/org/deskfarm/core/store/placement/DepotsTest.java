package org.deskfarm.core.store.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.leader.FakeShuffle;
import org.deskfarm.format.wire.FloorRoles;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where runs go, by the leader's lists and the writers' own choices. */
class DepotsTest {
  private static final long RUN = 3_000_000;

  private final FakeOffice office = new FakeOffice(200, 4);

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 12, 31, 33, 64, 200})
  void everyRunIsOnThreeMachinesAndSwitchesAndTheLoadIsEven(int peers) {
    FakeOffice sized = oneFloor(peers, 1);
    var shuffle = new FakeShuffle(sized, 1, 100e9);

    List<List<FakePeer>> runs = shuffle.writeInTurns(peers, 60, RUN);

    assertThat(runs)
        .allSatisfy(
            holders ->
                assertThat(holders)
                    .extracting(peer -> peer.info.getSwitchName())
                    .hasSize(3)
                    .doesNotHaveDuplicates());
    assertThat(copies(runs).values()).hasSize(peers).allMatch(count -> count < 2 * 3 * 60);
  }

  @Test
  void copiesSpreadAsWidelyAsTheBytesNeed() {
    List<Integer> depots = new ArrayList<>();
    for (double bytes : List.of(1e6, 1e9, 1e12)) {
      var shuffle = new FakeShuffle(office, depots.size(), bytes);
      depots.add(depots(shuffle.writeInTurns(100, 70, RUN)).size());
      shuffle.booking.close();
    }

    assertThat(depots.get(0)).isLessThanOrEqualTo(12);
    assertThat(depots.get(1)).isBetween(40, 80);
    assertThat(depots.get(2)).isEqualTo(100);
  }

  @Test
  void aReaderNeedsOnlyOneDepotOfEachPair() {
    var shuffle = new FakeShuffle(oneFloor(200, 1), 1, 1e8);

    List<List<FakePeer>> runs = shuffle.writeInTurns(200, 20, RUN);

    assertThat(runs.stream().map(holders -> Set.copyOf(holders.subList(1, 3))).distinct())
        .hasSize(depots(runs).size() / 2);
  }

  @Test
  void whilePeersGoFastEachDepotSharesItsRunsWithManyOthers() {
    FakeOffice stormy = oneFloor(220, 1);
    stormy.peers.subList(200, 220).forEach(FakePeer::leave);
    stormy.run(500);

    List<List<FakePeer>> runs = new FakeShuffle(stormy, 1, 1e8).writeInTurns(200, 20, RUN);

    Map<FakePeer, Long> all = copies(runs.stream().map(each -> each.subList(1, 3)).toList());
    runs.stream()
        .collect(groupingBy(holders -> Set.copyOf(holders.subList(1, 3)), counting()))
        .forEach((pair, shared) -> assertThat(pair).allMatch(one -> 3 * shared < all.get(one)));
  }

  @Test
  void eachMachineHasOneDepotWhichRunsNoTasks() {
    FakeOffice shared = oneFloor(320, 4);
    IntStream.range(0, 320).forEach(peer -> shared.peers.get(peer).runsTasks = peer % 4 != 3);
    shared.run(4_000);

    List<List<FakePeer>> runs = new FakeShuffle(shared, 1, 100e9).writeInTurns(320, 20, RUN);

    assertThat(depots(runs))
        .hasSize(80)
        .noneMatch(depot -> depot.runsTasks)
        .extracting(depot -> depot.info.getMachine())
        .doesNotHaveDuplicates();
    assertThat(runs)
        .allMatch(all -> all.stream().map(peer -> peer.info.getMachine()).distinct().count() == 3);
  }

  @Test
  void writersLeaveADepotThatFallsBehind() {
    var shuffle = new FakeShuffle(office, 1, 1e8);
    FakePeer slow = shuffle.write(0, RUN).get(1);
    shuffle.millisAt = depot -> depot.equals(slow) ? 600 : 60;

    List<List<FakePeer>> runs = shuffle.writeInTurns(40, 20, RUN);

    assertThat(copies(runs).get(slow)).isLessThan(2L * runs.size() / depots(runs).size() / 2);
  }

  @Test
  void writersKeepToTheDepotsWhenAllOfThemAreSlow() {
    var shuffle = new FakeShuffle(oneFloor(200, 1), 1, 1e8);
    Set<FakePeer> usual = depots(shuffle.writeInTurns(200, 20, RUN));
    shuffle.millisAt = _ -> 20_000;

    assertThat(depots(shuffle.writeInTurns(200, 10, RUN))).isSubsetOf(usual);
  }

  @Test
  void aWriterKeepsOneSetOfHoldersWhileTheyKeepUp() {
    var shuffle = new FakeShuffle(office, 1, 1e9);

    assertThat(Set.copyOf(shuffle.writeInTurns(1, 16, RUN))).hasSize(1);
    shuffle.floor = "high";
    assertThat(Set.copyOf(shuffle.writeInTurns(1, 16, RUN)))
        .singleElement()
        .matches(all -> all.stream().allMatch(peer -> peer.floor().equals("high")));
  }

  @Test
  void aWriterGoesRoundHoldersThatFailBeforeTheLeaderKnows() {
    var shuffle = new FakeShuffle(office, 1, 1e9);
    for (int failures = 0; failures < 2; failures++) {
      shuffle.failing.add(shuffle.write(0, RUN).get(1 + failures));

      assertThat(shuffle.write(0, RUN)).hasSize(3).doesNotContainAnyElementsOf(shuffle.failing);
    }
  }

  @Test
  void depotsThatReplaceLostOnesGetOnlyTheirShare() {
    var shuffle = new FakeShuffle(office, 1, 1e8);
    Set<FakePeer> before = depots(shuffle.writeInTurns(40, 64, RUN));
    List<FakePeer> leavers =
        office.peers.stream().skip(40).filter(before::contains).limit(6).toList();
    leavers.forEach(FakePeer::leave);
    office.run(1_000);

    List<List<FakePeer>> after = shuffle.writeInTurns(40, 64, RUN);

    assertThat(depots(after)).hasSameSizeAs(before).doesNotContainAnyElementsOf(leavers);
    assertThat(depots(after).stream().filter(depot -> !before.contains(depot)))
        .map(depot -> after.stream().filter(holders -> holders.indexOf(depot) > 0).count())
        .isNotEmpty()
        .allMatch(runs -> runs <= 2 * (2L * after.size() / before.size()));
  }

  @Test
  void aFullDiskGetsNothing() {
    FakeOffice small = oneFloor(6, 1);
    small.peers.get(4).freeBytes = RUN;
    small.peers.get(5).freeBytes = 0;
    small.run(4_000);

    assertThat(depots(new FakeShuffle(small, 1, 1e9).writeInTurns(4, 20, RUN)))
        .doesNotContainAnyElementsOf(small.peers.subList(4, 6));
  }

  @Test
  void aNewLeaderChoosesTheSameDepots() {
    Set<FakePeer> before = depots(new FakeShuffle(office, 1, 1e9).writeInTurns(100, 5, RUN));
    office.failOver();
    office.run(4_000);

    assertThat(depots(new FakeShuffle(office, 1, 1e9).writeInTurns(100, 5, RUN))).isEqualTo(before);
  }

  @Test
  void eachWriterKeepsItsDepotsUnderALeaderThatTheyHaveYetToFind() {
    FakeOffice shared = oneFloor(320, 4);
    var first = new FakeShuffle(shared, 1, 100e9);
    List<List<FakePeer>> before = first.writeInTurns(320, 1, RUN);
    List<FloorRoles> logged = first.booking.takeChanges();
    List<Integer> early = IntStream.range(0, 40).map(each -> 319 - 8 * each).boxed().toList();
    shared.peers.forEach(peer -> peer.up = early.contains(shared.peers.indexOf(peer)));
    shared.failOver();
    shared.run(100);

    var next = new FakeShuffle(shared, 1, 100e9);
    next.booking.inherit(logged);

    assertThat(early)
        .allSatisfy(writer -> assertThat(next.write(writer, RUN)).isEqualTo(before.get(writer)));
    assertThat(next.booking.takeChanges()).isEmpty();
  }

  @Test
  void aWriterThatGetsNoMoreOrdersIsToldOfADepotThatIsBeingDrained() {
    var shuffle = new FakeShuffle(office, 1, 1e9);
    FakePeer drained = shuffle.write(0, RUN).get(1);
    drained.info = drained.info.toBuilder().setDraining(true).build();
    drained.join();
    office.run(1_000);

    assertThat(shuffle.writeUnderLease(0, RUN)).hasSize(3).doesNotContain(drained);
  }

  @Test
  void aSmallJobKeepsAwayFromALargeOnesDepots() {
    Set<FakePeer> busy = depots(new FakeShuffle(office, 1, 1e9).writeInTurns(100, 5, RUN));

    assertThat(depots(new FakeShuffle(office, 2, 1e7).writeInTurns(20, 2, RUN)))
        .doesNotContainAnyElementsOf(busy);
  }

  @Test
  void aLargeRunGoesFirstToItsWritersSwitchAndAlwaysToAnother() {
    List<List<FakePeer>> runs =
        new FakeShuffle(oneFloor(200, 1), 1, 1e12).writeInTurns(200, 1, 300_000_000);

    assertThat(runs)
        .map(holders -> holders.stream().map(peer -> peer.info.getSwitchName()).toList())
        .allMatch(on -> on.get(0).equals(on.get(1)) && !on.get(0).equals(on.get(2)));
    assertThat(depots(runs)).hasSizeGreaterThan(150);
  }

  @Test
  void aSwitchWithOnePcGetsACopyOfEverythingOnlyWhileItKeepsUp() {
    FakeOffice uneven = oneFloor(12, 1);
    for (FakePeer peer : uneven.peers) {
      peer.info =
          peer.info.toBuilder().setSwitchName(peer.name.equals("11") ? "annexe" : "main").build();
      peer.join();
    }
    uneven.run(100);
    FakePeer lone = uneven.peer("11");
    var shuffle = new FakeShuffle(uneven, 1, 1e9);
    assertThat(shuffle.writeInTurns(11, 5, RUN)).allMatch(holders -> holders.contains(lone));

    shuffle.millisAt = depot -> depot.equals(lone) ? 60_000 : 30;
    assertThat(copies(shuffle.writeInTurns(11, 10, RUN)).get(lone)).isLessThan(55);
  }

  @Test
  void aRunIsNeverOnOneSwitchWhileAFewPcsOnAnotherCanTakeIt() {
    assertEachRunLeavesTheMainSwitch(3e9);
  }

  @Test
  @KnownBug(
      slug = "large_shuffle_shares_a_switch",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "If over three quarters of a floor's PCs share a switch, and a job's runs come to over"
              + " 1 GB for each of the others, all three copies of a run may be on that switch."
              + " Its failure then has those maps run again.",
      failsWith = "Expecting all elements")
  void norIsOneOfALargeShuffle() {
    assertEachRunLeavesTheMainSwitch(5e9);
  }

  private static void assertEachRunLeavesTheMainSwitch(double shuffleBytes) {
    FakeOffice uneven = oneFloor(50, 1);
    List<FakePeer> annexe = uneven.peers.subList(46, 50);
    for (FakePeer peer : uneven.peers) {
      peer.info =
          peer.info.toBuilder().setSwitchName(annexe.contains(peer) ? "annexe" : "main").build();
      peer.join();
    }
    uneven.run(100);

    assertThat(new FakeShuffle(uneven, 1, shuffleBytes).writeInTurns(46, 5, RUN))
        .allMatch(holders -> holders.stream().anyMatch(annexe::contains));
  }

  private static FakeOffice oneFloor(int peers, int peersPerMachine) {
    var one = new FakeOffice(0, 4);
    one.floors = List.of("low");
    one.switches = Math.min(peers, 20);
    one.peersPerMachine = peersPerMachine;
    one.add(peers);
    one.run(4_000);
    return one;
  }

  private static Set<FakePeer> depots(List<List<FakePeer>> runs) {
    return copies(runs.stream().map(holders -> holders.subList(1, 3)).toList()).keySet();
  }

  private static Map<FakePeer, Long> copies(List<List<FakePeer>> runs) {
    return runs.stream().flatMap(List::stream).collect(groupingBy(peer -> peer, counting()));
  }
}
