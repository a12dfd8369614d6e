package org.deskfarm.engine.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.KeySample;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records are lists of longs and of strings with one character for each byte. */
class ShuffleTest {
  private static final Program PROGRAM = Program.getDefaultInstance();
  private static final long AMPLE = 64 << 20;

  private LocalWorkloads workloads;
  private RecordLayout layout = new RecordLayout(List.of(TEXT, NUMBER), 1, 1);
  private int partitions = 1;
  private long memory = AMPLE;
  private List<Boundary> boundaries = List.of();
  private List<Band> bands = List.of();
  private long readHash;
  private final Map<Long, String> scratches = new HashMap<>();

  @BeforeEach
  void useFolder(@TempDir Path folder) {
    workloads = new LocalWorkloads(folder);
  }

  static IntStream seeds() {
    return IntStream.range(0, 80);
  }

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
  void mapsForOneBandEachAgreeOnEverySplit() throws IOException {
    partitions = 5;
    memory = 100_000;
    List<List<Object>> first = numbered(9000, 900);
    List<List<Object>> last = numbered(300, 7);
    bands = List.of(band(0, 0, 2), band(1, 2, 3));
    TaskOutput both = mapSplits(List.of(first, List.of(), last));
    bands = List.of(band(1, 2, 3));
    TaskOutput upper = mapSplits(List.of(first, List.of(), last));
    bands = List.of(band(0, 0, 2));
    TaskOutput lower = mapSplits(List.of(last, first));

    assertThat(upper.getSplitHashesList()).hasSize(3).isEqualTo(both.getSplitHashesList());
    assertThat(lower.getSplitHashesList())
        .containsExactly(both.getSplitHashes(2), both.getSplitHashes(0));
    assertThat(digest(upper) + digest(lower)).isEqualTo(digest(both));
    assertThat((double) upper.getEmittedBytes() / both.getEmittedBytes()).isBetween(0.7, 1.4);
    bands = List.of(band(0, 0, 2), band(1, 2, 3));
    assertReduces(List.of(upper, lower), Stream.concat(first.stream(), last.stream()).toList());
  }

  @Test
  void aSampleIsFairByBytesAndStoresNothing() throws IOException {
    Workload.Builder workload = workloads.generator(PROGRAM, 1, 0, 1).toBuilder();
    workload.getTaskBuilder().getMapBuilder().setSampleKeys(500);
    var writer = ShuffleWriter.plain(layout, workload.build(), new TaskContext(AMPLE));
    for (int i = 0; i < 20_000; i++) {
      // The long keys are a tenth of the records, and half of the bytes.
      emit(List.of(i % 10 == 0 ? "z".repeat(84) : "aaaa", (long) i), writer.sink());
    }
    KeySample sample = writer.finish(7).getSample();

    assertThat(sample.getKeysList()).hasSize(500).isSortedAccordingTo(KeyRanges.ORDER);
    assertThat(sample.getKeysList().stream().filter(key -> key.getKey().size() > 50).count())
        .isBetween(200L, 300L);
    assertThat(sample.getInputBytes()).isEqualTo(7);
    assertThat(Path.of(workload.getScratch())).isEmptyDirectory();
  }

  @Test
  void aKeyOutsideTheRangeNamesItsRun() throws IOException {
    TaskOutput map = map(numbered(100, 100));
    Workload.Builder reduce = reduceOf(0, List.of(map)).toBuilder();
    reduce.getTaskBuilder().getReduceBuilder().setTo(ByteString.copyFromUtf8("key 5"));
    try (var reader = new ShuffleReader(layout, reduce.build(), new TaskContext(AMPLE))) {
      assertThatThrownBy(() -> readAll(reader.open()))
          .hasMessageContaining("outside its range")
          .isInstanceOfSatisfying(
              TaskException.class,
              e ->
                  assertThat(e.failure().getDamagedObject())
                      .isEqualTo(map.getRuns(0).getObject().getId()));
    }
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

  /** Maps of one job may run on different builds, so these can never change. */
  @Test
  void partitionsAreTheSameEverywhere() {
    var textFirst = new RecordLayout(List.of(TEXT, NUMBER), 2, 2);
    Rows rows = new Rows(textFirst);
    List<Integer> found = new ArrayList<>();
    for (String key : List.of("", "a", "café", "a key of more than eight bytes")) {
      rows.setText(0, 0, key.getBytes(ISO_8859_1), 0, key.length());
      rows.setNumber(0, 1, -key.length());
      long[] partition = new long[1];
      new Partitioner(textFirst, 400).choose(rows, 0, 1, partition);
      found.add((int) partition[0]);
    }
    assertThat(found).containsExactly(99, 242, 273, 247);
  }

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

  @Test
  void regularKeysSpreadEvenly() throws IOException {
    layout = new RecordLayout(List.of(NUMBER), 1, 1);
    partitions = 16;
    TaskOutput output =
        map(IntStream.range(0, 32_000).mapToObj(i -> List.<Object>of((long) i << 32)).toList());
    for (int partition = 0; partition < partitions; partition++) {
      assertThat(reduce(partition, List.of(output)).size()).isBetween(1800, 2200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSpillThatIsEmptiedOrCutShortFailsTheAttempt(boolean emptied) throws IOException {
    List<TaskOutput> maps = new ArrayList<>();
    for (int map = 0; map < 12; map++) {
      maps.add(map(numbered(50_000, 50_000 + map)));
    }
    Workload workload = reduceOf(0, maps);
    try (var reader = new ShuffleReader(layout, workload, new TaskContext(700_000))) {
      RecordCursor cursor = reader.open();
      try (Stream<Path> spills = Files.list(Path.of(workload.getScratch()))) {
        for (Path spill : spills.toList()) {
          truncate(spill, emptied ? 0 : Files.size(spill) / 2);
        }
      }
      assertThatThrownBy(() -> readAll(cursor))
          .isInstanceOfSatisfying(TaskException.class, e -> assertDamage(e.failure(), 0));
    }
  }

  /** Pieces and spills are opened by the same code, and an open file outlives its name. */
  @Test
  void aPieceThatIsGoneIsNotTakenAsEmpty() throws IOException {
    Workload workload = reduceOf(0, List.of(map(numbered(10, 10)), map(numbered(20, 20))));
    Extent piece = workload.getExtents(1);
    Files.delete(Path.of(piece.getFile()));
    try (var reader = new ShuffleReader(layout, workload, new TaskContext(AMPLE))) {
      assertThatThrownBy(() -> readAll(reader.open()))
          .isInstanceOfSatisfying(
              TaskException.class, e -> assertDamage(e.failure(), piece.getObject()));
    }
  }

  @Test
  void aFailedRunFailsTheMapEvenIfTheJobSwallowsIt() throws IOException {
    Workload workload = mapOf(0).build();
    Path scratch = Path.of(workload.getScratch());
    var writer = ShuffleWriter.plain(layout, workload, new TaskContext(100_000));
    Files.delete(scratch);
    assertThatThrownBy(() -> numbered(20_000, 100).forEach(r -> emit(r, writer.sink())))
        .isInstanceOf(TaskException.class);
    Files.createDirectory(scratch);
    assertThatThrownBy(() -> writer.finish(0))
        .isInstanceOfSatisfying(
            TaskException.class, e -> assertThat(e.failure().getBlame()).isEqualTo(Blame.HOST));
  }

  @Test
  void aDamagedPieceIsNamedAndGivesNoDigest() throws IOException {
    List<TaskOutput> maps = List.of(map(numbered(10, 10)), map(numbered(200_000, 200_000)));
    Workload workload = reduceOf(0, maps);
    Extent piece = workload.getExtents(1);
    truncate(Path.of(piece.getFile()), piece.getPosition() + piece.getLength() - 1);
    try (ShuffleReader reader = new ShuffleReader(layout, workload, new TaskContext(AMPLE))) {
      RecordCursor cursor = reader.open();
      assertThatThrownBy(() -> readAll(cursor))
          .isInstanceOfSatisfying(
              TaskException.class, e -> assertDamage(e.failure(), piece.getObject()));
      assertThatThrownBy(cursor::next).isInstanceOf(TaskException.class);
      assertThatThrownBy(() -> reader.report(TaskOutput.newBuilder()))
          .isInstanceOf(TaskException.class);
    }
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

  private static void assertDamage(TaskFailure failure, long object) {
    assertThat(failure.getBlame()).isEqualTo(Blame.NOBODY);
    assertThat(failure.getDamagedObject()).isEqualTo(object);
  }

  private void assertShuffles(List<List<List<Object>>> maps) throws IOException {
    List<TaskOutput> outputs = new ArrayList<>();
    for (List<List<Object>> records : maps) {
      outputs.add(map(records));
    }
    assertReduces(outputs, maps.stream().flatMap(List::stream).toList());
  }

  private void assertReduces(List<TaskOutput> outputs, List<List<Object>> emitted)
      throws IOException {
    Map<List<Object>, Integer> missing = new HashMap<>();
    emitted.forEach(record -> missing.merge(record, 1, Integer::sum));
    Map<List<Object>, Integer> homes = new HashMap<>();
    Map<List<Object>, Integer> rangeOfGroup = new HashMap<>();
    readHash = 0;
    for (int range = 0; range < ranges().count(); range++) {
      List<List<Object>> records = reduce(range, outputs);
      assertThat(records).isSortedAccordingTo(recordOrder());
      for (List<Object> record : records) {
        missing.merge(record, -1, Integer::sum);
        int home = 1 << ranges().partition(range);
        homes.merge(record.subList(0, layout.partitionFields()), home, (a, b) -> a | b);
        rangeOfGroup.merge(
            record.subList(0, layout.groupFields()), range, (a, b) -> a.equals(b) ? a : -1);
      }
    }
    assertThat(missing.values()).allMatch(count -> count == 0);
    assertThat(homes.values()).allMatch(seenIn -> Integer.bitCount(seenIn) == 1);
    assertThat(rangeOfGroup.values()).doesNotContain(-1);
    List<MapOutput> runs = outputs.stream().flatMap(map -> map.getRunsList().stream()).toList();
    assertThat(runs.stream().mapToLong(MapOutput::getRecords).sum()).isEqualTo(emitted.size());
    assertThat(runs.stream().mapToLong(MapOutput::getRecordsHash).sum()).isEqualTo(readHash);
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

  private KeyRanges ranges() {
    return new KeyRanges(partitions, boundaries);
  }

  private List<Band> bands() {
    return bands.isEmpty() ? List.of(band(0, 0, ranges().count())) : bands;
  }

  private static Band band(int number, int firstRange, int ranges) {
    return Band.newBuilder().setNumber(number).setFirstRange(firstRange).setRanges(ranges).build();
  }

  private static long digest(TaskOutput map) {
    return map.getRunsList().stream().mapToLong(MapOutput::getDigest).sum();
  }

  private Workload.Builder mapOf(int splits) throws IOException {
    Workload.Builder workload = workloads.generator(PROGRAM, partitions, 0, 1).toBuilder();
    workload
        .getTaskBuilder()
        .getMapBuilder()
        .addAllSplits(Collections.nCopies(splits, Split.getDefaultInstance()))
        .addAllBoundaries(boundaries)
        .clearBands()
        .addAllBands(bands());
    scratches.put(workload.getTask().getAttempt(), workload.getScratch());
    return workload;
  }

  private TaskOutput map(List<List<Object>> records) throws IOException {
    return mapSplits(List.of(records));
  }

  private TaskOutput mapSplits(List<List<List<Object>>> splits) throws IOException {
    var writer = ShuffleWriter.plain(layout, mapOf(splits.size()).build(), new TaskContext(memory));
    for (int split = 0; split < splits.size(); split++) {
      if (split > 0) {
        writer.sink().nextSplit();
      }
      splits.get(split).forEach(record -> emit(record, writer.sink()));
    }
    return writer.finish(0).build();
  }

  private Workload reduceOf(int range, List<TaskOutput> maps) throws IOException {
    KeyRanges ranges = ranges();
    Workload.Builder workload =
        workloads.reduce(PROGRAM, partitions, ranges.partition(range), List.of()).toBuilder();
    workload
        .getTaskBuilder()
        .getReduceBuilder()
        .setFrom(ranges.start(range).getKey())
        .setTo(ranges.end(range).getKey());
    for (Band band : bands()) {
      int section = range - band.getFirstRange();
      for (MapOutput run : maps.stream().flatMap(map -> map.getRunsList().stream()).toList()) {
        if (run.getBand() == band.getNumber() && section >= 0 && section < band.getRanges()) {
          long id = run.getObject().getId();
          Path file = Path.of(scratches.get(id - id % ObjectIds.PER_ATTEMPT), ObjectIds.name(id));
          Extent extent = ObjectIndex.extent(id, file, section, 1);
          workload.addExtents(extent.toBuilder().setSection(section).setDigest(run.getDigest()));
        }
      }
    }
    return workload.build();
  }

  private List<List<Object>> reduce(int range, List<TaskOutput> maps) throws IOException {
    Workload workload = reduceOf(range, maps);
    List<List<Object>> records;
    try (ShuffleReader reader = new ShuffleReader(layout, workload, new TaskContext(memory))) {
      records = readAll(reader.open());
      TaskOutput.Builder read = reader.report(TaskOutput.newBuilder());
      assertThat(read.getPiecesDigest())
          .isEqualTo(workload.getExtentsList().stream().mapToLong(Extent::getDigest).sum());
      assertThat(read.getRecordsRead()).isEqualTo(records.size());
      readHash += read.getRecordsHash();
    }
    assertThat(Path.of(workload.getScratch())).isEmptyDirectory();
    return records;
  }

  private static void emit(List<Object> record, RecordSink sink) {
    for (int field = 0; field < record.size(); field++) {
      if (record.get(field) instanceof String text) {
        sink.setText(field, text.getBytes(ISO_8859_1), 0, text.length());
      } else {
        sink.setNumber(field, (Long) record.get(field));
      }
    }
    sink.emit();
  }

  private List<List<Object>> readAll(RecordCursor cursor) {
    List<List<Object>> records = new ArrayList<>();
    while (cursor.next()) {
      List<Object> record = new ArrayList<>();
      for (int field = 0; field < layout.fields(); field++) {
        record.add(
            layout.types().get(field) == TEXT
                ? new String(cursor.bytes(), cursor.offset(field), cursor.length(field), ISO_8859_1)
                : cursor.number(field));
      }
      int group = layout.groupFields();
      boolean first =
          records.isEmpty()
              || !records.getLast().subList(0, group).equals(record.subList(0, group));
      assertThat(cursor.startsGroup()).isEqualTo(first);
      records.add(record);
    }
    return records;
  }

  private Comparator<List<Object>> recordOrder() {
    Comparator<List<Object>> order = (_, _) -> 0;
    for (int index = 0; index < layout.fields(); index++) {
      int field = index;
      order =
          layout.types().get(field) == TEXT
              ? order.thenComparing(record -> (String) record.get(field))
              : order.thenComparing(record -> (Long) record.get(field));
    }
    return order;
  }

  private static List<List<Object>> numbered(int count, int keys) {
    return IntStream.range(0, count)
        .mapToObj(i -> List.<Object>of("key " + i * 31 % keys, (long) i))
        .toList();
  }

  private static Supplier<Object> numbers(SplittableRandom random) {
    long base = random.nextLong();
    long[] extremes = {Long.MIN_VALUE, -1, 0, 1, Long.MAX_VALUE};
    long[] last = {base};
    return switch (random.nextInt(7)) {
      case 0 -> () -> base;
      case 1 -> random::nextLong;
      case 2 -> () -> base + random.nextInt(20);
      case 3 -> () -> random.nextLong() >> random.nextInt(64);
      case 4 -> () -> extremes[random.nextInt(extremes.length)];
      case 5 -> () -> last[0] += random.nextInt(1000);
      default -> () -> last[0] += random.nextInt(-50, 50);
    };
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

  private static void truncate(Path file, long size) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(size);
    }
  }
}
