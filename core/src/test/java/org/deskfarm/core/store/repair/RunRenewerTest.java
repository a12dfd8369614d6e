package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.FloorRoles;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All twelve PCs of a floor are a job's depots, and the log takes longer than any test lasts. */
class RunRenewerTest {
  private final FakeOffice office = new FakeOffice(24, 1);
  private final List<FakePeer> holders = List.copyOf(office.peers.subList(0, 3));
  private final List<Long> runs = new ArrayList<>();

  @BeforeEach
  void bookDepots() {
    office.leader().shuffling(true);
    office
        .leader()
        .bookDepots(1)
        .supply(requireNonNull(office.term.sessionManager.session("0")), "low", 1e10, 1);
  }

  @Test
  void everyCopyIsOrderedBeforeAnyIsLoggedAndAllShareTheWork() {
    writeRuns(180);

    holders.getFirst().leave();
    office.run(200);

    assertThat(orders())
        .extracting(order -> order.getObject().getId())
        .containsExactlyInAnyOrderElementsOf(runs);
    assertThat(count(given -> given.to().name).values())
        .hasSize(9)
        .allSatisfy(copies -> assertThat(copies).isBetween(15L, 25L));
    assertThat(count(given -> given.order().getAcquire().getSources(0).getName()))
        .isEqualTo(Map.of("1", 90L, "2", 90L));
  }

  @Test
  void aQueuedCopyThatBecomesTheLastIsHurriedAtItsDepot() {
    writeRuns(1);
    holders.get(0).leave();
    office.run(150);

    holders.get(1).leave();
    office.run(120);

    assertThat(count(FakeOffice.Given::to)).hasSize(1);
    assertThat(orders()).extracting(Acquire::getCopiesLeft).containsExactly(2, 1);
    assertThat(orders().getLast().getSourcesList())
        .extracting(Contact::getName)
        .containsExactly("2");
    assertThat(orders().getLast().getBytesPerSecond())
        .isGreaterThan(orders().getFirst().getBytesPerSecond());
  }

  @Test
  void aBacklogStaysAtTheLeaderButHoldsUpNoLastCopy() {
    writeRuns(1_000);
    office.commitMillis = 3;
    long last = office.store(Purpose.MAP_OUTPUT, office.peers.subList(3, 6));
    office.leader().keepLive(last, 3);
    office.commitMillis = 10_000;
    holders.getFirst().leave();
    office.run(300);
    assertThat(orders()).hasSizeBetween(100, 400);

    office.peers.subList(3, 5).forEach(FakePeer::leave);
    office.run(150);

    assertThat(orders())
        .anyMatch(order -> order.getObject().getId() == last && order.getCopiesLeft() == 1);
  }

  @Test
  void whatADepotHadYetToCopyGoesToOthersWhenItLeaves() {
    writeRuns(90);
    holders.getFirst().leave();
    office.run(200);

    office.acquires().getFirst().to().leave();
    office.run(30_000);

    for (long run : runs) {
      assertThat(office.peers).filteredOn(peer -> peer.up && peer.disk.containsKey(run)).hasSize(3);
    }
  }

  @Test
  void aNewLeaderRescuesALastCopyBeforeItHasLoggedWhatTheDepotsHave() {
    long other = office.store(Purpose.MAP_OUTPUT, office.peers.subList(12, 15));
    writeRuns(1);
    office.peers.forEach(peer -> peer.disk.put(other, office.truth.get(other)));
    office.peers.subList(0, 2).forEach(FakePeer::leave);

    office.failOver();
    office.run(100);
    var roles = FloorRoles.newBuilder().setFloor("low").setPlaces(1);
    roles.addDepotsBuilder().setPeer("4");
    office.leader().bookDepots(1).inherit(List.of(roles.build()));
    office.leader().keepLive(runs.getFirst(), 3);
    office.run(4_000);

    assertThat(orders()).anyMatch(order -> order.getObject().getId() == runs.getFirst());
  }

  @Test
  @KnownBug(
      slug = "repair_of_runs_ignores_its_share",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "When many PCs leave during a job, the last copies of its runs are copied as fast as the"
              + " links allow, and not within repair's share of them.",
      failsWith = "the pace of a last copy")
  void aLastCopyKeepsToHalfOfALink() {
    writeRuns(1);
    holders.subList(0, 2).forEach(FakePeer::leave);
    office.run(300);

    long halfOfAGigabit = 1_000_000_000 / 8 / 2;
    assertThat(orders().getLast().getBytesPerSecond())
        .as("the pace of a last copy")
        .isBetween(1L, halfOfAGigabit);
  }

  private void writeRuns(int count) {
    for (int i = 0; i < count; i++) {
      runs.add(office.store(Purpose.MAP_OUTPUT, holders));
      office.leader().keepLive(runs.getLast(), 3);
    }
    office.commitMillis = 10_000;
  }

  private List<Acquire> orders() {
    return office.acquires().stream().map(given -> given.order().getAcquire()).toList();
  }

  private <T> Map<T, Long> count(Function<FakeOffice.Given, T> key) {
    return office.acquires().stream().collect(groupingBy(key, counting()));
  }
}
