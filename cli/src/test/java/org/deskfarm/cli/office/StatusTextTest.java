package org.deskfarm.cli.office;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Presence;
import org.junit.jupiter.api.Test;

class StatusTextTest {
  @Test
  void aFloorIsVitalIfTheOthersHaveNoMajority() {
    assertThat(StatusText.vital(Tier.FLOOR, seatsOn("1", "2", "2"))).contains("2");
    assertThat(StatusText.vital(Tier.FLOOR, seatsOn("1", "2", "2", "3"))).contains("2");
    assertThat(StatusText.vital(Tier.FLOOR, seatsOn("1", "2", "2", "3", "3"))).isEmpty();
  }

  @Test
  void aWitnessIsAThirdSiteButNoSecondOne() {
    assertThat(StatusText.vital(Tier.SITE, seatsOn("1", "2", "/b/1", "/b/1", "witness"))).isEmpty();
    assertThat(StatusText.vital(Tier.SITE, seatsOn("1", "2", "witness"))).isEmpty();
  }

  private static ClusterStatus seatsOn(String... floors) {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    for (String floor : floors) {
      String name = "pc" + status.getSeatsCount();
      status
          .addSeats(name)
          .addPeersBuilder()
          .setPresence(Presence.PRESENT)
          .getInfoBuilder()
          .setStoresNothing(floor.equals("witness"))
          .getContactBuilder()
          .setName(name)
          .setFloor(floor);
    }
    return status.build();
  }
}
