package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Test;

class WinnersTest {
  private final Winners winners = ledger(4, ShuffleLayout.newBuilder().addBandRanges(2));
  private final Winners banded =
      ledger(4, ShuffleLayout.newBuilder().addBandRanges(1).addBandRanges(1));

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
    var split = ledger(1, ShuffleLayout.newBuilder().addBoundaries(cut).addBandRanges(3));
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

  @Test
  void eachBandIsTiledByItsOwnMapsAndReducedOnceItIs() {
    banded.add(inBand(0, map(1, 10, 0, 1, 2, 3), 7));

    assertThat(banded.admits(inBand(0, map(2, 10, 3), 7), 0)).isFalse();
    assertThat(banded.open(map(2, 10, 3).getTask())).as("a map of both bands").isFalse();
    assertThat(banded.admits(reduce(3, 0, 10), 0)).isTrue();
    assertThat(banded.admits(reduce(3, 1, 0), 0)).isFalse();

    banded.add(reduce(3, 0, 10));
    banded.add(inBand(1, map(4, 20, 0, 1), 7));
    assertThat(banded.mapsComplete()).isFalse();
    banded.add(inBand(1, map(5, 30, 2, 3), 7));
    banded.add(reduce(6, 1, 50));
    assertThat(banded.audit()).isTrue();
  }

  @Test
  void aMapThatWasBeatenByOneOfAllBandsDisputesNothing() {
    Winner whole = map(1, 10, 0, 1);
    banded.add(whole.toBuilder().setOutput(inBand(0, whole, 7).getOutput()).build());
    Winner late = inBand(1, map(2, 20, 0, 1), 7);

    assertThat(banded.admits(late, 0)).isFalse();
    assertThat(banded.disputed(late.getTask(), late.getOutput())).isEmpty();
  }

  @Test
  void aMapLosesIfAnotherBandsMapGotSomethingElseFromOneOfItsSplits() {
    banded.add(inBand(0, map(1, 10, 0, 1), 7));
    Winner other = inBand(1, map(2, 20, 1, 2), 8);

    assertThat(banded.admits(other, 0)).isFalse();
    assertThat(banded.disputed(other.getTask(), other.getOutput())).containsExactly(1);
    assertThat(banded.admits(inBand(1, map(2, 20, 1, 2), 7), 0)).isTrue();

    banded.revoke(winner -> winner.getAttempt() == 1);
    assertThat(banded.admits(other, 0)).isTrue();
  }

  @Test
  void aRerunInOneBandMustAgreeWithTheOtherBandToo() {
    banded.add(inBand(0, map(1, 10, 0, 1, 2, 3), 7));
    banded.add(inBand(1, map(2, 20, 0, 1, 2, 3), 7));

    assertThat(banded.admits(inBand(1, map(3, 21, 0, 1, 2, 3), 8), 2)).isFalse();
    assertThat(banded.admits(inBand(1, map(3, 21, 0, 1, 2, 3), 7), 2)).isTrue();
  }

  @Test
  void aReduceMustHaveReadItsOwnBandAndAllOfIt() {
    banded.add(inBand(0, map(1, 10, 0, 1, 2, 3), 7));
    banded.add(inBand(1, map(2, 20, 0, 1), 7));
    assertThat(banded.admits(reduce(4, 1, 20), 0)).isFalse();

    banded.add(inBand(1, map(3, 30, 2, 3), 7));
    assertThat(banded.admits(reduce(4, 1, 10), 0)).isFalse();
    assertThat(banded.admits(reduce(4, 1, 50), 0)).isTrue();
  }

  @Test
  void aRevokedMapTakesItsBandsReducesWithIt() {
    halfReduced();

    assertThat(winners.revoke(winner -> winner.getAttempt() == 2))
        .extracting(Winner::getAttempt)
        .containsExactly(2L, 3L);
    assertThat(winners.open(map(4, 20, 3).getTask())).isTrue();
    assertThat(winners.mapped()).isEqualTo(0.5);
  }

  @Test
  void aReduceThatMissedARecordOfTheRightRunsStopsTheCommit() {
    Winner.Builder map = map(1, 10, 0, 1, 2, 3).toBuilder();
    map.getOutputBuilder().getRunsBuilder(0).setRecords(5).setRecordsHash(99);
    winners.add(map.build());
    winners.add(reduce(2, 0, 10));
    for (long[] read : new long[][] {{4, 99}, {5, 98}, {5, 99}}) {
      Winner.Builder reduce = reduce(3, 1, 10).toBuilder();
      reduce.getOutputBuilder().setRecordsRead(read[0]).setRecordsHash(read[1]);
      winners.add(reduce.build());

      assertThat(winners.audit()).isEqualTo(read[0] == 5 && read[1] == 99);
    }
  }

  private static Winners ledger(int splits, ShuffleLayout.Builder layout) {
    var shuffle = new Shuffle(2, ShuffleImage.getDefaultInstance());
    shuffle.layOut(layout.build());
    return new Winners(splits, shuffle, ByteString.EMPTY);
  }

  /** The map, for one band only. Each of its splits has this hash. */
  private static Winner inBand(int band, Winner map, long hash) {
    Winner.Builder changed = map.toBuilder();
    changed.getTaskBuilder().setBands(1 << band);
    changed
        .getOutputBuilder()
        .addAllSplitHashes(Collections.nCopies(map.getTask().getSplitsCount(), hash))
        .getRunsBuilder(0)
        .setBand(band);
    return changed.build();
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
        .setOutput(TaskOutput.newBuilder().addRuns(MapOutput.newBuilder().setDigest(digest)))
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
