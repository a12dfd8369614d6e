package org.deskfarm.core.jobs.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.core.jobs.cluster.PhaseForecast.Running;
import org.junit.jupiter.api.Test;

class ProgressRateTest {
  @Test
  void aNewLeaderKnowsThePaceFromOneDatedStep() {
    // A task of 80 s, in eight steps, is adopted after 39 s.
    var rate = new ProgressRate(0);
    rate.update(0.375, 30_000);
    assertThat(rate.running(1, 39_000)).isEqualTo(new Running(1, 39_000, 80_000, false));

    rate.update(0.5, 40_000);
    rate.update(0.625, 50_000);

    assertThat(rate.running(1, 52_000)).isEqualTo(new Running(1, 52_000, 80_000, false));
  }

  @Test
  void aSlowStartAndAPipesFirstGulpAreNotTakenForThePace() {
    var rate = new ProgressRate(0);
    rate.update(0.25, 5_000);
    rate.update(0.5, 15_000);

    assertThat(rate.running(1, 15_000).expectedMillis()).isEqualTo(35_000);
    assertThat(rate.running(1, 60_000).expectedMillis()).as("once it stands still").isZero();
  }

  @Test
  void oneSmallStepAfterASlowStartGivesNoPace() {
    var rate = new ProgressRate(0);
    rate.update(0.01, 12_000);

    assertThat(rate.running(1, 13_000).expectedMillis()).isZero();
  }

  @Test
  void aGulpThatNothingFollowsTellsNothing() {
    var rate = new ProgressRate(0);
    rate.update(0.5, 100);

    assertThat(rate.running(1, 300).expectedMillis()).isZero();
  }
}
