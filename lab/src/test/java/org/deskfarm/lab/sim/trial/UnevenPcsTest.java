package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class UnevenPcsTest {
  @Test
  void slowHomesGiveUpMostOfTheRangesThatWaitForThem() {
    long secondReduces = 0;
    for (long seed = 1; seed <= 6; seed++) {
      var scene = new Scene(seed, new Office.Plan(12, 1, 1, 0), 60);
      scene.office.pcs.subList(0, 3).forEach(pc -> pc.slowness = 5);

      scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 1_500, 24)));

      secondReduces +=
          scene.office.attempts.stream()
                  .filter(each -> each.pc.slowness > 1 && each.task.hasReduce())
                  .count()
              - 3;
    }
    assertThat(secondReduces).as("of 18").isLessThan(9);
  }
}
