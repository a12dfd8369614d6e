package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * PCs that run their peer only in bursts, with no pause so long that it would cause an election.
 */
class StarvedLeaderTest {
  @ParameterizedTest
  @CsvSource({"3, 450, 50", "12, 450, 50", "12, 90, 10", "12, 250, 250"})
  void aStarvedLeaderGivesWayToASeatThatIsNot(int peers, long stopped, long running) {
    var office = new Office(1, peers);
    List<Pc> starved = List.of(office.leader(), office.followers().getFirst());
    int reigns = office.reigns;

    starved.forEach(pc -> pc.loop.starve(stopped, running));
    office.timeline.runFor(10_000);

    assertThat(office.leader()).isNotIn(starved);
    assertThat(office.reigns).isEqualTo(reigns + 1);
    assertThat(office.client().await(true, 1_000)).isPresent();
  }

  @Test
  void itStaysIfMostOfTheOthersAreLittleBetterOff() {
    var office = new Office(1, 12);
    int reigns = office.reigns;

    office.leader().loop.starve(60, 40);
    office.followers().stream().skip(2).forEach(pc -> pc.loop.starve(20, 80));
    office.timeline.runFor(90_000);

    assertThat(office.reigns).isEqualTo(reigns);
  }
}
