package org.deskfarm.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GraceTest {
  private long seconds = 1_000;
  private final Grace grace = new Grace(() -> TimeUnit.SECONDS.toMillis(seconds));

  @Test
  void growsWhileAttemptsOverlapAndStartsAgainAfterABreak() {
    grace.attemptBegan();
    assertThat(grace.millis()).isEqualTo(Grace.LEAST_MILLIS);

    seconds += 6;
    grace.attemptBegan();
    grace.attemptEnded();
    seconds += 2;
    assertThat(grace.millis()).isEqualTo(4_000);

    seconds += 600;
    assertThat(grace.millis()).isEqualTo(Grace.MOST_MILLIS);

    grace.attemptEnded();
    assertThat(grace.millis()).isEqualTo(Grace.LEAST_MILLIS);
    grace.attemptBegan();
    assertThat(grace.millis()).isEqualTo(Grace.LEAST_MILLIS);
  }
}
