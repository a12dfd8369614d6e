package org.deskfarm.core.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Purpose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the store does for the readers of a large office's shuffle. */
class CrowdTest {
  private final FakeOffice office = new FakeOffice(0, 1);

  @BeforeEach
  void aCrowdShuffles() {
    office.publishedSize = 400;
    office.switches = 50;
    office.add(400);
    office.run(4_000);
    office.leader().shuffling(true);
  }

  @Test
  void aSleeperIsNamedOnlyIfNoOtherHolderIsAwake() {
    List<FakePeer> holders = office.peers.subList(0, 3);
    List<Long> output = List.of(office.store(Purpose.MAP_OUTPUT, holders));

    holders.get(0).asleep = true;
    office.run(3_500);
    assertThat(named(office.leader().locate(output, ""))).containsExactlyInAnyOrder("1", "2");

    holders.get(0).asleep = false;
    office.run(1_000);
    holders.forEach(holder -> holder.asleep = true);
    office.run(3_500);
    assertThat(named(office.leader().locate(output, ""))).containsExactlyInAnyOrder("0", "1", "2");
  }

  @Test
  void anOutputIsFoundThoughItsHoldersAreNotKnownAsDepots() {
    long output = office.store(Purpose.MAP_OUTPUT, office.peers.subList(0, 3));

    assertThat(office.leader().sources(output, false).holders()).hasSize(3);
  }

  @Test
  void theLeadersCrowdedMachineIsTheLastChoiceButIsNeverHidden() {
    var fleet = new FakeOffice(0, 1);
    fleet.floors = List.of("only");
    fleet.peersPerMachine = 2;
    fleet.leaderName = "0";
    fleet.add(128);
    fleet.run(4_000);
    fleet.failOver();
    fleet.run(4_000);
    List<FakePeer> holders = List.of(fleet.peer("1"), fleet.peer("2"), fleet.peer("4"));
    List<Long> output = List.of(fleet.store(Purpose.MAP_OUTPUT, holders));
    assertThat(named(fleet.leader().locate(output, ""))).hasSize(3).endsWith("1");

    holders.subList(1, 3).forEach(FakePeer::leave);
    fleet.run(10);

    assertThat(fleet.leader().sources(output.getFirst(), false).holders()).hasSize(1);
  }

  @Test
  void lastCopiesOfMapOutputGoToDepots() {
    Set<FakePeer> depots = new HashSet<>();
    new FakeShuffle(office, 1, 2e8)
        .writeInTurns(100, 5, 3_000_000)
        .forEach(holders -> depots.addAll(holders.subList(1, 3)));
    List<FakePeer> holders =
        office.peers.stream().filter(peer -> !depots.contains(peer)).limit(3).toList();
    IntStream.range(0, 100).forEach(_ -> office.store(Purpose.MAP_OUTPUT, holders));

    holders.subList(0, 2).forEach(FakePeer::leave);
    office.run(30_000);

    assertThat(office.acquires()).hasSize(100).allMatch(order -> depots.contains(order.to()));
  }

  private static List<String> named(Locations locations) {
    return locations.getLocations(0).getPresentList().stream()
        .map(locations::getPeers)
        .map(Contact::getName)
        .toList();
  }
}
