package org.deskfarm.core.jobs.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;

class BandSharesTest {
  private static final long ROOMY = 1L << 50;

  @Test
  void withAFastTrunkSharesFollowTheSlots() {
    assertThat(shares(1e12, false, floor(60, 1), floor(20, 1))).containsExactly(0.75, 0.25);
  }

  @Test
  void aSlowTrunkSendsAnImpureJobToTheFloorWithMoreOfItsInput() {
    assertThat(shares(1e6, false, floor(44, 0.9), floor(44, 1))).containsExactly(0, 1);
  }

  @Test
  void aPureJobFillsBothDirectionsOfASlowTrunkAlike() {
    double[] shares = shares(1e6, true, floor(44, 0.9), floor(44, 0.7));

    assertThat(shares[0]).isCloseTo(0.75, within(0.02));
  }

  @Test
  void whereDisksAreSlowerThanTheTrunkEachFloorWritesItsShare() {
    assertThat(shares(37e6, true, floor(42, 0.89), floor(48, 0.95))[0])
        .isCloseTo(0.46, within(0.03));
  }

  @Test
  void aFloorGetsNoMoreThanItsDisksCanTake() {
    var cramped = new BandShares.Floor("cramped", 22, 44, 40_000_000_000L, 1);

    assertThat(shares(1e12, true, cramped, floor(44, 1))[0]).isBetween(0.15, 0.2);
  }

  @Test
  void oneBandWillDoOnlyWhereTheTrunkOutrunsTheDisks() {
    List<BandShares.Floor> floors = List.of(floor(64, 1), floor(64, 1));
    DoublePredicate willDo =
        trunk -> new BandShares(floors, 400e9, 50e9, 0, trunk, false).oneBandWillDo();

    assertThat(willDo.test(Double.POSITIVE_INFINITY)).isFalse();
    assertThat(willDo.test(37e6)).isFalse();
    assertThat(willDo.test(370e6)).isTrue();
  }

  @Test
  void andForAPureJobOnlyWhereItOutrunsTheCores() {
    List<BandShares.Floor> floors = List.of(floor(64, 1), floor(64, 1));

    assertThat(new BandShares(floors, 400e9, 50e9, 0, 370e6, true).oneBandWillDo()).isFalse();
    assertThat(new BandShares(floors, 400e9, 50e9, 0, 1e9, true).oneBandWillDo()).isTrue();
  }

  private static double[] shares(double trunk, boolean pure, BandShares.Floor... floors) {
    return new BandShares(List.of(floors), 400e9, 50e9, 0, trunk, pure).best();
  }

  private static BandShares.Floor floor(int slots, double reach) {
    return new BandShares.Floor("floor", slots / 2, slots, ROOMY, reach);
  }
}
