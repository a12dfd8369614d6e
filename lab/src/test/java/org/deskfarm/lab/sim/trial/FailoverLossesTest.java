package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;

/** What a job counts of the PCs that leave together with its leader. */
@Tag("slow")
class FailoverLossesTest {
  @EverySeed
  void attemptsLostWithTheLeaderAreCountedAndThoseThatOutliveItAreNot(long seed) {
    var scene = new Scene(seed, 12);
    long job = scene.submit(scene.generator(60_000, 12));
    scene.office.runFor(5_000);
    Pc leader = scene.office.leader();
    List<Pc> staying = scene.office.pcs.stream().filter(pc -> !pc.equals(leader)).limit(4).toList();
    long lost = scene.running().filter(attempt -> !staying.contains(attempt.pc)).count();

    scene.office.pcs.stream().filter(pc -> !staying.contains(pc)).forEach(Pc::crash);
    scene.office.runFor(15_000);
    scene.office.pcs.forEach(Pc::start);

    assertThat(scene.awaitCommit(job).getDepartedAttempts()).isEqualTo(lost).isEqualTo(8);
  }
}
