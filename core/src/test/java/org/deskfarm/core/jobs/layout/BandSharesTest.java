package org.deskfarm.core.jobs.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.function.DoublePredicate;
import java.util.stream.Stream;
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
    var cramped = new BandShares.Zone("cramped", 22, 44, 40_000_000_000L, 1, 0, 1e12);

    assertThat(shares(1e12, true, cramped, floor(44, 1))[0]).isBetween(0.15, 0.2);
  }

  @Test
  void zonesThatAllSeemShortOfRoomShareTheKeysByWhatTheyHave() {
    var roomier = new BandShares.Zone("roomier", 22, 44, 60_000_000_000L, 1, 0, 1e12);
    var cramped = new BandShares.Zone("cramped", 22, 44, 20_000_000_000L, 1, 0, 1e12);

    assertThat(shares(1e12, true, roomier, cramped)[0]).isCloseTo(0.75, within(0.02));
  }

  @Test
  void oneBandWillDoOnlyWhereTheTrunkOutrunsTheDisks() {
    DoublePredicate willDo =
        trunk -> model(trunk, false, floor(64, 1), floor(64, 1)).oneBandWillDo();

    assertThat(willDo.test(Double.POSITIVE_INFINITY)).isFalse();
    assertThat(willDo.test(37e6)).isFalse();
    assertThat(willDo.test(370e6)).isTrue();
  }

  @Test
  void andForAPureJobOnlyWhereItOutrunsTheCores() {
    assertThat(model(370e6, true, floor(64, 1), floor(64, 1)).oneBandWillDo()).isFalse();
    assertThat(model(1e9, true, floor(64, 1), floor(64, 1)).oneBandWillDo()).isTrue();
  }

  @Test
  void aSlowLinkShrinksOnlyItsOwnZonesShare() {
    var remote = new BandShares.Zone("remote", 22, 44, ROOMY, 0.5, 0, 1e6);

    double[] shares = shares(1e9, true, floor(44, 0.5), remote, floor(44, 0.5));

    assertThat(shares).containsExactly(new double[] {0.5, 0, 0.5}, within(0.03));
  }

  @Test
  void aZoneKeepsTheKeysOfWhatItAloneHoldsSinceAllElseWouldLeaveByItsLink() {
    var rich = new BandShares.Zone("rich", 22, 44, ROOMY, 0.6, 0.6, 1e6);

    assertThat(shares(1e6, true, rich, floor(44, 0.4), floor(44, 0.4))[0])
        .isCloseTo(0.6, within(0.02));
  }

  @Test
  void behindSlowLinksAZoneThatCanRebuildTakesMoreThanItsLinkWouldBring() {
    var zones = model(1e6, true, floor(44, 0.8), floor(44, 0.4)).zones();

    assertThat(new BandShares(zones, 400e9, 50e9, 0, true, 0).best()[0])
        .isCloseTo(0.75, within(0.02));
    assertThat(new BandShares(zones, 400e9, 50e9, 0, true, 32).best()[0]).isGreaterThan(0.95);
  }

  private static double[] shares(double trunk, boolean pure, BandShares.Zone... zones) {
    return model(trunk, pure, zones).best();
  }

  /** No zone's link is faster than the trunk. */
  private static BandShares model(double trunk, boolean pure, BandShares.Zone... zones) {
    List<BandShares.Zone> linked =
        Stream.of(zones)
            .map(
                zone ->
                    new BandShares.Zone(
                        zone.name(),
                        zone.machines(),
                        zone.slots(),
                        zone.freeBytes(),
                        zone.reach(),
                        zone.sole(),
                        Math.min(trunk, zone.link())))
            .toList();
    return new BandShares(linked, 400e9, 50e9, 0, pure, 0);
  }

  private static BandShares.Zone floor(int slots, double reach) {
    return new BandShares.Zone(
        "floor", slots / 2, slots, ROOMY, reach, 0, Double.POSITIVE_INFINITY);
  }
}
