package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.deskfarm.core.jobs.cluster.PhaseForecast;
import org.deskfarm.core.jobs.cluster.PhaseForecast.Estimate;
import org.deskfarm.core.jobs.cluster.PhaseForecast.Running;
import org.deskfarm.core.jobs.cluster.PhaseForecast.State;
import org.junit.jupiter.api.Test;

class PhaseForecastTest {
  @Test
  void aLastWaveOfOneTaskTakesAsLongAsAFullOne() {
    double[] busy = {10, 10, 10, 10};
    assertThat(PhaseForecast.makespan(busy, 4, 5, 90)).isCloseTo(190, withinPercentage(1));
    assertThat(PhaseForecast.makespan(busy, 4, 8, 90)).isCloseTo(190, withinPercentage(1));
    assertThat(PhaseForecast.makespan(busy, 8, 4, 90)).isCloseTo(90, withinPercentage(1));
  }

  @Test
  void silentTasksGiveOnlyALowerBoundUnlessTheJobHasRunBefore() {
    Estimate first = twoWaves(0, 0);
    assertThat(first.known()).isFalse();
    assertThat(first.millis()).isBetween(30_000.0, 150_000.0);

    Estimate again = twoWaves(0, 8 * 90_000);
    assertThat(again.millis()).isCloseTo(150_000, withinPercentage(1));
    assertThat(again.done()).isCloseTo(1 / 6.0, withinPercentage(1));
  }

  @Test
  void tasksOwnProgressOutweighsTheLastRun() {
    assertThat(twoWaves(90_000, 8 * 10_000).millis()).isCloseTo(150_000, withinPercentage(1));
  }

  @Test
  void tasksThatQueueToStoreTheirOutputGoByThePaceAtWhichTheyWin() {
    var phase = new PhaseForecast();
    // Ten of 1,000 win each second, though all have long computed.
    IntFunction<Estimate> after =
        second -> {
          int won = 10 * second;
          var storing = Collections.nCopies(1_000 - won, new Running(0.001, 0, 0, true));
          var state = new State(won / 1_000.0, 0, won * 10, won, storing, 0.001, 0, 100);
          return phase.update(state, 10, 1_000L * second);
        };
    for (int second = 0; second < 70; second++) {
      var _ = after.apply(second);
    }

    assertThat(after.apply(70).millis()).isCloseTo(30_000, withinPercentage(15));
  }

  @Test
  void whileStoresShareADiskAndNoneEndsTheirBytesSetThePace() {
    var phase = new PhaseForecast();
    // A fifth has won. The disks take a hundredth of the output each second, from all the rest.
    var storing = Collections.nCopies(800, new Running(0.001, 0, 0, true));
    for (int second = 0; second < 70; second++) {
      var state = new State(0.2, second / 100.0, 20_000, 200, storing, 0.001, 0, 5_000);
      Estimate estimate = phase.update(state, 10, 1_000L * second);
      if (second >= 40) {
        assertThat(estimate.millis()).isCloseTo(1_000.0 * (80 - second), withinPercentage(20));
      }
    }
  }

  /** Eight tasks of 90 s on four slots, after 30 s. */
  private static Estimate twoWaves(double expectedMillis, double priorCost) {
    List<Running> running =
        Collections.nCopies(4, new Running(1 / 8.0, 30_000, expectedMillis, false));
    return new PhaseForecast()
        .update(new State(0, 0, 0, 0, running, 1 / 8.0, priorCost, 0), 4, 30_000);
  }
}
