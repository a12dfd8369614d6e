package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** When ranges get their homes, and where. */
class HomesTest {
  private static final int MAPS = 120;

  @EverySeed
  void piecesAreGatheredLateButBeforeTheLastMap(long seed) {
    var scene = new Scene(seed, new Office.Plan(8, 1, 1, 0), MAPS);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 2_000, 8).setMaps(MAPS));

    scene.awaitWinners(job, false, MAPS / 3);
    assertThat(scene.office.pcs).allMatch(pc -> pc.gatheredBytes.getAsLong() == 0);

    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    assertThat(scene.office.pcs).allMatch(pc -> pc.gatheredBytes.getAsLong() > 0);
    scene.awaitCommit(job);
  }

  @EverySeed
  void aSlowPcGathersLessThanTheOthers(long seed) {
    var scene = new Scene(seed, new Office.Plan(8, 1, 1, 0), MAPS);
    List<Pc> pcs = scene.office.pcs;
    pcs.getLast().slowness = 2;
    long job = scene.submit(scene.job(Code.Kind.STEADY, 2_000, 32).setMaps(MAPS));

    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    double usual =
        pcs.stream().mapToLong(pc -> pc.gatheredBytes.getAsLong()).average().orElseThrow();
    assertThat((double) pcs.getLast().gatheredBytes.getAsLong())
        .isBetween(0.2 * usual, 0.8 * usual);
    scene.awaitCommit(job);
  }
}
