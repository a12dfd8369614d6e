package org.deskfarm.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Test;

class WinnersTest {
  private final Winners winners = new Winners(4, () -> new KeyRanges(2, List.of()));

  @Test
  void aMapLosesIfAnyOfItsSplitsIsWon() {
    winners.add(map(1, 10, 0, 2));

    assertThat(winners.admits(map(2, 10, 0, 2), 0)).isFalse();
    assertThat(winners.admits(map(2, 20, 1, 2), 0)).isFalse();
    assertThat(winners.admits(map(2, 20, 1, 3), 0)).isTrue();
  }

  @Test
  void aMapThatNamesNoSplitOrOneTwiceOrAForeignOneLoses() {
    assertThat(winners.open(map(1, 10).getTask())).isFalse();
    assertThat(winners.open(map(1, 10, 1, 1).getTask())).isFalse();
    assertThat(winners.open(map(1, 10, 4).getTask())).isFalse();
  }

  @Test
  void aReduceWinsOnlyIfItReadEveryWinningMap() {
    winners.add(map(1, 10, 0, 1));
    assertThat(winners.admits(reduce(3, 0, 10), 0)).isFalse();

    winners.add(map(2, 20, 2, 3));
    assertThat(winners.admits(reduce(3, 0, 10), 0)).isFalse();
    assertThat(winners.admits(reduce(3, 0, 30), 0)).isTrue();
  }

  @Test
  void aRerunWithTheSameOutputKeepsFinishedReduces() {
    halfReduced();
    Winner again = map(5, 20, 2, 3);

    assertThat(winners.admits(again, 0)).isFalse();
    assertThat(winners.admits(again, 2)).isTrue();
    assertThat(winners.add(again)).extracting(Winner::getAttempt).containsExactly(2L);
    assertThat(winners.admits(map(6, 20, 2, 3), 2)).isFalse();

    winners.add(reduce(7, 1, 30));
    assertThat(winners.audit()).isTrue();
  }

  @Test
  void aRerunWithOtherOutputVoidsWhatWasReducedFromTheFirst() {
    halfReduced();

    assertThat(winners.add(map(5, 21, 2, 3)))
        .extracting(Winner::getAttempt)
        .containsExactly(2L, 3L);
    assertThat(winners.admits(reduce(6, 1, 30), 0)).isFalse();

    winners.add(reduce(7, 1, 31));
    assertThat(winners.audit()).isFalse();
    winners.add(reduce(8, 0, 31));
    assertThat(winners.audit()).isTrue();
  }

  @Test
  void aFileIsItsPartitionsRangesInOrderAndNeedsThemAll() {
    var cut = Boundary.newBuilder().setKey(ByteString.copyFromUtf8("m")).build();
    var split = new Winners(1, () -> new KeyRanges(2, List.of(cut)));
    split.add(map(1, 10, 0));
    split.add(reduce(2, 2, 10));
    split.add(reduce(3, 1, 10));
    assertThat(split.partitionsDone()).isOne();
    assertThat(split.audit()).isFalse();

    split.add(reduce(4, 0, 10));
    assertThat(split.audit()).isTrue();
    assertThat(split.files())
        .containsExactly(List.of(reduce(4, 0, 10), reduce(3, 1, 10)), List.of(reduce(2, 2, 10)));
  }

  private void halfReduced() {
    winners.add(map(1, 10, 0, 1));
    winners.add(map(2, 20, 2, 3));
    winners.add(reduce(3, 0, 30));
  }

  private static Winner map(long attempt, long digest, Integer... splits) {
    return Winner.newBuilder()
        .setAttempt(attempt)
        .setTask(TaskName.newBuilder().addAllSplits(List.of(splits)))
        .setOutput(TaskOutput.newBuilder().setMap(MapOutput.newBuilder().setDigest(digest)))
        .build();
  }

  private static Winner reduce(long attempt, int range, long digest) {
    return Winner.newBuilder()
        .setAttempt(attempt)
        .setTask(Tasks.reduce(range))
        .setOutput(TaskOutput.newBuilder().setPiecesDigest(digest))
        .build();
  }
}
