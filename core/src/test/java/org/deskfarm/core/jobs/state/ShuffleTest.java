package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.layout.SampledKeys;
import org.deskfarm.format.BoundaryPacking;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.BandMove;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.TaskName;
import org.junit.jupiter.api.Test;

class ShuffleTest {

  private Shuffle shuffle = new Shuffle(2, ShuffleImage.newBuilder().setWantedRanges(4).build());

  @Test
  void aJobIsLaidOutOnceAndItsMapsAreToldOfTheirOwnBands() {
    shuffle = new Shuffle(2, ShuffleImage.getDefaultInstance());
    assertThat(shuffle.laidOut()).isFalse();
    var layout =
        ShuffleLayout.newBuilder()
            .addAllBoundaries(inSecond("d", "h"))
            .addAllBandRanges(List.of(3, 1))
            .addAllFloors(List.of("up", "down"));
    shuffle.layOut(layout.build());
    shuffle.layOut(layout.clearBoundaries().build());
    shuffle.move(BandMove.newBuilder().setBand(1).setFloor("up").build());
    shuffle = new Shuffle(2, shuffle.image().build());

    var task = MapTask.newBuilder();
    shuffle.instruct(task, TaskName.newBuilder().addSplits(0).setBands(2).build());
    assertThat(shuffle.ranges().boundaries()).isEqualTo(inSecond("d", "h"));
    assertThat(task.getBandsList()).containsExactly(shuffle.bandOf(3));
    assertThat(shuffle.bandOf(3).getFirstRange()).isEqualTo(3);
    assertThat(shuffle.bandOf(2).getNumber()).isZero();
    assertThat(shuffle.floors()).containsExactly("up", "up");
  }

  @Test
  void aSampleGivesEvenRangesAndAHotKeyOneOfItsOwn() {
    var keys = new SampledKeys(2, false);
    inSecond("a", "b", "c", "d", "e", "f", "g", "h", "i").forEach(key -> keys.add(key, 1));
    keys.add(inSecond("e").getFirst(), 3);
    keys.add(Boundary.newBuilder().setKey(ByteString.copyFromUtf8("z")).build(), 4);

    assertThat(keys.boundaries(4)).isEqualTo(inSecond("e", "f"));
  }

  @Test
  void tenKeysForEachRangeAreEnoughWherePartitionsAreHashed() {
    int partitions = 200;
    var keys = new SampledKeys(partitions, true);
    var random = new Random(1);
    for (int i = 0; i < 10 * 5 * partitions; i++) {
      String key = "%09d".formatted(random.nextInt(1_000_000_000));
      keys.add(inSecond(key).getFirst().toBuilder().setPartition(i % partitions).build(), 1);
    }
    Collections.nCopies(30, inSecond("500000000").getFirst()).forEach(key -> keys.add(key, 1));

    var ranges = new KeyRanges(partitions, keys.boundaries(10));
    for (int range = 0; range < ranges.count(); range++) {
      String from = ranges.start(range).getKey().toStringUtf8();
      String to = ranges.end(range).getKey().toStringUtf8();
      long width = Long.parseLong(to.isEmpty() ? "1000000000" : to) - Long.parseLong("0" + from);
      assertThat(width).isLessThan(from.equals("500000000") ? 20_000_000 : 240_000_000);
    }
  }

  @Test
  void busyGroupsAreCutEvenlyWhateverTheSkew() {
    var random = new Random(1);
    for (int round = 0; round < 40; round++) {
      int partitions = 1 + random.nextInt(30);
      double skew = random.nextDouble(0.1, 5);
      var keys = new SampledKeys(partitions, random.nextBoolean());
      Stream.generate(() -> skewed(skew, partitions, random))
          .limit(10_000)
          .forEach(key -> keys.add(key, 1));

      var ranges = new KeyRanges(partitions, keys.boundaries(200));

      assertThat(BoundaryPacking.unpack(BoundaryPacking.pack(ranges.boundaries())))
          .isEqualTo(ranges.boundaries());
      int[] sizes = new int[ranges.count()];
      Stream.generate(() -> skewed(skew, partitions, random))
          .limit(10_000)
          .forEach(key -> sizes[ranges.at(key)]++);
      for (int range = 0; range < sizes.length; range++) {
        assertThat(sizes[range]).isLessThan(ranges.isMerge(range) ? 1 : 400);
        for (int merge : ranges.mergesOf(range).toArray()) {
          assertThat(ranges.segments(merge)).contains(range);
        }
        assertThat(ranges.hasSegment(range)).isEqualTo(ranges.mergesOf(range).count() > 0);
      }
    }
  }

  @Test
  void aSampleRulesOutBusyGroupsOnlyWithEnoughDraws() {
    var keys = new SampledKeys(2, true);
    IntStream.range(0, 100).forEach(key -> keys.add(inSecond("key " + key).getFirst(), 1));
    assertThat(keys.showsNoBusyGroup(10)).isFalse();
    assertThat(keys.showsNoBusyGroup(30)).isTrue();

    Collections.nCopies(30, inSecond("busy").getFirst()).forEach(key -> keys.add(key, 1));
    assertThat(keys.showsNoBusyGroup(30)).isFalse();
  }

  @Test
  void aSplitGroupHasExactlyOneMerge() {
    List<Boundary> cuts =
        inSecond("a1", "a2").stream().map(cut -> cut.toBuilder().setGroupBytes(1).build()).toList();

    assertThat(KeyRanges.valid(2, KeyRanges.withMerges(cuts))).isTrue();
    assertThat(KeyRanges.valid(2, cuts)).isFalse();
    assertThat(
            KeyRanges.valid(
                2,
                cuts.stream().flatMap(cut -> KeyRanges.withMerges(List.of(cut)).stream()).toList()))
        .isFalse();
  }

  private static Boundary skewed(double skew, int partitions, Random random) {
    long group = ObjectIds.hash((long) Math.pow(random.nextDouble(), -skew));
    return Boundary.newBuilder()
        .setPartition(Math.floorMod(group, partitions))
        .setKey(
            ByteString.copyFrom(
                ByteBuffer.allocate(12).putLong(group).putInt(random.nextInt()).flip()))
        .setGroupBytes(Long.BYTES)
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
