package org.deskfarm.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private long seconds = 1_000;
  private final Patience patience = new Patience(() -> TimeUnit.SECONDS.toNanos(seconds));

  @Test
  void growsWhileAttemptsOverlapAndStartsAgainAfterABreak() {
    patience.attemptBegan();
    assertThat(patience.millis()).isEqualTo(Patience.LEAST_MILLIS);

    seconds += 6;
    patience.attemptBegan();
    patience.attemptEnded();
    seconds += 2;
    assertThat(patience.millis()).isEqualTo(4_000);

    seconds += 600;
    assertThat(patience.millis()).isEqualTo(Patience.MOST_MILLIS);

    patience.attemptEnded();
    assertThat(patience.millis()).isEqualTo(Patience.LEAST_MILLIS);
    patience.attemptBegan();
    assertThat(patience.millis()).isEqualTo(Patience.LEAST_MILLIS);
  }
}
