package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** PCs behind a narrow trunk that answer the leader, and pass no data. */
class CutOffFloorTest {
  /** A backup has to cross the trunk, which it otherwise never does. */
  @Test
  void workThatStandsStillIsBackedUpOnAnyFloor() {
    var scene = new Scene(1, new Office.Plan(6, 2, 2, 40_000_000), 24);
    scene.office.runFor(30_000);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasMap());

    scene.office.pcs.subList(4, 6).forEach(Pc::crash);
    scene.office.pcs.get(3).defect = Pc.Defect.DROPS_STREAMS;

    assertThat(scene.awaitCommit(job).getBackupAttempts()).isPositive();
  }

  @Test
  void aJobOutlastsAWholeFloorOfThem() {
    var scene = new Scene(1, new Office.Plan(8, 2, 1, 40_000_000), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    scene.awaitWinners(job, false, 1);

    scene.office.pcs.subList(4, 8).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    assertThat(scene.awaitCommit(job).getBackupAttempts()).isPositive();
  }

  /** Too many PCs for a writer to try them all, with finished maps that only they hold. */
  @Test
  void aJobOutlastsALargeFloorOfThem() {
    var scene = new Scene(1, new Office.Plan(40, 2, 1, 40_000_000), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    scene.awaitWinners(job, false, 10);

    scene.office.pcs.subList(20, 40).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);
    scene.office.runFor(120_000);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isPositive();
  }

  @EverySeed
  void aMapRunsAgainIfItsHoldersServeNobody(long seed) {
    var scene = new Scene(seed, 12);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8));
    scene.awaitWinners(job, false, 1);

    long run = Books.objects(scene.winners(job, false).getFirst()).getFirst();
    scene.office.contents.holders(run).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isPositive();
  }
}
