package org.deskfarm.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records come back once each and in order, in any memory. */
class ShuffleTest extends ShuffleFixture {
  @ParameterizedTest
  @MethodSource("seeds")
  void anyRecordsComeBackOnceEachAndInOrder(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<RecordLayout.Type> types = new ArrayList<>();
    List<Supplier<Object>> columns = new ArrayList<>();
    for (int field = random.nextInt(1, 6); field > 0; field--) {
      types.add(random.nextInt(3) == 0 ? TEXT : NUMBER);
      columns.add(types.getLast() == TEXT ? texts(random) : numbers(random));
    }
    int keyFields = random.nextInt(types.size() + 1);
    int groupFields = random.nextInt(keyFields + 1);
    layout = new RecordLayout(types, random.nextInt(groupFields + 1), groupFields, keyFields);
    partitions = random.nextInt(1, 10);
    memory = random.nextBoolean() ? AMPLE : 200_000;
    List<List<List<Object>>> maps = new ArrayList<>();
    for (int map = random.nextInt(1, 12); map > 0; map--) {
      maps.add(
          Stream.generate(() -> columns.stream().map(Supplier::get).toList())
              .limit(random.nextInt(1 << random.nextInt(14)))
              .toList());
    }
    if (random.nextBoolean()) {
      cutAtSampledKeys(maps.getFirst(), random);
    }
    assertShuffles(maps);
  }

  @Test
  void mergesThousandsOfPiecesInLittleMemory() throws IOException {
    memory = 1_000_000;
    assertShuffles(IntStream.range(0, 2000).mapToObj(map -> numbered(20, 7 + map)).toList());
  }

  @Test
  void mergesThousandsOfUnevenPiecesAtOnce() throws IOException {
    memory = 1 << 30;
    var random = new SplittableRandom(1);
    List<TaskOutput> outputs = new ArrayList<>();
    List<List<Object>> emitted = new ArrayList<>();
    for (int map = 0; map < 2500; map++) {
      int keys = 1 << random.nextInt(14, 24);
      List<List<Object>> records =
          Stream.generate(() -> List.<Object>of("key " + random.nextInt(keys), 0L))
              .limit(random.nextInt(500))
              .toList();
      outputs.add(map(records));
      emitted.addAll(records);
    }
    assertReduces(outputs, emitted);
  }

  /** With less memory the sample sort gives up, at its start or half way. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void thousandsOfPiecesOfNumbersComeBackInOrderInAnyMemory(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    layout = new RecordLayout(List.of(NUMBER, NUMBER, NUMBER), 1, 1 + seed % 2);
    List<Supplier<Object>> columns =
        List.of(seed % 4 == 0 ? () -> 7L : numbers(random), numbers(random), numbers(random));
    List<TaskOutput> outputs = new ArrayList<>();
    List<List<Object>> emitted = new ArrayList<>();
    memory = 200_000;
    for (int map = 0; map < BucketMerge.FEWEST_PIECES; map++) {
      List<List<Object>> records =
          Stream.generate(() -> columns.stream().map(Supplier::get).toList())
              .limit(random.nextInt(1 << random.nextInt(9)))
              .toList();
      // The sample misses these, and they are all for one bucket.
      records = map == 1 ? Collections.nCopies(30_000, List.of(7L, 7L, 7L)) : records;
      outputs.add(map(records));
      emitted.addAll(records);
    }

    for (long bytes : new long[] {AMPLE, 3_000_000, 200_000}) {
      memory = bytes;
      assertReduces(outputs, emitted);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 200000", "true, 8000000", "false, 200000", "false, 8000000"})
  void aKeptBaseHasItsRangeInOrderInAnyMemory(boolean withText, long bytes) throws IOException {
    var random = new SplittableRandom(bytes);
    layout = new RecordLayout(List.of(withText ? TEXT : NUMBER, NUMBER), 1, 1);
    Supplier<Object> keys =
        withText ? () -> "key " + random.nextInt(9_000) : () -> random.nextLong(9_000);
    List<List<Object>> records =
        Stream.generate(() -> List.of(keys.get(), random.nextLong())).limit(40_000).toList();
    Workload.Builder fold =
        reduceOf(0, List.of(map(records.subList(0, 9_000)), map(records.subList(9_000, 40_000))))
            .toBuilder();
    fold.getTaskBuilder().setStateKey(fold.getTask().getKey());
    keep(fold);
    TaskOutput base = BaseWriter.write(layout, fold.build(), new TaskContext(bytes), null).build();
    assertReduces(List.of(base), records);
  }

  @Test
  void oneKeyMayBeManyTimesMemory() throws IOException {
    memory = 300_000;
    assertShuffles(List.of(numbered(60_000, 1), numbered(60_000, 1), numbered(50, 50)));
  }

  @Test
  void recordsMayBeLargerThanMemory() throws IOException {
    memory = 1_000_000;
    String common = "k".repeat(3_000_000);
    List<List<Object>> records =
        IntStream.range(0, 5).mapToObj(i -> List.<Object>of(common + (9 - i), (long) i)).toList();
    assertShuffles(List.of(records, numbered(100, 100), records.reversed()));
  }

  @Test
  void keysThatArePrefixesOfEachOtherNeedNoDeepStack() throws IOException {
    assertShuffles(
        List.of(
            IntStream.range(0, 3000)
                .mapToObj(i -> List.<Object>of("\0".repeat(i * 7919 % 3000), 0L))
                .toList()));
  }

  @Test
  void theDigestFollowsTheRecordsAlone() throws IOException {
    List<List<Object>> records = numbered(10_000, 100);
    long digest = digest(map(records));
    memory = 20_000;
    assertThat(map(records).getRunsCount()).isGreaterThan(1);
    assertThat(digest(map(records.reversed()))).isEqualTo(digest);
    assertThat(digest(map(records.subList(1, records.size())))).isNotEqualTo(digest);
    assertThat(digest(map(List.of(List.of("a", 1L), List.of("b", 2L)))))
        .isNotEqualTo(digest(map(List.of(List.of("a", 2L), List.of("b", 1L)))));
  }

  @Test
  void aSortedCombinerSeesSortedRecordsAndMayChangeTheirKeys() throws IOException {
    partitions = 3;
    List<List<Object>> combined = new ArrayList<>();
    ShuffleWriter.SortedCombiner reverser =
        (sorted, sink) -> {
          List<List<Object>> records = readAll(sorted);
          assertThat(records).isNotEmpty().isSortedAccordingTo(recordOrder());
          for (List<Object> record : records) {
            String key = new StringBuilder((String) record.getFirst()).reverse().toString();
            combined.add(List.of(key, record.getLast()));
            emit(combined.getLast(), sink);
          }
        };
    var writer =
        ShuffleWriter.combining(layout, mapOf(0).build(), new TaskContext(400_000), reverser);
    numbered(10_000, 700).forEach(record -> emit(record, writer.sink()));
    TaskOutput output = writer.finish(0).build();
    assertThat(combined).hasSize(10_000);
    assertReduces(List.of(output), combined);
  }

  /**
   * Some boundaries are whole keys and some are cut short. There are two bands, if there can be.
   */
  private void cutAtSampledKeys(List<List<Object>> records, SplittableRandom random)
      throws IOException {
    Workload.Builder workload = mapOf(1);
    workload.getTaskBuilder().getMapBuilder().setSampleKeys(random.nextInt(1, 40));
    var writer = ShuffleWriter.plain(layout, workload.build(), new TaskContext(memory));
    records.forEach(record -> emit(record, writer.sink()));
    var chosen = new TreeSet<>(KeyRanges.ORDER);
    for (Boundary key : writer.finish(0).getSample().getKeysList()) {
      int size = key.getKey().size();
      if (size > 0) {
        int length = random.nextBoolean() ? size : random.nextInt(size) + 1;
        chosen.add(key.toBuilder().setKey(key.getKey().substring(0, length)).build());
      }
    }
    boundaries = List.copyOf(chosen);
    int count = ranges().count();
    if (count > 1) {
      int middle = random.nextInt(1, count);
      bands = List.of(band(3, middle, count - middle), band(1, 0, middle));
    }
  }

  private static Supplier<Object> texts(SplittableRandom random) {
    String prefix =
        "p".repeat(List.of(0, 0, 0, random.nextInt(20), 95, 200).get(random.nextInt(6)));
    char[] alphabet = {0, 0xff, 0x7f, 0x80, 'a'};
    int letters = random.nextInt(1, alphabet.length + 1);
    int longest = 1 << random.nextInt(8);
    return () -> {
      StringBuilder text = new StringBuilder(prefix);
      for (int i = random.nextInt(longest); i > 0; i--) {
        text.append(alphabet[random.nextInt(letters)]);
      }
      return text.toString();
    };
  }
}
