package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.deskfarm.client.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands say and do once a PC has been revoked. */
final class RevokedPcIT {
  @TempDir Path folder;

  @Test
  void itIsCalledRemovedAndTheOthersComeBackWithoutIt() throws Exception {
    try (Farm farm = Farm.start(folder, 5)) {
      int revoked = revokeAFollower(farm);

      farm.ok("local", "down", "cluster");
      farm.up();

      assertThat(farm.ok("status").out()).contains("4 present, 0 away, 0 lost, 1 removed");
      assertThat(farm.ok("peer", "list", revoked).out())
          .contains("removed", "never")
          .doesNotContain("lost", "allowed");
    }
  }

  @Test
  void aDarkOfficeIsDescribedByTheSeatsThatWereLastShown() throws Exception {
    try (Farm farm = Farm.start(folder, 5);
        Cluster client = farm.connect()) {
      String revoked = "" + revokeAFollower(farm);
      Farm.eventually("it has no seat", () -> !client.status().getSeatsList().contains(revoked));
      Farm.eventually("three seats are left", () -> client.status().getSeatsCount() == 3);
      List<String> shown = client.status().getSeatsList();

      farm.ok("local", "down", "cluster");

      assertThat(client.rollCall().seats()).hasSameElementsAs(shown);
      assertThat(farm.run("status").out()).contains("as this profile last knew them");
    }
  }

  private static int revokeAFollower(Farm farm) throws Exception {
    int follower = (farm.leader() + 1) % 5;
    farm.ok("peer", "revoke", follower);
    Farm.eventually("it has stopped", () -> !farm.peer(follower).isRunning());
    return follower;
  }
}
