package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallMonitorTest {
  private final StallMonitor monitor = new StallMonitor();

  @Test
  void stallsCountOnceTheyFillMostOfTheLastSecondsAndUntilTheyNoLongerDo() {
    windows(3, 900, 100);
    assertThat(monitor.starvedPercent()).isZero();
    windows(1, 900, 100);
    assertThat(monitor.starvedPercent()).isEqualTo(90);
    windows(4, 10, 100);
    assertThat(monitor.starvedPercent()).isOne();
  }

  @Test
  void aProcessThatGetsHalfACoreIsOnlyLoaded() {
    windows(7, 900, 500);

    assertThat(monitor.starvedPercent()).isZero();
  }

  private void windows(int count, long stalled, long cpu) {
    for (int window = 0; window < count; window++) {
      monitor.endWindow(1_000, stalled, cpu);
    }
  }
}
