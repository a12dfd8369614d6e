package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.TaskTimes;
import org.junit.jupiter.api.Test;

class TaskDurationsTest {
  private static final TaskTimes QUICK = TaskTimes.newBuilder().setRunMillis(300).build();

  private final TaskDurations pace = new TaskDurations();
  private final Attempt fetching = new Attempt(1, 1, 0, Tasks.reduce(0), null, 0, 0);

  @Test
  void aTransferThatStandsStillIsLateEvenBeforeAnyTaskHasFinished() {
    assertThat(TaskDurations.guessedGainMillis(fetching, false, 9_000)).isNegative();
    assertThat(TaskDurations.guessedGainMillis(fetching, false, 11_000)).isPositive();
  }

  @Test
  void manyAttemptsAreComparedWithFinishedOnesOnlyOnceMostHaveFinished() {
    pace.finished(1_000_000, QUICK);
    assertThat(pace.represent(3)).isTrue();
    assertThat(pace.represent(399)).isFalse();

    IntStream.range(1, 300).forEach(_ -> pace.finished(1_000_000, QUICK));
    assertThat(pace.represent(100)).isTrue();
  }

  @Test
  void aPauseInATransferIsLateOnlyIfOtherTransfersAreQuicker() {
    pace.finished(1_000_000, QUICK);
    assertThat(pace.gainMillis(fetching, 1_000_000, false, true, 3_000)).isPositive();

    pace.finished(1_000_000, QUICK.toBuilder().setStoreMillis(4_000).build());
    assertThat(pace.gainMillis(fetching, 1_000_000, false, true, 3_000)).isNegative();
  }

  @Test
  void aTransferThatKeepsMovingIsLateOnlyIfAFreshOneWouldBeMuchQuicker() {
    pace.finished(1_000_000, QUICK);
    fetching.update(AttemptProgress.newBuilder().setMovedBytes(500_000).build(), 60_000);

    assertThat(pace.gainMillis(fetching, 2_000_000_000, false, true, 61_000)).isNegative();
    assertThat(pace.gainMillis(fetching, 1_000_000, false, true, 61_000)).isPositive();
  }

  @Test
  void aLongReduceIsLateIfAWholeWaveIsAheadOfItOnItsPeer() {
    pace.finished(350_000_000, TaskTimes.newBuilder().setRunMillis(11_000).build());

    assertThat(lateAmongSixOnTwoSlots(350_000_000)).containsExactly(3L, 4L, 5L);
  }

  @Test
  void quickReducesStayInTheirQueue() {
    pace.finished(1_000_000, QUICK);

    assertThat(lateAmongSixOnTwoSlots(1_000_000)).isEmpty();
  }

  private List<Long> lateAmongSixOnTwoSlots(long bytes) {
    List<Attempt> queue =
        IntStream.range(0, 6)
            .mapToObj(id -> new Attempt(id, 1, 0, Tasks.reduce(id), null, 0, 0))
            .toList();
    return queue.stream()
        .filter(each -> pace.queueGainMillis(each, bytes, queue, 2) > 0)
        .map(each -> each.id)
        .toList();
  }
}
