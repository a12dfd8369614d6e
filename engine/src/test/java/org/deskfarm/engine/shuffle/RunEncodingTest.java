package org.deskfarm.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.TaskOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run stores no bits that can be predicted. */
class RunEncodingTest extends ShuffleFixture {
  @Test
  void neitherThePartitionsBitsNorWhatAnotherFieldPredictsAreStored() throws IOException {
    layout = new RecordLayout(List.of(NUMBER, NUMBER, NUMBER), 1, 1);
    partitions = 16;
    var random = new SplittableRandom(1);
    List<List<Object>> records = new ArrayList<>();
    for (long key = -30_000; key < 30_000; key++) {
      long price = random.nextLong(1 << 20);
      records.add(List.of(key, price, random.nextLong(4) - 3 * price));
    }

    TaskOutput output = map(records);

    assertThat(output.getEmittedBytes() * Byte.SIZE / records.size()).isEqualTo(1 + 20 + 2);
    assertReduces(List.of(output), records);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1_000})
  void aValueThatRisesThroughEachSplitTakesOnlyTheBitsOfItsPlaceInTheMap(long stride)
      throws IOException {
    layout = new RecordLayout(List.of(NUMBER, NUMBER), 1, 1);
    partitions = 4;
    var random = new SplittableRandom(1);
    List<List<List<Object>>> splits = new ArrayList<>();
    for (int split = 0; split < 8; split++) {
      long first = random.nextLong(1L << 40);
      splits.add(
          IntStream.range(0, 4096)
              .mapToObj(row -> List.<Object>of(random.nextLong(1 << 16), first + row * stride))
              .toList());
    }

    TaskOutput map = mapSplits(splits);

    assertThat(map.getEmittedBytes() / 4096.0).as("bits: 15, and 3 for the key").isLessThan(20);
    assertReduces(List.of(map), splits.stream().flatMap(List::stream).toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void valuesThatRiseAtFirstComeBackWhateverFollows(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    layout = new RecordLayout(List.of(NUMBER, NUMBER, NUMBER), 1, 1);
    partitions = random.nextInt(1, 4);
    memory = random.nextBoolean() ? AMPLE : 200_000;
    Supplier<Object> starts = numbers(random);
    long stride = 1 + random.nextLong(1L << random.nextInt(44));
    int gaps = random.nextInt(1, 4);
    long keys = 1L << random.nextInt(20);
    List<List<List<Object>>> splits = new ArrayList<>();
    for (int split = random.nextInt(1, 7); split > 0; split--) {
      List<List<Object>> records = new ArrayList<>();
      long value = (Long) starts.get();
      for (int row = random.nextInt(3_000); row > 0; row--) {
        value =
            random.nextInt(10_000) == 0
                ? (Long) starts.get()
                : value + stride * random.nextInt(gaps + 1);
        records.add(List.of(random.nextLong(keys), value, split * 1_000_003L - 7L * row));
      }
      splits.add(records);
    }

    assertReduces(List.of(mapSplits(splits)), splits.stream().flatMap(List::stream).toList());
  }
}
