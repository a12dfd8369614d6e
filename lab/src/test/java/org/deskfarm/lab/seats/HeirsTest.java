package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Contact;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The seats that stand first tell a large office of each new leader. */
class HeirsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyPeerHearsOfEachOfSeveralLeadersThatFallAsleepInTurn(long seed) {
    var office = new Office(seed, 48);
    office.claimedSize = 10_000;
    office.timeline.runFor(40_000);

    for (int fallen = 1; fallen <= 3; fallen++) {
      int reigns = office.reigns;
      office.leader().freezeFor(600_000);
      office.timeline.runUntil(() -> office.reigns > reigns, 5_000);
      office.timeline.runFor(50);

      Contact leader = office.leader().info.getContact();
      assertThat(office.pcs)
          .filteredOn(pc -> pc.loop.running())
          .allMatch(pc -> pc.directory.leads(leader.getName()));
      office.timeline.runFor(1_000);
    }
  }
}
