package org.deskfarm.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.job.JavaTasks;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/**
 * Times the engine alone, as one peer of a cluster sees it. See docs/workers.md.
 *
 * <pre>
 * prepare FOLDER JOB GIGABYTES REDUCERS   generates claims, and runs all of the job's maps once
 * time FOLDER PEERS ROUNDS                runs one peer's share on two threads; round 1 is cold
 * </pre>
 */
final class EngineBenchmark {
  private static final long TASK_MEMORY = 256 << 20;

  private EngineBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[1]).toAbsolutePath();
    if (arguments[0].equals("prepare")) {
      long bytes = (long) (Double.parseDouble(arguments[3]) * 1e9);
      prepare(folder, arguments[2], bytes, Integer.parseInt(arguments[4]));
    } else {
      time(folder, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    }
  }

  private static void prepare(Path folder, String job, long bytes, int reducers) throws Exception {
    LocalWorkloads workloads = new LocalWorkloads(Files.createDirectory(folder));
    int files = Claims.files(bytes);
    for (int file = 0; file < files; file++) {
      ByteArrayOutputStream claims = new ByteArrayOutputStream();
      Claims.write(1, bytes, file, files, claims);
      put(workloads, "claims-" + file, claims.toByteArray());
      if (job.equals("BrokerJoin") && file == 0) {
        put(workloads, "brokers", brokers(claims.toString(UTF_8)).getBytes(UTF_8));
      }
    }
    boolean csv = job.equals("RiskJob") || job.equals("BrokerJoin");
    Program program =
        Program.newBuilder()
            .setJava(
                JavaProgram.newBuilder()
                    .setClassName("org.deskfarm.examples." + job)
                    .setSelfContained(true))
            .setRecords(csv ? RecordKind.CSV_ROWS : RecordKind.LINES)
            .build();
    List<Workload> maps = workloads.maps(program, reducers);
    List<TaskOutput> outputs = runAll(maps);
    List<MapOutput> shuffled = outputs.stream().flatMap(map -> map.getRunsList().stream()).toList();
    List<Workload> reduces = new ArrayList<>();
    for (int partition = 0; partition < reducers; partition++) {
      reduces.add(workloads.reduce(program, reducers, partition, shuffled));
    }
    save(maps, folder.resolve("maps"));
    save(reduces, folder.resolve("reduces"));
  }

  private static void put(LocalWorkloads workloads, String path, byte[] bytes) throws IOException {
    workloads.put(path, new ByteArrayInputStream(bytes), ChunkCutter.DEFAULT_CHUNK_SIZE);
  }

  /** A broker for each policy that one file mentions. */
  private static String brokers(String claims) {
    StringBuilder table = new StringBuilder("policy_id,broker\n");
    claims
        .lines()
        .filter(line -> line.matches("\\d+,P\\d{10},.*"))
        .map(line -> line.substring(line.indexOf('P'), line.indexOf('P') + 11))
        .distinct()
        .forEach(id -> table.append(id).append(",broker ").append(id, 8, 11).append('\n'));
    return table.toString();
  }

  private static void time(Path folder, int peers, int rounds) throws Exception {
    List<Workload> maps = load(folder.resolve("maps"));
    List<Workload> reduces = load(folder.resolve("reduces"));
    long inputBytes = 0;
    for (Workload map : maps) {
      inputBytes += map.getTask().getMap().getSplits(0).getChunks(0).getLength();
    }
    for (int round = 1; round <= rounds; round++) {
      Path scratch = Files.createTempDirectory(folder, "round");
      System.out.printf("round %d", round);
      List<TaskOutput> outputs = timeShare("map", maps, peers, inputBytes, scratch);
      timeShare("reduce", reduces, peers, inputBytes, scratch);
      long shuffled = outputs.stream().mapToLong(TaskOutput::getEmittedBytes).sum();
      long records = outputs.stream().mapToLong(TaskOutput::getInputRecords).sum();
      System.out.printf("  shuffle %.2f bytes an input record%n", (double) shuffled / records);
      Folders.delete(scratch);
    }
  }

  private static double cpuSeconds() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getProcessCpuTime()
        / 1e9;
  }

  private static List<TaskOutput> timeShare(
      String phase, List<Workload> all, int peers, long inputBytes, Path scratch) throws Exception {
    List<Workload> share = new ArrayList<>();
    for (int index = 0; index < all.size(); index += peers) {
      Path own = Files.createDirectory(scratch.resolve(phase + index));
      share.add(all.get(index).toBuilder().setScratch(own.toString()).build());
    }
    double cpuBefore = cpuSeconds();
    long before = System.nanoTime();
    List<TaskOutput> outputs = runAll(share);
    double seconds = (System.nanoTime() - before) / 1e9;
    double cpuSeconds = cpuSeconds() - cpuBefore;
    double gigabytes = inputBytes / 1e9 * share.size() / all.size();
    System.out.printf("  %s %.2f s, %.2f CPU-s/GB", phase, seconds, cpuSeconds / gigabytes);
    return outputs;
  }

  private static List<TaskOutput> runAll(List<Workload> tasks) throws Exception {
    ClassLoader loader = EngineBenchmark.class.getClassLoader();
    List<Callable<TaskOutput>> calls = new ArrayList<>();
    for (Workload task : tasks) {
      calls.add(() -> JavaTasks.run(task, loader, new TaskContext(TASK_MEMORY)));
    }
    try (ExecutorService slots = Executors.newFixedThreadPool(2)) {
      List<TaskOutput> outputs = new ArrayList<>();
      for (Future<TaskOutput> output : slots.invokeAll(calls)) {
        outputs.add(output.get());
      }
      return outputs;
    }
  }

  private static void save(List<Workload> tasks, Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      for (Workload task : tasks) {
        task.writeDelimitedTo(out);
      }
    }
  }

  private static List<Workload> load(Path file) throws IOException {
    List<Workload> tasks = new ArrayList<>();
    InputStream in = new ByteArrayInputStream(Files.readAllBytes(file));
    while (in.available() > 0) {
      tasks.add(Workload.parseDelimitedFrom(in));
    }
    return tasks;
  }
}
