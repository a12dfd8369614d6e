package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.junit.jupiter.api.Test;

class RebuildLimitTest {
  private static final int HELD = 1_000;

  private final RebuildLimit limit = new RebuildLimit(split -> split != HELD);
  private final List<Attempt> rebuilding =
      IntStream.range(0, 25).mapToObj(i -> new Attempt(i, 1, 0, map(i), null, 0, 0)).toList();

  @Test
  void aStormHoldsBackOnlyWhatWouldRebuild() {
    limit.review(rebuilding, 125, 0.01);

    assertThat(limit.admits(map(30))).isFalse();
    assertThat(limit.admits(map(HELD, 30))).isFalse();
    assertThat(limit.admits(map(HELD))).isTrue();
    assertThat(limit.admits(Tasks.reduce(0))).isTrue();
  }

  @Test
  void oneThatHasItsInputMakesRoomForOneMore() {
    rebuilding.getFirst().stage = Stage.COMPUTING;
    limit.review(rebuilding, 125, 0.01);
    assertThat(limit.admits(map(30))).isTrue();

    limit.started(map(30));
    assertThat(limit.admits(map(31))).isFalse();
  }

  @Test
  void aCalmOfficeMayRebuildInEverySlot() {
    limit.review(rebuilding, 25, 0);

    assertThat(limit.admits(map(30))).isTrue();
  }

  private static TaskName map(Integer... splits) {
    return TaskName.newBuilder().addAllSplits(List.of(splits)).build();
  }
}
