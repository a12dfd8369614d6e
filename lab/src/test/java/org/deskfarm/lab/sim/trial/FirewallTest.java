package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Contact;
import org.junit.jupiter.api.Tag;

@Tag("slow")
class FirewallTest {
  @EverySeed
  void aDesktopThatIsFirewalledInAJobLosesItsSeatAndTheJobCommits(long seed) {
    var scene = new Scene(seed, 12);
    Office office = scene.office;
    Contact walled =
        office.history.seating().getSeatsList().stream()
            .filter(seat -> !seat.getName().equals(office.leader().name()))
            .toList()
            .getLast();
    long job = scene.submit(scene.job(Code.Kind.STEADY, 30_000, 6));
    office.runFor(1_000);

    office.wiring.blockInbound(walled.getName(), true);

    office.await(
        "its seat has moved",
        40_000,
        () -> !office.history.seating().getSeatsList().contains(walled));
    scene.awaitCommit(job);
    assertThat(office.history.seating().getSeatsList()).hasSize(7).doesNotContain(walled);
  }
}
