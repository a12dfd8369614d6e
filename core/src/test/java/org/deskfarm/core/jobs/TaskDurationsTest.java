package org.deskfarm.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.TaskTimes;
import org.junit.jupiter.api.Test;

class TaskDurationsTest {
  private static final TaskTimes QUICK = TaskTimes.newBuilder().setRunMillis(300).build();

  private final TaskDurations pace = new TaskDurations();
  private final Attempt fetching = new Attempt(1, 1, Tasks.reduce(0), null, 0, 0);

  @Test
  void aTransferThatStandsStillIsLateEvenBeforeAnyTaskHasFinished() {
    assertThat(TaskDurations.stuckInTransfer(fetching, 9_000)).isFalse();
    assertThat(TaskDurations.stuckInTransfer(fetching, 11_000)).isTrue();
  }

  @Test
  void manyAttemptsGetBackupsOnlyOnceMostHaveFinishedAndThenAFewAtATime() {
    pace.finished(1_000_000, QUICK);
    assertThat(pace.backups(3)).isGreaterThanOrEqualTo(3);
    assertThat(pace.backups(399)).isZero();

    IntStream.range(1, 300).forEach(_ -> pace.finished(1_000_000, QUICK));
    assertThat(pace.backups(100)).isBetween(10L, 30L);
  }

  @Test
  void aPauseInATransferIsLateOnlyIfOtherTransfersAreQuicker() {
    pace.finished(1_000_000, QUICK);
    assertThat(pace.straggles(fetching, 1_000_000, 3_000)).isTrue();

    pace.finished(1_000_000, QUICK.toBuilder().setStoreMillis(4_000).build());
    assertThat(pace.straggles(fetching, 1_000_000, 3_000)).isFalse();
  }

  @Test
  void aSlowTransferThatKeepsMovingIsNotLate() {
    pace.finished(1_000_000, QUICK);
    fetching.update(AttemptProgress.newBuilder().setMovedBytes(500_000).build(), 60_000);

    assertThat(pace.straggles(fetching, 1_000_000, 61_000)).isFalse();
  }
}
