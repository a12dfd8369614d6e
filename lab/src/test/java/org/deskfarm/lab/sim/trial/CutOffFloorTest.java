package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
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
  @KnownBug(
      slug = "floor_that_passes_no_data_stops_job",
      rank = Rank.HANG_OR_CRASH,
      summary =
          "Behind a narrow trunk, a job waits for as long as all the PCs that are on, on one floor,"
              + " answer the leader but pass no data.",
      failsWith = "in vain until the job ends")
  void aJobOutlastsAWholeFloorOfThem() {
    var scene = new Scene(1, new Office.Plan(8, 2, 1, 40_000_000), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    scene.awaitWinners(job, false, 1);

    scene.office.pcs.subList(4, 8).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    assertThat(scene.awaitCommit(job).getBackupAttempts()).isPositive();
  }
}
