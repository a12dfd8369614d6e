package org.deskfarm.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilenceLimitTest {
  private final SilenceLimit limit = new SilenceLimit(0);

  @Test
  void oneSleeperThatWakesDoesNotRaiseIt() {
    limit.beatWasLate(5_000);
    limit.review(100, 100);
    assertThat(limit.millis()).isEqualTo(750);
  }

  @Test
  void aLargeOfficeIsQuickerToSuspectOnlyWhilePeersAreFallingAsleep() {
    limit.review(1_000, 100);
    long usual = limit.millis();
    for (int i = 0; i < 5; i++) {
      limit.foundAsleep();
    }
    limit.review(1_000, 200);
    assertThat(limit.millis()).isLessThan(usual / 2);
    limit.review(1_000, 30_000);
    assertThat(limit.millis()).isEqualTo(usual);
  }

  @Test
  void itStaysAboveWhatIsCommonForAsLongAsThatLasts() {
    for (long now = 100; now <= 3_000; now += 100) {
      limit.beatWasLate(1_000);
      limit.review(100, now);
    }
    assertThat(limit.millis()).isBetween(1_400L, 1_500L);
    limit.review(100, 10_000);
    assertThat(limit.millis()).isEqualTo(750);
  }
}
