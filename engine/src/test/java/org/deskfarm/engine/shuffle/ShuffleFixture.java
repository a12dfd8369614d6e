package org.deskfarm.engine.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Maps and reduces records: lists of longs and of strings with one character for each byte. */
abstract class ShuffleFixture {
  static final Program PROGRAM = Program.getDefaultInstance();
  static final long AMPLE = 64 << 20;

  LocalWorkloads workloads;
  RecordLayout layout = new RecordLayout(List.of(TEXT, NUMBER), 1, 1);
  int partitions = 1;
  long memory = AMPLE;
  List<Boundary> boundaries = List.of();
  List<Band> bands = List.of();
  private long readHash;
  private final Map<Long, String> scratches = new HashMap<>();

  @BeforeEach
  void useFolder(@TempDir Path folder) {
    workloads = new LocalWorkloads(folder);
  }

  static IntStream seeds() {
    return IntStream.range(0, 80);
  }

  void assertShuffles(List<List<List<Object>>> maps) throws IOException {
    List<TaskOutput> outputs = new ArrayList<>();
    for (List<List<Object>> records : maps) {
      outputs.add(map(records));
    }
    assertReduces(outputs, maps.stream().flatMap(List::stream).toList());
  }

  void assertReduces(List<TaskOutput> outputs, List<List<Object>> emitted) throws IOException {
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

  KeyRanges ranges() {
    return new KeyRanges(partitions, boundaries);
  }

  private List<Band> bands() {
    return bands.isEmpty() ? List.of(band(0, 0, ranges().count())) : bands;
  }

  static Band band(int number, int firstRange, int ranges) {
    return Band.newBuilder().setNumber(number).setFirstRange(firstRange).setRanges(ranges).build();
  }

  static long digest(TaskOutput map) {
    return map.getRunsList().stream().mapToLong(MapOutput::getDigest).sum();
  }

  Workload.Builder mapOf(int splits) throws IOException {
    Workload.Builder workload = workloads.generator(PROGRAM, partitions, 0, 1).toBuilder();
    workload
        .getTaskBuilder()
        .getMapBuilder()
        .addAllSplits(Collections.nCopies(splits, Split.getDefaultInstance()))
        .addAllBoundaries(boundaries)
        .clearBands()
        .addAllBands(bands());
    keep(workload);
    return workload;
  }

  /** Lets reduces find the runs that this task will write. */
  void keep(Workload.Builder workload) {
    scratches.put(workload.getTask().getAttempt(), workload.getScratch());
  }

  TaskOutput map(List<List<Object>> records) throws IOException {
    return mapSplits(List.of(records));
  }

  TaskOutput mapSplits(List<List<List<Object>>> splits) throws IOException {
    var writer = ShuffleWriter.plain(layout, mapOf(splits.size()).build(), new TaskContext(memory));
    for (int split = 0; split < splits.size(); split++) {
      if (split > 0) {
        writer.sink().nextSplit();
      }
      splits.get(split).forEach(record -> emit(record, writer.sink()));
    }
    return writer.finish(0).build();
  }

  Workload reduceOf(int range, List<TaskOutput> maps) throws IOException {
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

  List<List<Object>> reduce(int range, List<TaskOutput> maps) throws IOException {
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

  static void emit(List<Object> record, RecordSink sink) {
    for (int field = 0; field < record.size(); field++) {
      if (record.get(field) instanceof String text) {
        sink.setText(field, text.getBytes(ISO_8859_1), 0, text.length());
      } else {
        sink.setNumber(field, (Long) record.get(field));
      }
    }
    sink.emit();
  }

  List<List<Object>> readAll(RecordCursor cursor) {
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

  Comparator<List<Object>> recordOrder() {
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

  static List<List<Object>> numbered(int count, int keys) {
    return IntStream.range(0, count)
        .mapToObj(i -> List.<Object>of("key " + i * 31 % keys, (long) i))
        .toList();
  }

  static Supplier<Object> numbers(SplittableRandom random) {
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
}
