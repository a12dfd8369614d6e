package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Test;

/** How a job's first maps are handed out, before any has shown what they cost. */
class FirstMapsTest {
  @EverySeed
  void aFewSlowSplitsAreSpreadOverTheIdleSlots(long seed) {
    var scene = new Scene(seed, new Office.Plan(3, 1, 4, 0), 12);

    scene.submit(scene.job(Code.Kind.STEADY, 600_000, 1).clearMaps());
    scene.office.runFor(40_000);

    assertThat(scene.running().map(attempt -> attempt.name).distinct()).hasSize(12);
  }

  @Test
  void onlySoManyLargeOrdersAreOnTheirWayAtOnce() {
    var scene = new Scene(1, new Office.Plan(8, 1, 20, 0), 1);
    SubmitJob.Builder job = scene.generator(5_000, 160);
    job.getProgramBuilder().putParameters("rates", "1".repeat(900_000));

    long id = scene.submit(job);
    scene.awaitAttempt(_ -> true);
    scene.office.runFor(20);

    assertThat(scene.running().count()).isBetween(1L, 72L);
    scene.office.await("every slot has a task", 2_000, () -> scene.running().count() >= 160);
    scene.awaitCommit(id);
  }
}
