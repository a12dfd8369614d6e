package org.deskfarm.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.deskfarm.api.Job;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.GroupSummaries;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/**
 * Runs a job on the calling thread with no cluster, for unit tests. It is the real engine, so the
 * job is read, sorted and combined as it will be at night. Input and output are held in memory. As
 * on a cluster, the job has its own copy of its classes, and none of deskfarm's libraries.
 *
 * <pre>{@code
 * var result = LocalJob.of(WordCount.class).input("a.txt", "to be or not to be").run();
 * assertThat(result.lines()).containsExactly("be\t2", "not\t1", "or\t1", "to\t2");
 * }</pre>
 */
public final class LocalJob {
  /** The job's output: one string for each part file. */
  public record Result(List<String> parts, Map<String, Long> counters) {
    /** The lines of all the parts, in order. */
    public List<String> lines() {
      return parts.stream().flatMap(String::lines).toList();
    }
  }

  private final Class<? extends Job> type;
  private final ClassLoader loader;
  private final Map<String, byte[]> inputs = new LinkedHashMap<>();
  private final Map<String, String> parameters = new TreeMap<>();
  private int reducers = 1;
  private int generators = 1;
  private int cuts;
  private int chunkSize = ChunkCutter.DEFAULT_CHUNK_SIZE;
  private long memoryBytes = 64 << 20;

  private LocalJob(Class<? extends Job> type) {
    this.type = type;
    loader = LocalJobLoader.of(type);
  }

  public static LocalJob of(Class<? extends Job> type) {
    return new LocalJob(type);
  }

  public LocalJob input(String path, String content) {
    inputs.put(path, content.getBytes(UTF_8));
    return this;
  }

  public LocalJob input(Path file) throws IOException {
    inputs.put(file.toString(), Files.readAllBytes(file));
    return this;
  }

  public LocalJob parameter(String name, String value) {
    parameters.put(name, value);
    return this;
  }

  /** One by default, or none if the job declares no fields. */
  public LocalJob reducers(int count) {
    reducers = count;
    return this;
  }

  /** How many tasks a job with no input has. One by default. */
  public LocalJob generators(int count) {
    generators = count;
    return this;
  }

  /** Each chunk gets a map of its own, so small chunks test a job across many maps. */
  public LocalJob chunkSize(int bytes) {
    chunkSize = bytes;
    return this;
  }

  /** What each task may spend on sorting before it spills. */
  public LocalJob memory(long bytes) {
    memoryBytes = bytes;
    return this;
  }

  /**
   * Cuts the keys at up to this many places, inside groups too if they are {@code DivisibleGroups}.
   */
  public LocalJob cuts(int count) {
    cuts = count;
    return this;
  }

  /**
   * Runs the job.
   *
   * @throws TaskException if a task fails, with the message that a cluster would give
   */
  public Result run() throws IOException, InvalidJobException {
    Path folder = Files.createTempDirectory("deskfarm-job");
    Thread thread = Thread.currentThread();
    ClassLoader own = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      JobShape shape = JobInspector.shape(loader, type.getName(), parameters);
      return run(new LocalWorkloads(folder), shape);
    } finally {
      thread.setContextClassLoader(own);
      Folders.delete(folder);
    }
  }

  private Result run(LocalWorkloads workloads, JobShape shape) throws IOException {
    Program program =
        Program.newBuilder()
            .setJava(JavaProgram.newBuilder().setClassName(type.getName()))
            .putAllParameters(parameters)
            .setRecords(shape.records())
            .setDivisibleGroups(shape.divisibleGroups())
            .build();
    int partitions = shape.hasReducer() ? reducers : 0;
    Map<String, Long> counters = new TreeMap<>();
    List<Workload> maps = maps(workloads, shape, program, partitions);
    boolean cut = cuts > 0 && partitions > 0 && shape.independentKeys();
    var ranges = new KeyRanges(partitions, cut ? sample(maps) : List.of());
    List<TaskOutput> outputs =
        runAll(
            maps.stream().map(map -> cut ? LocalWorkloads.cut(map, ranges) : map).toList(),
            counters);
    if (partitions > 0) {
      outputs = reduce(workloads, program, ranges, outputs, counters);
    }
    Map<Integer, ByteArrayOutputStream> parts = new TreeMap<>();
    for (int task = 0; task < outputs.size(); task++) {
      int part = partitions > 0 ? ranges.partition(task) : task;
      workloads.copyOutput(
          outputs.get(task), parts.computeIfAbsent(part, _ -> new ByteArrayOutputStream()));
    }
    return new Result(parts.values().stream().map(part -> part.toString(UTF_8)).toList(), counters);
  }

  private List<Boundary> sample(List<Workload> maps) {
    List<Boundary> drawn = new ArrayList<>();
    for (Workload map : maps) {
      Workload.Builder sample = map.toBuilder();
      sample.getTaskBuilder().getMapBuilder().setSampleKeys(cuts);
      drawn.addAll(
          runAll(List.of(sample.build()), new TreeMap<>()).getFirst().getSample().getKeysList());
    }
    Collections.shuffle(drawn, new SplittableRandom(cuts));
    return KeyRanges.withMerges(
        drawn.stream()
            .filter(place -> !place.getKey().isEmpty())
            .distinct()
            .limit(cuts)
            .sorted(KeyRanges.ORDER)
            .toList());
  }

  private List<TaskOutput> reduce(
      LocalWorkloads workloads,
      Program program,
      KeyRanges ranges,
      List<TaskOutput> maps,
      Map<String, Long> counters)
      throws IOException {
    List<MapOutput> runs = maps.stream().flatMap(map -> map.getRunsList().stream()).toList();
    TaskOutput[] outputs = new TaskOutput[ranges.count()];
    for (int range :
        IntStream.range(0, outputs.length)
            .boxed()
            .sorted(Comparator.comparing(ranges::isMerge))
            .toList()) {
      ReduceTask.Builder order = ranges.task(range);
      if (order.getMerges()) {
        order.addAllSummaries(GroupSummaries.of(ranges, range, segment -> outputs[segment]));
      }
      Workload reduce =
          workloads.reduce(program, reducers, order, range, order.getMerges() ? List.of() : runs);
      outputs[range] = runAll(List.of(reduce), counters).getFirst();
    }
    return List.of(outputs);
  }

  private List<Workload> maps(
      LocalWorkloads workloads, JobShape shape, Program program, int partitions)
      throws IOException {
    if (shape.takesInput()) {
      for (Map.Entry<String, byte[]> input : inputs.entrySet()) {
        workloads.put(input.getKey(), new ByteArrayInputStream(input.getValue()), chunkSize);
      }
      return workloads.maps(program, partitions);
    }
    List<Workload> maps = new ArrayList<>();
    for (int index = 0; index < generators; index++) {
      maps.add(workloads.generator(program, partitions, index, generators));
    }
    return maps;
  }

  private List<TaskOutput> runAll(List<Workload> tasks, Map<String, Long> counters) {
    List<TaskOutput> outputs = new ArrayList<>();
    for (Workload task : tasks) {
      TaskOutput output = JavaTasks.run(task, loader, new TaskContext(memoryBytes));
      output.getCountersMap().forEach((name, amount) -> counters.merge(name, amount, Long::sum));
      outputs.add(output);
    }
    return outputs;
  }
}
