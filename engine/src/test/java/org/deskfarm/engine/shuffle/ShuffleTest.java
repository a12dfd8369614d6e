package org.deskfarm.engine.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.shuffle.Layout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.Layout.Type.TEXT;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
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
  private Layout layout = new Layout(List.of(TEXT, NUMBER), 1, 1);
  private int partitions = 1;
  private long memory = AMPLE;

  @BeforeEach
  void useFolder(@TempDir Path folder) {
    workloads = new LocalWorkloads(folder);
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyRecordsComeBackOnceEachAndInOrder(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<Layout.Type> types = new ArrayList<>();
    List<Supplier<Object>> columns = new ArrayList<>();
    for (int field = random.nextInt(1, 6); field > 0; field--) {
      types.add(random.nextInt(3) == 0 ? TEXT : NUMBER);
      columns.add(types.getLast() == TEXT ? texts(random) : numbers(random));
    }
    int keyFields = random.nextInt(types.size() + 1);
    layout = new Layout(types, random.nextInt(keyFields + 1), keyFields);
    partitions = random.nextInt(1, 5);
    memory = random.nextBoolean() ? AMPLE : 200_000;
    List<List<List<Object>>> maps = new ArrayList<>();
    for (int map = random.nextInt(1, 12); map > 0; map--) {
      maps.add(
          Stream.generate(() -> columns.stream().map(Supplier::get).toList())
              .limit(random.nextInt(1 << random.nextInt(14)))
              .toList());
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
    List<MapOutput> outputs = new ArrayList<>();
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
    long digest = map(records).getDigest();
    memory = 100_000;
    assertThat(map(records.reversed()).getDigest()).isEqualTo(digest);
    assertThat(map(records.subList(1, records.size())).getDigest()).isNotEqualTo(digest);
    assertThat(map(List.of(List.of("a", 1L), List.of("b", 2L))).getDigest())
        .isNotEqualTo(map(List.of(List.of("a", 2L), List.of("b", 1L))).getDigest());
  }

  /** Maps of one job may run on different builds, so these can never change. */
  @Test
  void partitionsAreTheSameEverywhere() {
    Rows rows = new Rows(new Layout(List.of(TEXT, NUMBER), 2, 2));
    List<Integer> found = new ArrayList<>();
    for (String key : List.of("", "a", "café", "a key of more than eight bytes")) {
      rows.setText(0, 0, key.getBytes(ISO_8859_1), 0, key.length());
      rows.setNumber(0, 1, -key.length());
      long[] hash = {RowHash.SEED};
      RowHash.extend(hash, rows, 1, 0, 2);
      found.add(RowHash.partition(hash[0], 400));
    }
    assertThat(found).containsExactly(99, 242, 273, 247);
  }

  @Test
  void regularKeysSpreadEvenly() throws IOException {
    layout = new Layout(List.of(NUMBER), 1, 1);
    partitions = 16;
    MapOutput output =
        map(IntStream.range(0, 32_000).mapToObj(i -> List.<Object>of((long) i << 32)).toList());
    for (int partition = 0; partition < partitions; partition++) {
      assertThat(reduce(partition, List.of(output)).size()).isBetween(1800, 2200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSpillThatIsGoneOrCutShortFailsTheAttempt(boolean gone) throws IOException {
    Workload workload = workloads.generator(PROGRAM, 1, 0, 1);
    try (ShuffleWriter writer = ShuffleWriter.plain(layout, workload, new TaskContext(200_000))) {
      numbered(10_000, 100).forEach(record -> emit(record, writer.sink()));
      Path spill = Path.of(workload.getScratch(), "spill-1");
      if (gone) {
        Files.delete(spill);
      } else {
        truncate(spill, Files.size(spill) / 2);
      }
      assertThatThrownBy(writer::finish)
          .isInstanceOfSatisfying(TaskException.class, e -> assertDamage(e.failure(), 0));
    }
  }

  @Test
  void aFailedSpillFailsTheMapEvenIfTheJobSwallowsIt() throws IOException {
    Workload workload = workloads.generator(PROGRAM, 1, 0, 1);
    Path scratch = Path.of(workload.getScratch());
    try (ShuffleWriter writer = ShuffleWriter.plain(layout, workload, new TaskContext(200_000))) {
      Files.delete(scratch);
      assertThatThrownBy(() -> numbered(10_000, 100).forEach(r -> emit(r, writer.sink())))
          .isInstanceOf(TaskException.class);
      Files.createDirectory(scratch);
      assertThatThrownBy(writer::finish)
          .isInstanceOfSatisfying(
              TaskException.class, e -> assertThat(e.failure().getBlame()).isEqualTo(Blame.HOST));
    }
  }

  @Test
  void aDamagedPieceIsNamedAndGivesNoDigest() throws IOException {
    List<MapOutput> maps = List.of(map(numbered(10, 10)), map(numbered(200_000, 200_000)));
    Workload workload = workloads.reduce(PROGRAM, 1, 0, maps);
    Extent piece = workload.getExtents(1);
    truncate(Path.of(piece.getFile()), piece.getPosition() + piece.getLength() - 1);
    try (ShuffleReader reader = new ShuffleReader(layout, workload, new TaskContext(AMPLE))) {
      RecordCursor cursor = reader.open();
      assertThatThrownBy(() -> readAll(cursor))
          .isInstanceOfSatisfying(
              TaskException.class, e -> assertDamage(e.failure(), piece.getObject()));
      assertThatThrownBy(cursor::next).isInstanceOf(TaskException.class);
      assertThatThrownBy(reader::piecesDigest).isInstanceOf(TaskException.class);
    }
  }

  @Test
  void aSortedCombinerSeesSortedRecordsAndMayChangeTheirKeys() throws IOException {
    partitions = 3;
    List<List<Object>> combined = new ArrayList<>();
    ShuffleWriter.SortedCombiner reverser =
        (sorted, sink) -> {
          List<List<Object>> records = readAll(sorted);
          assertThat(records).isNotEmpty().isSortedAccordingTo(keyOrder());
          for (List<Object> record : records) {
            String key = new StringBuilder((String) record.getFirst()).reverse().toString();
            combined.add(List.of(key, record.getLast()));
            emit(combined.getLast(), sink);
          }
        };
    Workload workload = workloads.generator(PROGRAM, partitions, 0, 1);
    try (ShuffleWriter writer =
        ShuffleWriter.combining(layout, workload, new TaskContext(400_000), reverser)) {
      numbered(10_000, 700).forEach(record -> emit(record, writer.sink()));
      MapOutput output = writer.finish();
      assertThat(combined).hasSize(10_000);
      assertReduces(List.of(output), combined);
    }
  }

  private static void assertDamage(TaskFailure failure, long object) {
    assertThat(failure.getBlame()).isEqualTo(Blame.NOBODY);
    assertThat(failure.getDamagedObject()).isEqualTo(object);
  }

  private void assertShuffles(List<List<List<Object>>> maps) throws IOException {
    List<MapOutput> outputs = new ArrayList<>();
    for (List<List<Object>> records : maps) {
      outputs.add(map(records));
    }
    assertReduces(outputs, maps.stream().flatMap(List::stream).toList());
  }

  private void assertReduces(List<MapOutput> outputs, List<List<Object>> emitted)
      throws IOException {
    Map<List<Object>, Integer> missing = new HashMap<>();
    emitted.forEach(record -> missing.merge(record, 1, Integer::sum));
    Map<List<Object>, Integer> homes = new HashMap<>();
    for (int partition = 0; partition < partitions; partition++) {
      List<List<Object>> records = reduce(partition, outputs);
      assertThat(records).isSortedAccordingTo(keyOrder());
      for (List<Object> record : records) {
        missing.merge(record, -1, Integer::sum);
        homes.merge(record.subList(0, layout.partitionFields()), 1 << partition, (a, b) -> a | b);
      }
    }
    assertThat(missing.values()).allMatch(count -> count == 0);
    assertThat(homes.values()).allMatch(seenIn -> Integer.bitCount(seenIn) == 1);
  }

  private MapOutput map(List<List<Object>> records) throws IOException {
    Workload workload = workloads.generator(PROGRAM, partitions, 0, 1);
    try (ShuffleWriter writer = ShuffleWriter.plain(layout, workload, new TaskContext(memory))) {
      records.forEach(record -> emit(record, writer.sink()));
      return writer.finish();
    }
  }

  private List<List<Object>> reduce(int partition, List<MapOutput> maps) throws IOException {
    Workload workload = workloads.reduce(PROGRAM, partitions, partition, maps);
    List<List<Object>> records;
    try (ShuffleReader reader = new ShuffleReader(layout, workload, new TaskContext(memory))) {
      records = readAll(reader.open());
      assertThat(reader.piecesDigest())
          .isEqualTo(maps.stream().mapToLong(MapOutput::getDigest).sum());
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
      records.add(record);
    }
    return records;
  }

  private Comparator<List<Object>> keyOrder() {
    Comparator<List<Object>> order = (_, _) -> 0;
    for (int index = 0; index < layout.keyFields(); index++) {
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
    String prefix = "p".repeat(random.nextBoolean() ? 0 : random.nextInt(20));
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
