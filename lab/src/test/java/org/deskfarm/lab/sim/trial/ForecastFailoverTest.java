package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.deskfarm.format.wire.JobStatus;
import org.junit.jupiter.api.Tag;

/** What a leader forecasts 5 s after it has taken over five tasks that report in quarters. */
@Tag("slow")
class ForecastFailoverTest {
  private record Outcome(JobStatus midway, long millisLeft) {
    void requireClose() {
      assertThat(midway.getMillisLeft()).isCloseTo(millisLeft, withinPercentage(25));
    }
  }

  @EverySeed
  void aNewLeadersForecastKnowsThatTasksBeganBeforeItCame(long seed) {
    failOver(seed, 60_000, 25_000).requireClose();
  }

  @EverySeed
  void aNewLeaderNeedNotWatchLongTasksStepTwice(long seed) {
    failOver(seed, 120_000, 50_000).requireClose();
  }

  @EverySeed
  void theQuickestTasksAloneMakeNoForecast(long seed) {
    var scene = new Scene(seed, 6);
    // Whatever lengths are drawn, the others have shown a pace by then, and these have not.
    scene.office.pcs.subList(4, 6).forEach(pc -> pc.slowness = 4);

    JobStatus midway = failOver(scene, 70_000, 25_000);

    assertThat(midway.getProgress()).isPositive();
    assertThat(midway.hasMillisLeft()).isFalse();
    scene.office.runFor(70_000);
    scene.awaitCommit(midway.getJob());
  }

  private static Outcome failOver(long seed, long taskMillis, long afterMillis) {
    var scene = new Scene(seed, 6);
    JobStatus midway = failOver(scene, taskMillis, afterMillis);
    long job = midway.getJob();
    scene.awaitCommit(job);
    return new Outcome(midway, scene.status(job).getElapsedMillis() - midway.getElapsedMillis());
  }

  private static JobStatus failOver(Scene scene, long taskMillis, long afterMillis) {
    long job = scene.submit(scene.generator(taskMillis, 5));
    scene.office.runFor(afterMillis);
    Pc leader = scene.office.leader();
    Runnable wake = leader.sleep(false);
    scene.office.await("another leads", 30_000, () -> !scene.office.leader().equals(leader));
    wake.run();
    scene.office.runFor(5_000);
    return scene.status(job);
  }
}
