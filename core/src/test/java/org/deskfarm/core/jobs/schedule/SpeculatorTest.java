package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskTimes;
import org.junit.jupiter.api.Test;

class SpeculatorTest {
  private final Speculator speculator = new Speculator(null, _ -> 0);
  private final Attempt attempt = new Attempt(1, 1, 0, Tasks.reduce(0), null, 0, 0);

  @Test
  void anAttemptThatAdvancesIsExpectedToKeepItsPace() {
    report(0, 0);
    report(0.75f, 3_000);

    assertThat(speculator.millisLeft(attempt, 3_000)).isEqualTo(1_000);
  }

  @Test
  void itsPaceCountsFromItsStartAndNotFromItsFirstReport() {
    var first = AttemptProgress.newBuilder().setStage(Stage.COMPUTING).setStageMillis(1_000);
    attempt.update(first.setFraction(0.125f).build(), 1_000);

    assertThat(speculator.millisLeft(attempt, 1_000)).isEqualTo(7_000);
  }

  @Test
  void aScriptThatHasReadAllItsInputIsNotAlwaysAboutToEnd() {
    report(0, 0);
    report(1, 100);

    assertThat(speculator.millisLeft(attempt, 100)).isZero();
    assertThat(speculator.millisLeft(attempt, 5_100)).isEqualTo(5_000);
  }

  @Test
  void emptyRangesDoNotExcuseTheFullOneForEver() {
    speculator.reduces.finished(0, TaskTimes.newBuilder().setRunMillis(2_000).build());
    report(0, 0);

    assertThat(speculator.reduces.gainMillis(attempt, 1_000_000, false, true, 10_000))
        .isNotPositive();
    report(0.25f, 70_000);
    assertThat(speculator.reduces.gainMillis(attempt, 1_000_000, false, true, 70_000)).isPositive();
  }

  private void report(float fraction, long now) {
    attempt.update(
        AttemptProgress.newBuilder().setStage(Stage.COMPUTING).setFraction(fraction).build(), now);
  }
}
