package org.deskfarm.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.AttemptProgress;
import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace();
  private final Attempt fetching = new Attempt(1, 1, Tasks.reduce(0), null, 0, 0);

  @Test
  void aTransferThatStandsStillIsLateEvenBeforeAnyTaskHasFinished() {
    assertThat(pace.straggles(fetching, 1_000_000, 9_000)).isFalse();
    assertThat(pace.straggles(fetching, 1_000_000, 11_000)).isTrue();
  }

  @Test
  void emptyTasksDontExcuseItForEver() {
    pace.finished(0, 300);

    assertThat(pace.straggles(fetching, 1_000_000, 11_000)).isTrue();
  }

  @Test
  void aSlowTransferThatKeepsMovingIsNotLate() {
    pace.finished(1_000_000, 300);
    fetching.update(AttemptProgress.newBuilder().setFetchedBytes(500_000).build(), 60_000);

    assertThat(pace.straggles(fetching, 1_000_000, 61_000)).isFalse();
  }
}
