package org.deskfarm.engine.job;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/**
 * Stands in for a cluster: it stores files as objects in one folder, and makes the workloads that
 * peers would make. The caller runs them, and deletes the folder.
 */
public final class LocalWorkloads {
  private final Path folder;
  private final byte[] key = new byte[32];
  private final List<NamedFile> files = new ArrayList<>();
  private long nextObject = ObjectIds.first(1);
  private long nextAttempt = ObjectIds.first(2);

  public LocalWorkloads(Path folder) {
    this.folder = folder;
    new SecureRandom().nextBytes(key);
  }

  /** Adds an input file. */
  public void put(String path, InputStream content, int chunkSize) throws IOException {
    Manifest.Builder manifest = Manifest.newBuilder().setKey(ByteString.copyFrom(key));
    ChunkCutter cutter = new ChunkCutter(chunkSize, cut -> manifest.addChunks(store(cut)));
    cutter.readFrom(content);
    cutter.close();
    manifest.setSize(cutter.size()).setIndivisible(cutter.indivisible());
    files.add(NamedFile.newBuilder().setPath(path).setManifest(manifest).build());
  }

  /** A map for each chunk in which a record starts. */
  public List<Workload> maps(Program program, int reducers) throws IOException {
    List<Workload> maps = new ArrayList<>();
    for (NamedFile file : files) {
      for (int index = 0; index < file.getManifest().getChunksCount(); index++) {
        Split split = Splits.of(file, index, program.getRecords()).build();
        if (split.getChunksCount() > 0) {
          maps.add(map(program, reducers, maps.size(), split));
        }
      }
    }
    return maps;
  }

  /** One of the maps of a job that has no input. */
  public Workload generator(Program program, int reducers, int index, int generators)
      throws IOException {
    MapTask.Builder map = mapTask(reducers, index).setGenerators(generators);
    return workload(task(program, reducers).setMap(map)).build();
  }

  /** The reduce of one partition of these maps' runs. */
  public Workload reduce(Program program, int reducers, int partition, List<MapOutput> runs)
      throws IOException {
    return reduce(
        program, reducers, ReduceTask.newBuilder().setPartition(partition), partition, runs);
  }

  Workload reduce(
      Program program, int reducers, ReduceTask.Builder order, int range, List<MapOutput> runs)
      throws IOException {
    Workload.Builder workload = workload(task(program, reducers).setReduce(order));
    for (MapOutput run : runs) {
      long id = run.getObject().getId();
      Extent extent = ObjectIndex.extent(id, outputFile(id), range, 1);
      workload.addExtents(extent.toBuilder().setSection(range).setDigest(run.getDigest()));
    }
    return workload.build();
  }

  /** The same map, for these ranges. */
  static Workload cut(Workload map, KeyRanges ranges) {
    Workload.Builder cut = map.toBuilder();
    cut.getTaskBuilder()
        .getMapBuilder()
        .addAllBoundaries(ranges.boundaries())
        .getBandsBuilder(0)
        .setRanges(ranges.count());
    return cut.build();
  }

  /** Copies a task's part of the job's output. */
  public void copyOutput(TaskOutput output, OutputStream to) throws IOException {
    try (ExtentFiles open = new ExtentFiles()) {
      for (Chunk chunk : output.getChunksList()) {
        long id = chunk.getObject().getId();
        Extent extent = ObjectIndex.extent(id, outputFile(id), Cut.BODY_SECTION, 1);
        open.open(extent, key, Cut.BODY_SECTION).asStream().transferTo(to);
      }
    }
  }

  private Chunk store(Cut cut) throws IOException {
    long id = nextObject++;
    try {
      return cut.seal(id, key, inputFile(id));
    } finally {
      cut.release();
    }
  }

  private Workload map(Program program, int reducers, int index, Split split) throws IOException {
    Workload.Builder workload =
        workload(
            task(program, reducers)
                .setMap(mapTask(reducers, index).addSplits(split).addSplitNumbers(index)));
    for (Chunk chunk : split.getChunksList()) {
      long id = chunk.getObject().getId();
      workload.addExtents(ObjectIndex.extent(id, inputFile(id), Cut.HEAD_SECTION, 2));
    }
    return workload.build();
  }

  /** Each partition is one range, and they are all one band. */
  private static MapTask.Builder mapTask(int reducers, int index) {
    MapTask.Builder map = MapTask.newBuilder().setIndex(index);
    return reducers == 0 ? map : map.addBands(Band.newBuilder().setRanges(reducers));
  }

  private Task.Builder task(Program program, int reducers) {
    nextAttempt += ObjectIds.PER_ATTEMPT;
    return Task.newBuilder()
        .setAttempt(nextAttempt)
        .setProgram(program)
        .setKey(ByteString.copyFrom(key))
        .setReducers(reducers);
  }

  private Workload.Builder workload(Task.Builder task) throws IOException {
    Path scratch = Files.createDirectory(scratch(task.getAttempt()));
    return Workload.newBuilder().setTask(task).setScratch(scratch.toString());
  }

  private Path scratch(long attempt) {
    return folder.resolve("attempt-" + ObjectIds.name(attempt));
  }

  private Path inputFile(long id) {
    return folder.resolve(ObjectIds.name(id));
  }

  private Path outputFile(long id) {
    return scratch(id - id % ObjectIds.PER_ATTEMPT).resolve(ObjectIds.name(id));
  }
}
