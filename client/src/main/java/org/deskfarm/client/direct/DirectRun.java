package org.deskfarm.client.direct;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.Crew;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.JoinedFile;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.DirectTask;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageSize;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.StageSources;

/** Takes one direct query through its stages. They are cut, and their tasks run, as a job's are. */
final class DirectRun {
  /** Then it is given up, whatever its hosts are doing. */
  private static final long MOST_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MOST_REDUCES = 16;
  private static final int MOST_TASKS_AT_ONCE = 16;
  private static final long MAP_BYTES = 2L * ChunkCutter.DEFAULT_CHUNK_SIZE;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final DirectPlan query;
  private final HostChoice hosts;
  private final HostCalls calls;
  private final ByteString key;
  private final long deadline = System.nanoTime() + MOST_NANOS;
  private final HeldObjects held = new HeldObjects();
  private final Map<Integer, StageSize> sizes = new HashMap<>();
  private final Map<Integer, ScannedFile> intermediates = new HashMap<>();

  DirectRun(DirectPlan query, HostChoice hosts, HostCalls calls) {
    this.query = query;
    this.hosts = hosts;
    this.calls = calls;
    byte[] random = new byte[32];
    RANDOM.nextBytes(random);
    key = ByteString.copyFrom(random);
  }

  InputStream run() throws IOException, InterruptedException {
    while (deadline - System.nanoTime() > 0) {
      for (QueryStage stage : Cutter.ready(query.plan, sizes)) {
        List<TaskOutput> parts = run(stage.getProgram());
        var rows = JoinedFile.of(parts).setKey(key).clearJoined().clearIndivisible();
        if (stage.getProgram().getAnswer()) {
          return held.blocks(rows.getChunksList(), key);
        }
        NamedFile file = NamedFile.newBuilder().setManifest(rows).build();
        intermediates.put(stage.getNumber(), new ScannedFile(file, new BitSet()));
        sizes.put(
            stage.getNumber(),
            StageSize.newBuilder()
                .setRows(sum(parts, TaskOutput::getOutputRecords))
                .setBytes(sum(parts, TaskOutput::getUnpackedBytes))
                .build());
      }
    }
    throw new NeedsJob("it takes too long");
  }

  private List<TaskOutput> run(SqlProgram program) throws IOException, InterruptedException {
    int reduces = program.hasReduce() ? Math.max(1, program.getPartitions()) : 0;
    if (reduces > MOST_REDUCES) {
      throw new NeedsJob("it has too many reduces");
    }
    Task common = common(program).setReducers(reduces).build();
    List<DirectTask.Builder> maps = new ArrayList<>();
    for (List<Split> splits : sharedOut(splits(program))) {
      DirectTask.Builder map = DirectTask.newBuilder().setTask(common);
      map.getTaskBuilder().getMapBuilder().addAllSplits(splits);
      if (reduces > 0) {
        map.getTaskBuilder().getMapBuilder().addBandsBuilder().setRanges(reduces);
      }
      maps.add(map);
    }
    List<TaskOutput> mapped = runAll(maps);
    return reduces == 0
        ? mapped
        : reduce(common, mapped.stream().flatMap(map -> map.getRunsList().stream()).toList());
  }

  private List<TaskOutput> reduce(Task common, List<MapOutput> runs)
      throws IOException, InterruptedException {
    List<DirectTask.Builder> reduces = new ArrayList<>();
    for (int range = 0; range < common.getReducers(); range++) {
      DirectTask.Builder reduce = DirectTask.newBuilder().setTask(common);
      reduce.getTaskBuilder().getReduceBuilder().setPartition(range);
      for (MapOutput run : runs) {
        reduce.addPieces(held.carry(run.getObject().getId(), range, 1, reduce).setSection(range));
      }
      reduces.add(reduce);
    }
    List<TaskOutput> reduced = runAll(reduces);
    if (sum(reduced, TaskOutput::getRecordsRead) != sum(runs, MapOutput::getRecords)
        || sum(reduced, TaskOutput::getRecordsHash) != sum(runs, MapOutput::getRecordsHash)) {
      throw new NeedsJob("its reduces did not read what its maps sent");
    }
    return reduced;
  }

  /** What all the stage's tasks have, its broadcasts among it. */
  private Task.Builder common(SqlProgram program) {
    Task.Builder task = Task.newBuilder().setKey(key);
    task.getProgramBuilder()
        .getStageBuilder()
        .setSql(program)
        .addAllTables(query.plan.getTablesList());
    Map<String, SqlSource> broadcasts = new LinkedHashMap<>();
    StageSources.of(program)
        .filter(SqlSource::getBroadcast)
        .forEach(source -> broadcasts.put(StageSources.name(source), source));
    broadcasts.forEach(
        (name, source) -> {
          for (ScannedFile each : files(source)) {
            task.addShippedBuilder()
                .setName(name)
                .setPath(each.file().getPath())
                .setSnapshotDepth(each.file().getSnapshotDepth())
                .setManifest(each.file().getManifest());
          }
        });
    return task;
  }

  /** A fragment with nothing to share has one split with no chunks, so that it runs once. */
  private List<Split> splits(SqlProgram program) {
    List<Split> all = new ArrayList<>();
    for (int fragment = 0; fragment < program.getMapsCount(); fragment++) {
      List<Split> own =
          StageSources.shared(program.getMaps(fragment)).stream()
              .flatMap(source -> files(source).stream())
              .flatMap(file -> file.splits().stream())
              .toList();
      for (Split split : own.isEmpty() ? List.of(Split.getDefaultInstance()) : own) {
        all.add(split.toBuilder().setFragment(fragment).build());
      }
    }
    return all;
  }

  /** A chunk's worth is one map. More is shared among the holders, in maps of about two chunks. */
  private List<List<Split>> sharedOut(List<Split> splits) {
    if (sum(splits, DirectRun::bytes) <= ChunkCutter.DEFAULT_CHUNK_SIZE) {
      return List.of(splits);
    }
    List<List<Split>> maps = new ArrayList<>();
    Map<Optional<Contact>, List<Split>> open = new HashMap<>();
    for (Split split : splits) {
      Optional<Contact> host = hosts.forReading(Splits.read(split)).stream().findFirst();
      List<Split> map = open.get(host);
      if (map == null || sum(map, DirectRun::bytes) + bytes(split) > MAP_BYTES) {
        map = new ArrayList<>();
        open.put(host, map);
        maps.add(map);
      }
      map.add(split);
    }
    return maps;
  }

  private List<TaskOutput> runAll(List<DirectTask.Builder> tasks)
      throws IOException, InterruptedException {
    if (tasks.size() == 1) {
      return List.of(run(tasks.getFirst()));
    }
    var outputs = new TaskOutput[tasks.size()];
    try (var crew = new Crew(MOST_TASKS_AT_ONCE)) {
      for (int at : IntStream.range(0, tasks.size()).toArray()) {
        crew.start(1, () -> outputs[at] = run(tasks.get(at)));
      }
      crew.finish();
    }
    return Arrays.asList(outputs);
  }

  private TaskOutput run(DirectTask.Builder request) throws IOException {
    Task task = request.getTask();
    List<Chunk> read =
        Stream.concat(
                task.getMap().getSplitsList().stream().flatMap(Splits::read),
                task.getShippedList().stream()
                    .flatMap(file -> file.getManifest().getChunksList().stream()))
            .toList();
    for (long id : read.stream().map(chunk -> chunk.getObject().getId()).distinct().toList()) {
      if (held.has(id)) {
        request.addChunks(held.carry(id, 0, 2, request));
      }
    }
    return held.keep(
        calls.run(
            request.setCircle(hosts.circle()).build(), hosts.forReading(read.stream()), deadline));
  }

  private List<ScannedFile> files(SqlSource source) {
    return source.hasTable()
        ? query.table(source.getTable())
        : List.of(requireNonNull(intermediates.get(source.getStage())));
  }

  private static long bytes(Split split) {
    return sum(split.getChunksList(), Chunk::getLength);
  }

  private static <T> long sum(List<T> items, ToLongFunction<T> amount) {
    return items.stream().mapToLong(amount).sum();
  }
}
