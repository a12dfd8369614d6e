package org.deskfarm.format.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.LinkRate;
import org.deskfarm.format.wire.PeerInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
  private static final PeerInfo PC = peer("north", "3", "c", "pc1");

  @ParameterizedTest
  @CsvSource({"north, 3", "'', 3", "'', 2/east", "north, 2/east", "n, /", "'', /3"})
  void aPathGivesBackItsSiteAndItsFloor(String site, String floor) {
    String path = Floors.path(site, floor);
    assertThat(List.of(Floors.site(path), Floors.name(path))).containsExactly(site, floor);
  }

  @ParameterizedTest
  @CsvSource({
    "north, 3, c, pc1, []",
    "north, 3, c, pc2, [machine]",
    "north, 3, d, pc2, '[switch, machine]'",
    "north, 4, c, pc2, '[floor, switch, machine]'",
    "northwest, 3, c, pc2, '[site, floor, switch, machine]'",
    "'', 3, c, pc2, '[site, floor, switch, machine]'"
  })
  void bytesCrossTheLinksBelowWhatTwoPcsShare(
      String site, String floor, String switchName, String machine, String crossed) {
    assertThat(Tier.between(PC, peer(site, floor, switchName, machine))).hasToString(crossed);
  }

  @Test
  void aRateIsThatOfItsOwnRowOrOfItsTierOrOfThePc() {
    var topology =
        new Topology(
            List.of(
                row("site", "*", 40_000_000),
                row("site", "south", 2_000_000),
                row("floor", "north/4", 3_000_000),
                row("switch", "north/3/c", 5_000_000)));
    PeerInfo south = peer("south", "4", "c", "pc2");

    assertThat(topology.bitsPerSecond(Tier.SITE, PC)).isEqualTo(40_000_000);
    assertThat(topology.bitsPerSecond(Tier.SITE, south)).isEqualTo(2_000_000);
    assertThat(topology.bitsPerSecond(Tier.FLOOR, peer("north", "4", "c", "pc3")))
        .isEqualTo(3_000_000);
    assertThat(topology.bitsPerSecond(Tier.FLOOR, south)).isEqualTo(20_000_000);
    assertThat(topology.bitsPerSecond(Tier.SWITCH, PC)).isEqualTo(5_000_000);
    assertThat(Topology.UNSTATED.statedBitsPerSecond(Tier.SITE, PC)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "rack, a, 1000000, not of a 'rack'",
    "site, '', 1000000, needs the name",
    "site, a, 0, from 100kb/s",
    "site, north, 1000000, twice"
  })
  void aMistakeIsNamed(String tier, String place, long bits, String objection) {
    assertThatThrownBy(
            () -> new Topology(List.of(row("site", "north", 1_000_000), row(tier, place, bits))))
        .hasMessageContaining(objection);
  }

  private static LinkRate row(String tier, String place, long bits) {
    return LinkRate.newBuilder().setTier(tier).setPlace(place).setBitsPerSecond(bits).build();
  }

  private static PeerInfo peer(String site, String floor, String switchName, String machine) {
    return PeerInfo.newBuilder()
        .setContact(Contact.newBuilder().setFloor(Floors.path(site, floor)))
        .setSwitchName(switchName)
        .setMachine(machine)
        .setTrunkBitsPerSecond(20_000_000)
        .build();
  }
}
