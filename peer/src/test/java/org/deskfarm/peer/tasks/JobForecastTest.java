package org.deskfarm.peer.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobForecastTest {
  private static final long THIRD = JobForecast.ENOUGH_BYTES / 3 + 1;

  private long now;
  private int hints;
  private final JobForecast forecast = new JobForecast(() -> now, () -> hints++);

  @Test
  void expectsAJobOnceEnoughHasArrivedAndWhileMoreDoes() {
    forecast.arrived(THIRD);
    forecast.arrived(THIRD);
    assertThat(hints).isZero();
    forecast.arrived(THIRD);
    forecast.arrived(1);
    assertThat(hints).isEqualTo(2);
  }

  @Test
  void ignoresATrickle() {
    for (int arrival = 0; arrival < 10; arrival++) {
      now += JobForecast.PAUSE.toNanos() + 1;
      forecast.arrived(THIRD);
    }
    assertThat(hints).isZero();
  }
}
