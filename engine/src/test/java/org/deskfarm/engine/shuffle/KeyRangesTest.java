package org.deskfarm.engine.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.shuffle.Layout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.Layout.Type.TEXT;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A record is a text and a number, which are its group, and a number that orders the group. */
class KeyRangesTest {
  private static final Program PROGRAM = Program.getDefaultInstance();
  private static final Layout LAYOUT = new Layout(List.of(TEXT, NUMBER, NUMBER), 1, 2, 3);
  private static final char[] LETTERS = {0, 1, 'a', 0x80, 0xff};
  private static final MapTask WHOLE = MapTask.getDefaultInstance();

  private record Item(String text, long number, long place) {}

  private final Map<Long, Path> files = new HashMap<>();
  private LocalWorkloads workloads;
  private int partitions = 1;
  private long memory = 64 << 20;

  @BeforeEach
  void useFolder(@TempDir Path folder) {
    workloads = new LocalWorkloads(folder);
  }

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyBoundariesGiveTheWholePartitionAndPartNoGroup(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    partitions = random.nextInt(1, 4);
    memory = random.nextBoolean() ? memory : 400_000;
    String prefix = "p".repeat(List.of(0, 0, 3, 95, 200).get(random.nextInt(5)));
    List<MapOutput> whole = new ArrayList<>();
    List<List<Item>> inputs = new ArrayList<>();
    List<MapOutput> cut = new ArrayList<>();
    var boundaries = new TreeSet<>(KeyRanges.ORDER);
    for (int map = 0; map < 4; map++) {
      inputs.add(items(random, prefix, random.nextInt(1 << random.nextInt(8, 14))));
      whole.add(map(inputs.getLast(), WHOLE));
      cut.add(map(inputs.getLast(), MapTask.newBuilder().setWantedRanges(8).build()));
      cut.getLast().getBoundariesList().stream()
          .filter(_ -> random.nextInt(5) == 0)
          .forEach(boundaries::add);
      ByteString anyBytes = ByteString.copyFrom(prefix + text(random) + "\0", ISO_8859_1);
      boundaries.add(
          Boundary.newBuilder().setPartition(random.nextInt(partitions)).setKey(anyBytes).build());
    }
    var ranges = new KeyRanges(partitions, List.copyOf(boundaries));
    for (int late = 2; late < 4; late++) {
      cut.set(
          late, map(inputs.get(late), MapTask.newBuilder().addAllBoundaries(boundaries).build()));
    }

    assertThat(cut.stream().map(MapOutput::getDigest).toList())
        .isEqualTo(whole.stream().map(MapOutput::getDigest).toList());
    List<Item> joined = reduceAll(ranges, cut);
    assertThat(joined)
        .hasSize(inputs.stream().mapToInt(List::size).sum())
        .isEqualTo(reduceAll(new KeyRanges(partitions, List.of()), whole));
  }

  @Test
  void anEarlyMapCutsOnlyThePartitionsThatAreBig() throws IOException {
    partitions = 8;
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      items.add(new Item(i % 2 == 0 ? "hot" : "cold " + i, i, 0));
    }

    MapOutput output = map(items, MapTask.newBuilder().setWantedRanges(8).build());

    assertThat(output.getBoundariesCount()).isBetween(16, 19);
    assertThat(output.getBoundariesList().stream().map(Boundary::getPartition).distinct())
        .hasSize(1);
  }

  private static List<Item> items(SplittableRandom random, String prefix, int count) {
    long[] numbers = {Long.MIN_VALUE, -1, 0, 255, 256, Long.MAX_VALUE};
    return IntStream.range(0, count)
        .mapToObj(
            _ -> new Item(prefix + text(random), numbers[random.nextInt(6)], random.nextLong()))
        .toList();
  }

  private static String text(SplittableRandom random) {
    var text = new StringBuilder();
    random.ints(random.nextInt(5), 0, LETTERS.length).forEach(i -> text.append(LETTERS[i]));
    return text.toString();
  }

  private MapOutput map(List<Item> items, MapTask task) throws IOException {
    Workload.Builder workload = workloads.generator(PROGRAM, partitions, 0, 1).toBuilder();
    workload.getTaskBuilder().setMap(task);
    var writer = ShuffleWriter.plain(LAYOUT, workload.build(), new TaskContext(memory));
    for (Item item : items) {
      writer.sink().setText(0, item.text.getBytes(ISO_8859_1), 0, item.text.length());
      writer.sink().setNumber(1, item.number);
      writer.sink().setNumber(2, item.place);
      writer.sink().emit();
    }
    MapOutput output = writer.finish(0).getMap();
    long id = output.getObject().getId();
    files.put(id, Path.of(workload.getScratch(), ObjectIds.name(id)));
    return output;
  }

  private List<Item> reduceAll(KeyRanges ranges, List<MapOutput> maps) throws IOException {
    List<Item> all = new ArrayList<>();
    Set<Item> earlierGroups = new HashSet<>();
    for (int range = 0; range < ranges.count(); range++) {
      List<Item> items = reduce(ranges, range, maps);
      assertThat(items.stream().map(item -> new Item(item.text, item.number, 0)).distinct())
          .allMatch(earlierGroups::add);
      all.addAll(items);
    }
    return all;
  }

  private List<Item> reduce(KeyRanges ranges, int range, List<MapOutput> maps) throws IOException {
    Workload.Builder workload =
        workloads.reduce(PROGRAM, partitions, ranges.partition(range), List.of()).toBuilder();
    workload
        .getTaskBuilder()
        .getReduceBuilder()
        .setFrom(ranges.start(range).getKey())
        .setTo(ranges.end(range).getKey());
    for (MapOutput map : maps) {
      boolean late = map.getSectionBytesCount() > partitions + map.getBoundariesCount();
      KeyRanges sections = late ? ranges : new KeyRanges(partitions, map.getBoundariesList());
      long id = map.getObject().getId();
      int last = sections.before(ranges.end(range));
      for (int section = sections.at(ranges.start(range)); section <= last; section++) {
        workload.addExtents(
            ObjectIndex.extent(id, files.get(id), section, 1).toBuilder().setSection(section));
      }
    }
    List<Item> items = new ArrayList<>();
    try (var reader = new ShuffleReader(LAYOUT, workload.build(), new TaskContext(memory))) {
      for (RecordCursor cursor = reader.open(); cursor.next(); ) {
        var text = new String(cursor.bytes(), cursor.offset(0), cursor.length(0), ISO_8859_1);
        items.add(new Item(text, cursor.number(1), cursor.number(2)));
      }
      assertThat(reader.report(TaskOutput.newBuilder()).getRecordsRead()).isEqualTo(items.size());
    }
    return items;
  }
}
