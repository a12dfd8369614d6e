package org.deskfarm.engine.stream;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.Source;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.shipped.ShippedFiles;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;

/** Tries a Streaming job on local files, with no cluster, through the code that peers run. */
public final class LocalStreaming {
  private final Path folder;
  private final Path installed;
  private final Task.Builder task;
  private final TaskContext context;
  private final LogTail log;

  /**
   * Runs one map and, unless {@code reducers} is 0, one reduce, and writes the job's lines.
   *
   * @param shipped with {@code path} naming a local file; no digest or manifest is needed
   * @param sampleRecords how many records to read in all, shared among the files
   * @return the counts and counters, or the failure; and the end of the scripts' standard error
   */
  public static TaskResult run(
      Program program,
      List<ShippedFile> shipped,
      List<Path> inputs,
      int reducers,
      long sampleRecords,
      OutputStream out)
      throws IOException, InterruptedException {
    List<Source> sources = new ArrayList<>();
    for (Path input : inputs) {
      sources.add(Source.ofFile(input));
    }
    long recordsPerFile = Math.ceilDiv(sampleRecords, Math.max(1, sources.size()));
    TaskResult.Builder result = TaskResult.newBuilder();
    LogTail log = new LogTail();
    Path folder = Files.createTempDirectory("deskfarm-local-");
    try {
      LocalStreaming local = new LocalStreaming(folder, program, Math.min(reducers, 1), log);
      local.install(shipped);
      result.setOutput(local.runJob(sources, recordsPerFile, out));
    } catch (TaskException e) {
      if (e.getCause() instanceof InterruptedException interruption) {
        throw interruption;
      }
      result.setFailure(e.failure());
    } finally {
      Folders.delete(folder);
    }
    return result.setLog(log.text()).build();
  }

  private LocalStreaming(Path folder, Program program, int reducers, LogTail log)
      throws IOException {
    this.folder = folder;
    this.log = log;
    installed = Files.createDirectory(folder.resolve("shipped"));
    context =
        new TaskContext(Math.min(program.getMemoryBytes(), Runtime.getRuntime().maxMemory()) / 2);
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    task =
        Task.newBuilder()
            .setAttempt(ObjectIds.first(1))
            .setUser(System.getProperty("user.name"))
            .setProgram(program)
            .setKey(ByteString.copyFrom(key))
            .setReducers(reducers);
  }

  private void install(List<ShippedFile> shipped) throws IOException {
    for (ShippedFile file : shipped) {
      Path content = Files.createTempFile(folder, "content-", "");
      Files.copy(Path.of(file.getPath()), content, StandardCopyOption.REPLACE_EXISTING);
      ShippedFiles.install(file, content, installed, context);
    }
  }

  private TaskOutput runJob(List<Source> sources, long recordsPerFile, OutputStream out)
      throws IOException {
    Workload map = workload("map", task.setMap(MapTask.getDefaultInstance())).build();
    StreamingTasks mapping = new StreamingTasks(map, installed, context, log);
    if (task.getReducers() == 0) {
      return mapping
          .mapOnly(sources, recordsPerFile, out)
          .putAllCounters(context.counters())
          .build();
    }
    TaskOutput.Builder mapped = mapping.mapIntoShuffle(sources, recordsPerFile);
    long id = mapped.getMap().getObject().getId();
    Workload reduce =
        workload("reduce", task.setReduce(ReduceTask.getDefaultInstance()))
            .addExtents(ObjectIndex.extent(id, Path.of(map.getScratch(), ObjectIds.name(id)), 0, 1))
            .build();
    return new StreamingTasks(reduce, installed, context, log)
        .reduce(out)
        .setInputRecords(mapped.getInputRecords())
        .putAllCounters(context.counters())
        .build();
  }

  private Workload.Builder workload(String name, Task.Builder stage) throws IOException {
    return Workload.newBuilder()
        .setTask(stage)
        .setScratch(Files.createDirectory(folder.resolve(name)).toString());
  }
}
