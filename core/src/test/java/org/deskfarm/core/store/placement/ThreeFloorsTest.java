package org.deskfarm.core.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.wire.Acquire;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six peers on each of three floors, whose links are an eighth as fast as a port. */
class ThreeFloorsTest {
  private final FakeOffice office = new FakeOffice(0, 7);

  @BeforeEach
  void threeFloors() {
    office.floors = List.of("low", "high", "top");
    office.add(18);
    office.run(4_000);
  }

  @Test
  void anOutputsSecondFloorIsOneWhoseLinkIsFree() {
    List<Long> ids = office.publish("/risk", 8);
    office.run(300);

    assertThat(office.acquires())
        .filteredOn(given -> ids.contains(given.order().getAcquire().getObject().getId()))
        .extracting(given -> given.to().info.getContact().getFloor())
        .contains("low", "high", "top");
  }

  @Test
  void whatOneFloorTookAloneCrossesOnce() {
    List<FakePeer> others = office.peers.subList(6, 18);
    others.forEach(FakePeer::leave);
    office.run(10);
    List<Long> ids = office.putProtected("/claims", 96);
    others.forEach(FakePeer::join);
    // Both shares of the link need 56 s.
    office.run(70_000);

    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(crossings(ids)).hasSameSizeAs(ids);
  }

  @Test
  void aChunkThatIsOnTwoFloorsGetsItsFourthCopyOnOneOfThem() {
    List<Long> ids =
        office.publish("/risk", 8, _ -> IntStream.of(0, 1, 6).mapToObj(office.peers::get).toList());
    office.run(60_000);

    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(crossings(ids)).isEmpty();
  }

  @Test
  void aFloorThatLacksAGroupGetsOneSumForEachParityObjectAndNotEveryChunk() {
    office.publish(
        "/risk",
        8,
        chunk -> IntStream.of(0, 1, 2, 8).mapToObj(i -> office.peers.get(i + chunk % 4)).toList());
    office.run(60_000);

    List<Acquire> onTop =
        office.acquires().stream()
            .filter(given -> given.to().info.getContact().getFloor().equals("top"))
            .map(given -> given.order().getAcquire())
            .toList();
    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(onTop).isNotEmpty();
    for (Acquire order : onTop) {
      assertThat(order.getDeliveriesList()).isEmpty();
      assertThat(
              order.getRecipe().getTermsList().stream()
                  .map(term -> term.getHolders(0).getFloor())
                  .filter(floor -> !floor.equals("top"))
                  .distinct())
          .hasSize(1);
    }
  }

  private List<FakeOffice.Given> crossings(List<Long> ids) {
    return office.acquires().stream()
        .filter(
            given -> {
              Acquire order = given.order().getAcquire();
              return ids.contains(order.getObject().getId())
                  && !order.getSources(0).getFloor().equals(given.to().floor());
            })
        .toList();
  }
}
