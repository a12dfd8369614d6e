package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.deskfarm.core.node.FetchPlanner;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.KeySample;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.lab.sim.trial.Contents.Row;

/** What a task computes. A map gives each record a key, and a reduce sorts its records by key. */
record ModelEngine(Task task, Contents contents, RandomGenerator random) {
  private static final int ROWS_PER_CHUNK = 12;
  private static final int ROWS_PER_RUN = 10;

  TaskOutput map() {
    MapTask map = task.getMap();
    Code code = Code.of(task.getProgram());
    List<List<Long>> splits =
        map.getGenerators() > 0
            ? List.of(List.of(Code.generated(map.getIndex())))
            : map.getSplitsList().stream().map(this::records).toList();
    var output = TaskOutput.newBuilder();
    List<Row> rows = new ArrayList<>();
    for (List<Long> split : splits) {
      List<Row> emitted =
          split.stream().map(record -> new Row(code.key(record, random), record, 0)).toList();
      output.addSplitHashes(hash(emitted));
      rows.addAll(emitted);
    }
    output.setInputRecords(rows.size()).setEmittedBytes((long) rows.size() * Contents.RECORD_BYTES);
    output.putCounters(Code.COUNTER, rows.size());
    if (map.getSampleKeys() > 0) {
      return sample(rows);
    }
    return (task.getReducers() == 0 ? part(output, rows) : shuffle(output, rows)).build();
  }

  /** Reads one section of each run that was gathered, as a real reduce does. */
  TaskOutput reduce(int section, List<FetchPlanner.Want> runs) {
    List<Row> rows = new ArrayList<>();
    for (FetchPlanner.Want run : runs) {
      contents.rows(run.object()).stream()
          .filter(row -> row.section() == section && inRange(row))
          .forEach(rows::add);
    }
    rows.sort(Comparator.comparingInt(Row::key));
    var output =
        TaskOutput.newBuilder()
            .setPiecesDigest(runs.stream().mapToLong(FetchPlanner.Want::digest).sum())
            .setRecordsRead(rows.size())
            .setRecordsHash(hash(rows));
    return part(output, rows).build();
  }

  private TaskOutput sample(List<Row> rows) {
    long bytes = (long) rows.size() * Contents.RECORD_BYTES;
    var sample =
        KeySample.newBuilder()
            .setInputBytes(task.getMap().getGenerators() > 0 ? 0 : bytes)
            .setEmittedBytes(bytes);
    rows.stream().map(this::place).sorted(KeyRanges.ORDER).forEach(sample::addKeys);
    return TaskOutput.newBuilder().setSample(sample).build();
  }

  private static long hash(List<Row> rows) {
    return rows.stream()
        .mapToLong(row -> ObjectIds.hash(ObjectIds.hash(row.record()) + row.key()))
        .sum();
  }

  private List<Long> records(Split split) {
    List<Long> chunks = Books.objects(split.getChunksList().stream());
    List<Long> all = contents.records(split.getWholeFile() ? chunks : chunks.subList(0, 1));
    return all.subList(
        all.size() * split.getSlice() / split.getSlices(),
        all.size() * (split.getSlice() + 1) / split.getSlices());
  }

  private TaskOutput.Builder shuffle(TaskOutput.Builder output, List<Row> rows) {
    var ranges = new KeyRanges(task.getReducers(), task.getMap().getBoundariesList());
    for (Band band : task.getMap().getBandsList()) {
      List<Row> placed =
          rows.stream()
              .map(
                  row ->
                      new Row(
                          row.key(), row.record(), ranges.at(place(row)) - band.getFirstRange()))
              .filter(row -> row.section() >= 0 && row.section() < band.getRanges())
              .toList();
      // A large output doesn't fit one run.
      int cut = placed.size() > ROWS_PER_RUN ? ROWS_PER_RUN : 0;
      if (cut > 0) {
        addRun(output, band, placed.subList(0, cut));
      }
      addRun(output, band, placed.subList(cut, placed.size()));
    }
    return output;
  }

  private void addRun(TaskOutput.Builder output, Band band, List<Row> rows) {
    long id = task.getAttempt() + output.getRunsCount();
    MapOutput.Builder run =
        output
            .addRunsBuilder()
            .setBand(band.getNumber())
            .setObject(contents.create(id, task.getJob(), Purpose.MAP_OUTPUT, rows))
            .setDigest(hash(rows))
            .setRecords(rows.size())
            .setRecordsHash(hash(rows))
            .addAllSectionBytes(Collections.nCopies(band.getRanges(), 0L));
    rows.forEach(
        row ->
            run.setSectionBytes(
                row.section(), run.getSectionBytes(row.section()) + Contents.RECORD_BYTES));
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
