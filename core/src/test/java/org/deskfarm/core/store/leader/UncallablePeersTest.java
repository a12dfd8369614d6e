package org.deskfarm.core.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Presence;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** PCs that send heartbeats, but that nobody can open a connection to. */
class UncallablePeersTest {
  private final FakeOffice office = new FakeOffice(12, 1);
  private final List<FakePeer> laptops = office.peers.subList(8, 12);

  @BeforeEach
  void threeHaveSeats() {
    Stream.of("0", "1", "6").forEach(seat -> office.seats.add(office.peer(seat).info.getContact()));
  }

  @Test
  void theirCopiesAndParityAreReplacedWithNobodyComplaining() {
    List<Long> chunks = office.putProtected("/claims", 16);

    laptops.forEach(laptop -> laptop.takesCalls = false);
    office.run(300_000);

    assertThat(uncallable()).containsExactly("8", "9", "10", "11");
    assertThat(chunks).allMatch(id -> callableCopies(id) >= 3);
    assertThat(office.truth.keySet().stream().filter(office.catalogue.objects::contains))
        .allMatch(id -> callableCopies(id) >= 1);
    assertThat(office.fsck().getUnprotected()).isZero();
  }

  @Test
  void fsckCountsNoneOfTheirCopiesUntilTheyCanBeCalledAgain() {
    List<List<FakePeer>> holders =
        List.of(
            laptops.subList(0, 3), List.of(office.peer("0"), office.peer("1"), laptops.getLast()));
    office.peers.forEach(peer -> peer.failsAcquires = true);
    List<Long> chunks = office.publish("/result", 2, holders::get);

    laptops.forEach(laptop -> laptop.takesCalls = false);
    office.run(30_000);

    assertThat(office.fsck().getUnderReplicated()).isEqualTo(2);
    assertThat(office.fsck().getUnreachable()).isOne();
    assertThat(office.fsck().getProblems(0)).contains("it waits for one of the peers");

    laptops.forEach(laptop -> laptop.takesCalls = true);
    office.run(30_000);

    assertThat(uncallable()).isEmpty();
    assertThat(office.fsck().getUnderReplicated()).isZero();
    assertThat(chunks).allMatch(id -> Arrays.equals(office.fetch(id, ""), office.truth.get(id)));
  }

  @Test
  void oneThatReturnsBehindAFirewallIsGivenNoOrderByThisLeaderOrTheNext() {
    FakePeer laptop = laptops.getFirst();
    laptop.leave();
    office.run(10_000);
    office.orders.clear();

    laptop.takesCalls = false;
    laptop.join();
    office.putProtected("/monday", 16);
    office.failOver();
    office.putProtected("/tuesday", 16);

    assertThat(uncallable()).containsExactly(laptop.name);
    assertThat(office.orders).noneMatch(order -> order.to().equals(laptop));
    assertThat(laptop.disk).isEmpty();
  }

  @Test
  void seatsThatCanCallNobodyCondemnNobody() {
    office.peer("0").makesCalls = false;
    office.peer("6").makesCalls = false;

    for (int second = 0; second < 100; second++) {
      office.run(1_000);
      assertThat(uncallable()).isEmpty();
    }
  }

  @Test
  void anOfficeThatWasAllFirewalledComesBackWhole() {
    office.putProtected("/claims", 16);
    office.peers.forEach(peer -> peer.takesCalls = false);
    office.run(60_000);
    office.failOver();
    office.run(10_000);

    office.peers.forEach(peer -> peer.takesCalls = true);
    office.run(30_000);

    assertThat(office.status().getPeersList())
        .allMatch(peer -> peer.getPresence() == Presence.PRESENT);
    assertThat(office.fsck().getProblemsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatHasTheLastCopySendsItOutThoughTheCatalogueMayHaveForgottenIt(boolean forgotten) {
    FakePeer laptop = laptops.getFirst();
    long id =
        office
            .publish("/result", 1, _ -> List.of(laptop, office.peer("2"), office.peer("3")))
            .getFirst();
    if (forgotten) {
      laptop.takesCalls = false;
      office.run(60_000);
    }
    laptop.leave();
    List<FakePeer> others =
        office.holders(id).stream().filter(holder -> !holder.equals(laptop)).toList();
    others.forEach(FakePeer::wipe);
    others.forEach(FakePeer::join);
    office.run(10_000);
    assertThat(office.holders(id)).containsExactly(laptop);

    laptop.takesCalls = false;
    laptop.join();
    office.run(120_000);

    assertThat(uncallable()).containsExactly(laptop.name);
    assertThat(office.fetch(id, "")).isEqualTo(office.truth.get(id));
    assertThat(callableCopies(id)).isGreaterThanOrEqualTo(3);
  }

  private long callableCopies(long id) {
    return office.holders(id).stream().filter(peer -> peer.takesCalls).count();
  }

  private List<String> uncallable() {
    return office.status().getPeersList().stream()
        .filter(peer -> peer.getPresence() == Presence.UNCALLABLE)
        .map(peer -> peer.getInfo().getContact().getName())
        .toList();
  }
}
