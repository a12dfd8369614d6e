package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.WinningMap;
import org.deskfarm.lab.sim.trial.Contents.Row;

/** What a task computes. A map gives each record a key, and a reduce sorts its records by key. */
record ModelEngine(Task task, Contents contents, RandomGenerator random) {
  private static final int ROWS_PER_CHUNK = 12;

  TaskOutput map() {
    MapTask map = task.getMap();
    Code code = Code.of(task.getProgram());
    Stream<Long> records =
        map.getGenerators() > 0
            ? Stream.of(Code.generated(map.getIndex()))
            : map.getSplitsList().stream().flatMap(split -> records(split).stream());
    List<Row> rows = records.map(record -> new Row(code.key(record, random), record, 0)).toList();
    var output = TaskOutput.newBuilder().setInputRecords(rows.size());
    return (task.getReducers() == 0 ? part(output, rows) : shuffle(output, rows)).build();
  }

  /** Reads only the sections that the leader named for the range, as a real reduce does. */
  TaskOutput reduce(int range, List<WinningMap> maps) {
    List<Row> rows = new ArrayList<>();
    for (WinningMap map : maps) {
      boolean early = map.getFirstSectionCount() > 0;
      int first = early ? map.getFirstSection(range) : range;
      int last = early ? map.getLastSection(range) : range;
      contents.rows(map.getObject()).stream()
          .filter(row -> row.section() >= first && row.section() <= last && inRange(row))
          .forEach(rows::add);
    }
    rows.sort(Comparator.comparingInt(Row::key));
    long digest = maps.stream().mapToLong(WinningMap::getDigest).sum();
    return part(TaskOutput.newBuilder().setPiecesDigest(digest), rows).build();
  }

  private List<Long> records(Split split) {
    List<Long> chunks = Books.objects(split.getChunksList().stream());
    List<Long> all = contents.records(split.getWholeFile() ? chunks : chunks.subList(0, 1));
    return all.subList(
        all.size() * split.getSlice() / split.getSlices(),
        all.size() * (split.getSlice() + 1) / split.getSlices());
  }

  private TaskOutput.Builder shuffle(TaskOutput.Builder output, List<Row> rows) {
    MapOutput.Builder map = output.getMapBuilder();
    List<Boundary> boundaries = task.getMap().getBoundariesList();
    if (task.getMap().getWantedRanges() > 0) {
      boundaries =
          rows.stream()
              .filter(_ -> random.nextBoolean())
              .map(this::place)
              .distinct()
              .sorted(KeyRanges.ORDER)
              .toList();
      map.addAllBoundaries(boundaries);
    }
    var sections = new KeyRanges(task.getReducers(), boundaries);
    map.addAllSectionBytes(Collections.nCopies(sections.count(), 0L));
    List<Row> placed = new ArrayList<>();
    for (Row row : rows) {
      int section = sections.at(place(row));
      placed.add(new Row(row.key(), row.record(), section));
      map.setSectionBytes(section, map.getSectionBytes(section) + Contents.RECORD_BYTES);
      map.setDigest(map.getDigest() + ObjectIds.hash(ObjectIds.hash(row.record()) + row.key()));
    }
    map.setObject(contents.create(task.getAttempt(), task.getJob(), Purpose.MAP_OUTPUT, placed));
    return output;
  }

  private TaskOutput.Builder part(TaskOutput.Builder output, List<Row> rows) {
    for (int from = 0; from < rows.size(); from += ROWS_PER_CHUNK) {
      List<Row> some = rows.subList(from, Math.min(rows.size(), from + ROWS_PER_CHUNK));
      long id = task.getAttempt() + output.getChunksCount();
      output
          .addChunksBuilder()
          .setObject(contents.create(id, task.getJob(), Purpose.FILE, some))
          .setOffset((long) from * Contents.RECORD_BYTES)
          .setLength(some.size() * Contents.RECORD_BYTES)
          .setLine(1L + from);
    }
    return output.setOutputRecords(rows.size()).setWholeLines(rows.size());
  }

  private Boundary place(Row row) {
    return Boundary.newBuilder()
        .setPartition(row.key() % task.getReducers())
        .setKey(ByteString.copyFrom(new byte[] {(byte) row.key()}))
        .build();
  }

  private boolean inRange(Row row) {
    ReduceTask reduce = task.getReduce();
    return (reduce.getFrom().isEmpty() || row.key() >= reduce.getFrom().byteAt(0))
        && (reduce.getTo().isEmpty() || row.key() < reduce.getTo().byteAt(0));
  }
}
