package org.deskfarm.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.ShuffleImage;
import org.junit.jupiter.api.Test;

class ShuffleTest {
  private static final long MB = 1_000_000;

  private Shuffle shuffle = new Shuffle(2, ShuffleImage.newBuilder().setWantedRanges(4).build());

  @Test
  void aBigPartitionIsCutEvenlyAndASmallOneIsLeftWhole() {
    sample();

    assertThat(shuffle.ranges().boundaries()).isEqualTo(inSecond("d", "h"));
    assertThat(shuffle.reduce(0).getTo()).isEmpty();
    assertThat(shuffle.reduce(2).getPartition()).isOne();
    assertThat(shuffle.reduce(2).getFrom().toStringUtf8()).isEqualTo("d");
    assertThat(shuffle.reduce(2).getTo().toStringUtf8()).isEqualTo("h");
    assertThat(shuffle.reduce(3).getTo()).isEmpty();
  }

  @Test
  void aRangeReadsJustTheSectionsOfAnEarlyMapThatOverlapIt() {
    sample();

    assertThat(shuffle.feed().getFirst().getFirstSectionList()).containsExactly(0, 1, 2, 3);
    assertThat(shuffle.feed().getFirst().getLastSectionList()).containsExactly(0, 2, 3, 3);
    assertThat(shuffle.feed().getLast().getFirstSectionList()).containsExactly(0, 1, 2, 3);
    assertThat(shuffle.feed().getLast().getLastSectionList()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void laterMapsFollowTheRangesAndDoNotMoveThem() {
    sample();
    var task = MapTask.newBuilder();
    shuffle.instruct(task);
    MapOutput late =
        MapOutput.newBuilder().addAllSectionBytes(List.of(0L, 0L, 0L, 99 * MB)).build();

    assertThat(task.getWantedRanges()).isZero();
    assertThat(shuffle.fits(late)).isTrue();
    shuffle.won(2, late, true, 1);
    assertThat(shuffle.ranges().boundaries()).isEqualTo(task.getBoundariesList()).hasSize(2);
    assertThat(shuffle.feed().getLast().getFirstSectionList()).isEmpty();
  }

  @Test
  void aSmallShuffleIsNotCut() {
    shuffle.won(0, early(1_000, "c", "f"), true, 1);

    assertThat(shuffle.sampling()).isFalse();
    assertThat(shuffle.ranges().count()).isEqualTo(2);
  }

  @Test
  void anOutputWhoseSectionsDoNotTileThePartitionsIsRefused() {
    assertThat(shuffle.fits(early(MB, "c", "f"))).isTrue();
    assertThat(shuffle.fits(early(MB, "f", "c"))).isFalse();
    assertThat(shuffle.fits(early(MB, "c", "c"))).isFalse();
    assertThat(shuffle.fits(early(MB, ""))).isFalse();
    assertThat(shuffle.fits(early(MB, "c").toBuilder().addSectionBytes(1).build())).isFalse();
  }

  /** Two maps win, with a snapshot after each. */
  private void sample() {
    shuffle.won(0, early(MB, "c", "f"), true, 0.25);
    assertThat(shuffle.feed()).isEmpty();
    shuffle = new Shuffle(2, shuffle.image().build());
    shuffle.won(1, early(MB, "d", "h"), true, 0.5);
    shuffle = new Shuffle(2, shuffle.image().build());
  }

  /** Equal sections: the first partition, and the second cut at these keys. */
  private static MapOutput early(long sectionBytes, String... keys) {
    return MapOutput.newBuilder()
        .addAllBoundaries(inSecond(keys))
        .addAllSectionBytes(Collections.nCopies(2 + keys.length, sectionBytes))
        .build();
  }

  private static List<Boundary> inSecond(String... keys) {
    return Arrays.stream(keys)
        .map(
            key ->
                Boundary.newBuilder().setPartition(1).setKey(ByteString.copyFromUtf8(key)).build())
        .toList();
  }
}
