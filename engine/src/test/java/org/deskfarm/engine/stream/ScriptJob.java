package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.shipped.Inventory;
import org.deskfarm.engine.shipped.ShippedFiles;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** A Streaming job whose tasks run one after another in the test's own process. */
final class ScriptJob {
  final Program.Builder program = Program.newBuilder().setMemoryBytes(200_000_000);
  final LogTail log = new LogTail();
  final Map<String, Long> counters = new TreeMap<>();
  final LocalWorkloads workloads;
  long sortBytes = 64 << 20;
  TaskContext context = new TaskContext(sortBytes);

  private final Path folder;
  private final Path shipped;

  ScriptJob(Path parent) throws IOException {
    folder = Files.createTempDirectory(parent, "job");
    workloads = new LocalWorkloads(folder);
    shipped = Files.createDirectory(folder.resolve("shipped"));
  }

  ScriptJob input(String content) throws IOException {
    return input("/in/data", content, 1 << 24);
  }

  ScriptJob input(String path, String content, int chunkSize) throws IOException {
    return input(path, content.getBytes(UTF_8), chunkSize);
  }

  ScriptJob input(String path, byte[] content, int chunkSize) throws IOException {
    workloads.put(path, new ByteArrayInputStream(content), chunkSize);
    return this;
  }

  ScriptJob ship(String name, String content) throws IOException {
    Path file = Files.writeString(folder.resolve("content"), content);
    ShippedFiles.install(ShippedFile.newBuilder().setName(name).build(), file, shipped, context);
    return this;
  }

  ScriptJob mapper(String command) {
    program.getStreamingBuilder().clearMapper().addAllMapper(CommandWords.split(command));
    return this;
  }

  ScriptJob combiner(String command) {
    program.getStreamingBuilder().addAllCombiner(CommandWords.split(command));
    return this;
  }

  ScriptJob reducer(String command) {
    program.getStreamingBuilder().addAllReducer(CommandWords.split(command));
    return this;
  }

  ScriptJob set(String name, String value) {
    program.putParameters(name, value);
    return this;
  }

  /** The job's part files. */
  List<String> run(int reducers) throws IOException {
    List<String> parts = new ArrayList<>();
    List<MapOutput> maps = new ArrayList<>();
    for (Workload map : workloads.maps(program.build(), reducers)) {
      TaskOutput output = run(map);
      maps.addAll(output.getRunsList());
      if (reducers == 0) {
        parts.add(text(output));
      }
    }
    for (int partition = 0; partition < reducers; partition++) {
      parts.add(text(run(workloads.reduce(program.build(), reducers, partition, maps))));
    }
    return parts;
  }

  TaskOutput run(Workload workload) throws IOException {
    context = new TaskContext(sortBytes);
    TaskOutput output = StreamingTasks.run(workload, new Inventory(shipped), context, log);
    output.getCountersMap().forEach((name, amount) -> counters.merge(name, amount, Long::sum));
    return output;
  }

  String text(TaskOutput output) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    workloads.copyOutput(output, bytes);
    return bytes.toString(UTF_8);
  }
}
