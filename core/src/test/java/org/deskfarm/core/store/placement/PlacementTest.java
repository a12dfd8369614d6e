package org.deskfarm.core.store.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void aFileGetsBothFloorsThreeSwitchesAndEvenCounts() {
    var office = new FakeOffice(12, 1);
    var counts = new HashMap<FakePeer, Integer>();
    for (List<FakePeer> targets : office.place(Place.newBuilder().setCount(360))) {
      assertThat(targets.stream().map(peer -> peer.floor() + peer.info.getSwitchName()).distinct())
          .hasSize(3);
      int crossings =
          (targets.get(0).floor().equals(targets.get(1).floor()) ? 0 : 1)
              + (targets.get(1).floor().equals(targets.get(2).floor()) ? 0 : 1);
      assertThat(crossings).isEqualTo(1);
      targets.forEach(peer -> counts.merge(peer, 1, Integer::sum));
    }
    assertThat(counts.values())
        .hasSize(12)
        .allSatisfy(count -> assertThat(count).isBetween(88, 92));
  }

  @Test
  void aWriterThatKeepsFailingOnAFloorIsSentToAnother() {
    var office = new FakeOffice(80, 1);
    String floor = office.peers.getFirst().floor();
    var place = Place.newBuilder().setCount(20);
    office.peers.stream()
        .filter(peer -> peer.floor().equals(floor))
        .limit(8)
        .forEach(peer -> place.addAvoid(peer.name));

    for (Place.Builder wish :
        List.of(place, place.clone().setPurpose(Purpose.MAP_OUTPUT).setFloor(floor))) {
      assertThat(office.place(wish))
          .allSatisfy(
              targets ->
                  assertThat(targets).hasSize(3).noneMatch(peer -> peer.floor().equals(floor)));
    }
  }

  @Test
  void aSwitchWithOnePcDoesNotTakeACopyOfEverything() {
    var office = new FakeOffice(24, 3);
    for (FakePeer peer : office.peers) {
      String name = Integer.parseInt(peer.name) % 12 == 0 ? "annexe" : "main";
      peer.info = peer.info.toBuilder().setSwitchName(name).build();
      peer.join();
    }
    office.run(100);
    var runs = Place.newBuilder().setPurpose(Purpose.MAP_OUTPUT).setSize(200_000_000).setCount(240);
    var counts = new HashMap<FakePeer, Integer>();

    office.place(runs).forEach(all -> all.forEach(peer -> counts.merge(peer, 1, Integer::sum)));

    assertThat(counts.values()).allSatisfy(count -> assertThat(count).isLessThan(45));
  }

  @Test
  void peersOnOneMachineDoNotShareAnObject() {
    var office = new FakeOffice(12, 2);
    for (FakePeer peer : office.peers) {
      peer.info = peer.info.toBuilder().setMachine("box" + Integer.parseInt(peer.name) / 4).build();
      peer.join();
    }
    office.run(100);
    assertThat(office.place(Place.newBuilder().setCount(50)))
        .allSatisfy(
            targets ->
                assertThat(targets.stream().map(peer -> peer.info.getMachine()).distinct())
                    .hasSize(3));
  }

  @Test
  void aLargeRunGoesFirstToItsWritersSwitchAndAlwaysToAnother() {
    var office = new FakeOffice(200, 4);
    var request = Place.newBuilder().setPurpose(Purpose.MAP_OUTPUT).setSize(300_000_000);
    int near = 0;
    for (int writer = 0; writer < 200; writer++) {
      request.setCount(1).clearHolders().addHolders("" + writer);
      List<FakePeer> chain = office.place(request).getFirst();
      String own = "switch" + writer % office.switches;
      assertThat(chain.getLast().info.getSwitchName()).isNotEqualTo(own);
      near += chain.getFirst().info.getSwitchName().equals(own) ? 1 : 0;
    }
    assertThat(near).isEqualTo(200);
  }

  @Test
  void mapOutputStaysOnItsFloorWhileItCan() {
    var office = new FakeOffice(8, 3);
    var request = Place.newBuilder().setPurpose(Purpose.MAP_OUTPUT).setCount(20).addHolders("1");
    assertThat(office.place(request))
        .allSatisfy(
            targets ->
                assertThat(targets)
                    .extracting(peer -> peer.name)
                    .hasSize(2)
                    .isSubsetOf("0", "2", "3"));
    assertThat(office.place(request.addAvoid("0").addAvoid("2")))
        .allSatisfy(
            targets ->
                assertThat(targets).extracting(FakePeer::floor).containsExactly("low", "high"));
  }

  @Test
  void mapOutputGoesToTheFloorThatIsAskedFor() {
    var office = new FakeOffice(8, 3);
    var request = Place.newBuilder().setPurpose(Purpose.MAP_OUTPUT).setCount(20).addHolders("1");
    assertThat(office.place(request.setFloor("high")))
        .allSatisfy(
            targets ->
                assertThat(targets).extracting(FakePeer::floor).containsExactly("high", "high"));
  }

  @Test
  void aFullerDiskGetsLessAndAFullOneNothing() {
    var office = new FakeOffice(12, 4);
    office.peer("0").freeBytes /= 4;
    office.peer("1").freeBytes = 999;
    office.run(1_000);
    var all =
        office.place(Place.newBuilder().setCount(400).setSize(1000)).stream()
            .flatMap(List::stream)
            .toList();
    assertThat(all).doesNotContain(office.peer("1"));
    assertThat(Collections.frequency(all, office.peer("0")))
        .isBetween(20, Collections.frequency(all, office.peer("2")) / 3);
  }

  @Test
  void aRefusalSaysWhy() {
    var office = new FakeOffice(4, 5);
    office.peer("0").leave();
    office.peer("1").freeBytes = 0;
    office.run(1_000);
    assertThatThrownBy(() -> office.place(Place.newBuilder().setCount(1).setSize(50)))
        .hasMessage(
            "three copies need three peers, but 3 of 4 are present; 1 of those have no room for 50"
                + " more bytes");
  }

  @Test
  void aNewLeaderWaitsForThePeersRatherThanRefuse() {
    var office = new FakeOffice(6, 6);
    office.peers.forEach(peer -> peer.delayMillis = 100 + 100L * Integer.parseInt(peer.name));
    office.failOver();
    assertThat(
            office.place(Place.newBuilder().setCount(10)).stream().flatMap(List::stream).distinct())
        .hasSize(6);
  }

  @Test
  void aLargeOfficeIsSampledAndStillEven() {
    var office = new FakeOffice(200, 7);
    var counts =
        office.place(Place.newBuilder().setCount(2000)).stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(peer -> peer.name, Collectors.counting()));
    assertThat(counts.values())
        .hasSize(200)
        .allSatisfy(count -> assertThat(count).isBetween(27L, 33L));
  }

  @Test
  void aPeerMayOnlyPlaceAndLocate() {
    var office = new FakeOffice(3, 8);
    var peer = new Identity(Identity.Role.PEER, "0");
    long id = office.put("/a", 1).getFirst();
    var locate =
        StoreRequest.newBuilder().setLocate(Locate.newBuilder().addObjects(id).addAvoid("1"));
    assertThat(office.ask(peer, locate).getLocations().getLocations(0).getPresentCount())
        .isEqualTo(2);
    assertThatThrownBy(
            () ->
                office.ask(
                    peer, StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath("/a"))))
        .hasMessageContaining("credentials");
  }

  @Test
  void seatsGoFirstToPeersThatTendToStay() {
    var office = new FakeOffice(4, 9);
    office.peer("0").leave();
    office.run(40_000);
    office.peer("0").join();
    office.peer("1").join();
    office.run(100);
    assertThat(office.store().candidates())
        .extracting(info -> info.getContact().getName())
        .containsExactly("2", "3", "1", "0");
    assertThat(office.store().eligible()).isEqualTo(4);
  }
}
