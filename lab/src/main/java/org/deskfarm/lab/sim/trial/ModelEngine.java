package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.format.GroupSummaries;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.GroupSummary;
import org.deskfarm.format.wire.KeySample;
import org.deskfarm.format.wire.LeftFile;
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

  /** A check stores nothing. */
  TaskOutput map(boolean check) {
    MapTask map = task.getMap();
    if (task.getProgram().getShares() > 0) {
      return mapItems();
    }
    Code code = Code.of(task.getProgram());
    List<List<Long>> splits =
        map.getGenerators() > 0
            ? List.of(List.of(Code.generated(map.getIndex())))
            : map.getSplitsList().stream().map(this::records).toList();
    var output = TaskOutput.newBuilder();
    List<Row> rows = new ArrayList<>();
    for (List<Long> split : splits) {
      String path =
          map.getGenerators() > 0 ? "" : map.getSplits(output.getSplitHashesCount()).getPath();
      List<Row> emitted =
          task.getProgram().hasStage()
              ? ofStage(map.getSplits(output.getSplitHashesCount()))
              : split.stream().map(record -> new Row(key(code, record, path), record, 0)).toList();
      output.addSplitHashes(hash(emitted));
      rows.addAll(emitted);
    }
    output.setInputRecords(rows.size()).setEmittedBytes((long) rows.size() * Contents.RECORD_BYTES);
    output.putCounters(Code.COUNTER, rows.size());
    if (map.getSampleKeys() > 0) {
      return sample(rows);
    } else if (check) {
      return output.build();
    }
    return (task.getReducers() == 0 ? part(output, rows) : shuffle(output, rows)).build();
  }

  /** One with no records, if the job keeps any. */
  List<LeftFile> keptFiles() {
    if (task.getProgram().getStreaming().getKeepFilesCount() == 0
        || task.getMap().getSampleKeys() > 0) {
      return List.of();
    }
    long id = task.getAttempt() + ObjectIds.PER_ATTEMPT * 3 / 4;
    var file = LeftFile.newBuilder().setName("model.out");
    file.addChunksBuilder()
        .setObject(contents.create(id, task.getJob(), Purpose.FILE, List.of()))
        .setLength(1);
    return List.of(file.build());
  }

  /** It stops early now and then, as for items that prove slow. */
  private TaskOutput mapItems() {
    List<Split> shares = task.getMap().getSplitsList();
    boolean stops = task.getMap().getMayStopEarly() && random.nextInt(3) == 0;
    int done = stops ? 1 + random.nextInt(shares.size()) : shares.size();
    var output = TaskOutput.newBuilder().setInputRecords(done).setSplitsLeft(shares.size() - done);
    return part(output, shares.stream().limit(done).map(ModelQuery::item).toList()).build();
  }

  /** Reads one section of each run that was gathered, as a real reduce does. */
  TaskOutput reduce(int section, List<FetchPlanner.Want> runs) {
    ReduceTask order = task.getReduce();
    if (order.getMerges()) {
      return merge(order.getSummariesList());
    }
    List<Piece> pieces = new ArrayList<>();
    runs.forEach(run -> pieces.add(new Piece(run.object(), section, run.digest())));
    order.getBaseList().forEach(run -> pieces.add(Piece.of(run)));
    var output = TaskOutput.newBuilder();
    if (order.hasFold()) {
      List<Piece> old =
          pieces.stream()
              .filter(piece -> !order.getFold().getApartList().contains(piece.digest))
              .toList();
      TaskOutput.Builder fold = output.getFoldBuilder();
      List<Row> rows =
          read(old, fold).stream().map(row -> new Row(row.key(), row.record(), 0)).toList();
      addRun(
          fold,
          task.getAttempt() + ObjectIds.PER_ATTEMPT / 2,
          Band.newBuilder().setRanges(1).build(),
          rows);
      pieces.removeAll(old);
      pieces.add(Piece.of(fold.getRuns(0)));
    }
    List<Row> rows = read(pieces, output);
    order.getSplitGroupsList().forEach(group -> summarize(group, rows, output));
    return part(output, rows).build();
  }

  /** Takes the group's rows out. Its summary lists their records, for the merge to write. */
  private void summarize(ByteString group, List<Row> rows, TaskOutput.Builder output) {
    List<Row> segment = rows.stream().filter(row -> row.key() == group.byteAt(0)).toList();
    if (rows.removeAll(segment)) {
      ByteBuffer records = ByteBuffer.allocate(segment.size() * Long.BYTES);
      segment.forEach(row -> records.putLong(row.record()));
      long id = task.getAttempt() + output.getSummariesCount();
      output
          .addSummariesBuilder()
          .setId(id)
          .setGroup(group)
          .setDigest(hash(segment))
          .setSealed(ByteString.copyFrom(records.flip()));
    }
  }

  private TaskOutput merge(List<GroupSummary> summaries) {
    List<Row> rows = new ArrayList<>();
    for (GroupSummary summary : summaries) {
      for (ByteBuffer records = summary.getSealed().asReadOnlyByteBuffer();
          records.hasRemaining(); ) {
        rows.add(new Row(task.getReduce().getSplitGroups(0).byteAt(0), records.getLong(), 0));
      }
    }
    return part(TaskOutput.newBuilder().setPiecesDigest(GroupSummaries.digest(summaries)), rows)
        .build();
  }

  private record Piece(long object, int section, long digest) {
    static Piece of(MapOutput base) {
      return new Piece(base.getObject().getId(), 0, base.getDigest());
    }
  }

  /** Returns the pieces' rows in order, and notes what was read. */
  private List<Row> read(List<Piece> pieces, TaskOutput.Builder output) {
    List<Row> rows = new ArrayList<>();
    for (Piece piece : pieces) {
      contents.rows(piece.object).stream()
          .filter(row -> row.section() == piece.section && inRange(row))
          .forEach(rows::add);
    }
    rows.sort(Comparator.comparingInt(Row::key));
    output
        .setPiecesDigest(pieces.stream().mapToLong(Piece::digest).sum())
        .setRecordsRead(rows.size())
        .setRecordsHash(hash(rows));
    return rows;
  }

  private int key(Code code, long record, String path) {
    return code.kind() == Code.Kind.NAMED
        ? Code.namedKey(record, path, task.getProgram().getParametersMap())
        : code.key(record, random);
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
    return rows(split).stream().map(Row::record).toList();
  }

  private List<Row> ofStage(Split split) {
    return ModelQuery.map(task, split, rows(split), contents, random);
  }

  private List<Row> rows(Split split) {
    List<Long> chunks = Books.objects(split.getChunksList().stream());
    List<Row> all =
        (split.getWholeFile() ? chunks : chunks.subList(0, 1))
            .stream()
                .flatMap(id -> contents.rows(id).stream())
                .sorted(Comparator.comparingLong(Row::record))
                .toList();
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
        addRun(output, task.getAttempt(), band, placed.subList(0, cut));
      }
      addRun(output, task.getAttempt(), band, placed.subList(cut, placed.size()));
    }
    return output;
  }

  private void addRun(TaskOutput.Builder output, long firstId, Band band, List<Row> rows) {
    long id = firstId + output.getRunsCount();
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
    if (task.getProgram().hasStage()) {
      output.setUnpackedBytes((long) rows.size() * Contents.RECORD_BYTES);
    }
    return output.setOutputRecords(rows.size()).setWholeLines(rows.size());
  }

  private Boundary place(Row row) {
    byte[] key = {(byte) row.key(), (byte) row.record()};
    var place = Boundary.newBuilder().setPartition(row.key() % task.getReducers());
    return task.getProgram().getDivisibleGroups()
        ? place.setKey(ByteString.copyFrom(key)).setGroupBytes(1).build()
        : place.setKey(ByteString.copyFrom(key, 0, 1)).build();
  }

  private boolean inRange(Row row) {
    ReduceTask reduce = task.getReduce();
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    ByteString key = place(row).getKey();
    return order.compare(key, reduce.getFrom()) >= 0
        && (reduce.getTo().isEmpty() || order.compare(key, reduce.getTo()) < 0);
  }
}
