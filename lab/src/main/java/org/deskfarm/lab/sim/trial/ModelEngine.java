package org.deskfarm.lab.sim.trial;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Purpose;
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
    List<Row> rows = records.map(record -> new Row(code.key(record, random), record)).toList();
    var output = TaskOutput.newBuilder().setInputRecords(rows.size());
    return (task.getReducers() == 0 ? part(output, rows) : shuffle(output, rows)).build();
  }

  TaskOutput reduce(List<WinningMap> pieces) {
    List<Row> rows =
        pieces.stream()
            .flatMap(piece -> contents.rows(piece.getObject()).stream())
            .filter(row -> partition(row) == task.getReduce().getPartition())
            .sorted(Comparator.comparingLong(Row::key))
            .toList();
    long digest = pieces.stream().mapToLong(WinningMap::getDigest).sum();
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
    long[] sizes = new long[task.getReducers()];
    long digest = 0;
    for (Row row : rows) {
      sizes[partition(row)] += Contents.RECORD_BYTES;
      digest += ObjectIds.hash(ObjectIds.hash(row.record()) + row.key());
    }
    output
        .getMapBuilder()
        .setObject(contents.create(task.getAttempt(), task.getJob(), Purpose.MAP_OUTPUT, rows))
        .setDigest(digest)
        .addAllSectionBytes(Arrays.stream(sizes).boxed().toList());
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
          .setLine(1 + from);
    }
    return output.setOutputRecords(rows.size());
  }

  private int partition(Row row) {
    return (int) (row.key() % task.getReducers());
  }
}
