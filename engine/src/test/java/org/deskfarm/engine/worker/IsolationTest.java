package org.deskfarm.engine.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.engine.JobJars;
import org.deskfarm.engine.TaskOutputs;
import org.deskfarm.engine.job.JobInspector;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each job changes something, and writes what it found: always what a new process has. */
@EnabledOnOs(OS.LINUX)
@Timeout(180)
@Tag("slow")
class IsolationTest {
  private static final String SOURCE =
      """
      import java.io.*;
      import java.nio.file.*;
      import java.util.*;
      import org.deskfarm.api.*;
      public class Jobs {
        public abstract static class Probe extends GeneratorJob {
          abstract Object probe() throws Exception;
          public void generate(int task, int tasks, Emitter out) throws Exception {
            out.output().append(String.valueOf(probe()).strip()).endLine();
          }
        }
        public static class Constant extends Probe { Object probe() { return parameter("p"); } }
        public static class Static extends Probe {
          static final int[] COUNT = {0};
          Object probe() throws Exception { COUNT[0]++; Thread.sleep(100); return COUNT[0]; }
        }
        public static class Table extends Probe {
          static final long[][] RATES = rates();
          static long[][] rates() { return new long[][] {{4}}; }
          Object probe() { return RATES[0][0] + " " + System.identityHashCode(RATES); }
        }
        public static class Scratch extends Probe {
          Object probe() throws Exception {
            String found = new TreeSet<>(List.of(new File(".").list())).toString();
            Files.createFile(Path.of("scratch"));
            File.createTempFile("scratch", "");
            Thread.sleep(100);
            return found;
          }
        }
        public static class Reading extends Probe {
          Object probe() throws Exception { return Files.readString(Path.of(parameter("p"))); }
        }
        public static class Zipped extends Probe {
          Object probe() throws Exception {
            try (var zip = new java.util.zip.ZipOutputStream(new FileOutputStream("rates.zip"))) {
              zip.putNextEntry(new java.util.zip.ZipEntry("rate"));
              zip.write(parameter("p").getBytes());
            }
            try (var in = java.net.URI.create("jar:file:rates.zip!/rate").toURL().openStream()) {
              return new String(in.readAllBytes());
            }
          }
        }
        public static class Trying extends Reading {
          Object probe() { try { return super.probe(); } catch (Exception e) { return "none"; } }
        }
        public static class Sharing extends Probe {
          Object probe() throws Exception {
            try (var file = new FileOutputStream(parameter("p"))) {
              for (int each = 0; each < 150; each++) file.write(new byte[1_000_000]);
              Thread.sleep(30_000);
            }
            return "held";
          }
        }
        public static class Reflective extends Probe {
          Object probe() throws Exception {
            var set = System.class.getMethod("setProperty", String.class, String.class);
            return set.invoke(null, "rate", "4");
          }
        }
        public static class Secure extends Probe {
          Object probe() throws Exception {
            Class<?> security = Class.forName("java.security." + parameter("name", "Security"));
            Object found = security.getMethod("getProperty", String.class).invoke(null, "rate");
            security.getMethod("setProperty", String.class, String.class).invoke(null, "rate", "4");
            return found;
          }
        }
        public static class Language extends Probe {
          Object probe() {
            String found = String.format("%.1f", 1.5);
            Locale.setDefault(Locale.GERMANY);
            return found;
          }
        }
        public static class Background extends Probe {
          Object probe() {
            long found = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("left")).count();
            new Timer("left");
            return found;
          }
        }
        public static class Native extends Probe {
          Object probe() throws Exception {
            Path library = Path.of(System.getProperty("java.home"), "lib", "libsyslookup.so");
            System.load(Files.copy(library, Path.of("libown.so")).toAbsolutePath().toString());
            return "loaded";
          }
        }
        public static class Streams extends Probe {
          Object probe() throws Exception {
            int status = new ProcessBuilder("cat").inheritIO().start().waitFor();
            new FileOutputStream(FileDescriptor.out).close();
            return status;
          }
        }
        public static class Shell extends Probe {
          Object probe() throws Exception {
            Process shell = new ProcessBuilder("sh", "-c", parameter("p")).start();
            String line = shell.inputReader().readLine();
            shell.waitFor();
            return line;
          }
        }
        public static class OffHeap extends Probe {
          Object probe() throws Exception {
            java.lang.foreign.Arena.global().allocate(600_000_000).fill((byte) 1);
            Thread.sleep(30_000);
            return "held";
          }
        }
        public static class Callback extends GeneratorJob {
          public void generate(int task, int tasks, Emitter out) throws Exception {
            new ProcessBuilder("sleep", "600").start().onExit().thenRun(out.output()::endLine);
          }
        }
        public static class Keeping extends CsvJob {
          static final Column PAID = Column.named("paid");
          static Emitter kept;
          // Parquet is decoded only once a column is read.
          public void map(Row row, Emitter out) { kept = out; row.getString(PAID); }
          public void finishMap(Emitter out) {
            kept.output().append(String.valueOf(new File("job.jar").exists())).endLine();
          }
        }
        public static class ReflectiveKeeping extends Keeping {
          public void finishMap(Emitter out) {
            try {
              Object length = String.class.getMethod("length").invoke("four");
              kept.output().append(length.toString()).endLine();
            } catch (ReflectiveOperationException e) {
              throw new IllegalStateException(e);
            }
          }
        }
        public static class Virtual extends GeneratorJob {
          public void generate(int task, int tasks, Emitter out) {
            Thread.startVirtualThread(() -> {
              java.util.concurrent.locks.LockSupport.park();
              out.output().endLine();
            });
          }
        }
        public static class Wordy extends Probe {
          Object probe() { return Long.parseLong("x".repeat(5_000_000)); }
        }
      }
      """;

  private static Path jar;

  @TempDir Path folder;
  private final AtomicInteger starts = new AtomicInteger();
  private LocalWorkloads workloads;
  private Shipment shipment;
  private Workers workers;

  @BeforeAll
  static void build(@TempDir Path folder) throws Exception {
    jar = JobJars.build(folder, SOURCE);
  }

  @BeforeEach
  void start() throws IOException {
    workloads = new LocalWorkloads(folder);
    shipment = new Shipment(folder, 100_000).add("job.jar", Files.readAllBytes(jar));
    Launcher counting =
        command -> {
          starts.incrementAndGet();
          return command.start();
        };
    workers = new Workers(counting, folder.resolve("workers"), 2);
  }

  @AfterEach
  void stop() {
    workers.close();
  }

  @ParameterizedTest
  @CsvSource({
    "Static,     1,         1",
    "Scratch,    [job.jar], 2",
    "Reflective, null,      4",
    "Secure,     null,      4",
    "Language,   1.5,       4",
    "Background, 0,         4",
    "Native,     loaded,    4",
    "Streams,    0,         4"
  })
  void fourTasksInTwoSlotsEachFindANewProcess(String job, String expected, int mostWorkers)
      throws Exception {
    JavaProgram program = inspect(job);
    List<Future<TaskResult>> results = new ArrayList<>();
    try (var slots = Executors.newFixedThreadPool(2)) {
      for (int task = 0; task < 4; task++) {
        Workload workload = task(program, "");
        results.add(slots.submit(() -> workers.run(workload, (_, _) -> {})));
      }
    }
    for (Future<TaskResult> result : results) {
      assertThat(output(result.get())).isEqualTo(expected);
    }
    assertThat(starts.get()).isLessThanOrEqualTo(mostWorkers);
  }

  @Test
  void oneWorkerServesOtherJobsAndParameters() throws Exception {
    assertThat(output(run("Constant", "a"))).isEqualTo("a");
    assertThat(output(run("Constant", "b"))).isEqualTo("b");
    shipment.add("more.txt", new byte[1]);
    assertThat(output(run("Static", ""))).isEqualTo("1");

    assertThat(starts).hasValue(1);
  }

  @Test
  void noTaskGetsAnEarlierOnesZipAndNoJobAnEarlierOnesWorker() throws Exception {
    assertThat(output(run("Zipped", "1"))).isEqualTo("1");
    assertThat(output(run("Zipped", "2"))).isEqualTo("2");
    assertThat(starts).hasValue(1);

    Workload.Builder later = task(inspect("Zipped"), "3").toBuilder();
    later.getTaskBuilder().setJob(later.getTask().getJob() + 1);
    assertThat(output(workers.run(later.build(), (_, _) -> {}))).isEqualTo("3");
    assertThat(starts).hasValue(2);
  }

  @Test
  void aHermeticTaskReadsOnlyItsOwnFilesAndTheNextTaskAny(@TempDir Path outside) throws Exception {
    ScriptFoldersTest.assumeHermetic();
    shipment.add("own.txt", "3".getBytes(UTF_8));
    String rates = Files.writeString(outside.resolve("rates"), "4").toString();

    assertThat(output(runHermetic("Reading", "own.txt"))).isEqualTo("3");
    assertThat(output(run("Reading", rates))).isEqualTo("4");
    assertThat(starts).hasValue(1);
    assertThat(runHermetic("Reading", rates).getFailure().getMessage()).contains("Denied", rates);
  }

  @Test
  void aHermeticTaskThatCarriesOnWithoutATableIsNoticed(@TempDir Path outside) throws Exception {
    ScriptFoldersTest.assumeHermetic();
    assumeTrue(System.getProperty("os.arch").equals("amd64"));
    String rates = Files.writeString(outside.resolve("rates"), "4").toString();

    assertThat(runHermetic("Trying", rates).getFailure().getMessage()).contains(rates);
  }

  @Test
  void aFileInSharedMemoryIsCappedAndFreed() throws Exception {
    Path file = Path.of("/dev/shm", folder.getFileName().toString());
    assumeTrue(file.getParent().toFile().getUsableSpace() > 500_000_000, "/dev/shm has room");
    try {
      assertThat(run("Sharing", file + "").getFailure().getMessage()).contains("out of memory");
      assertThat(file).doesNotExist();
    } finally {
      Files.deleteIfExists(file);
    }
  }

  @Test
  void classesWhoseArraysAreUnchangedAreKept() throws Exception {
    assertThat(output(run("Table", ""))).startsWith("4 ").isEqualTo(output(run("Table", "")));
  }

  @Test
  void anAbandonedProgramEndsWithItsTask() throws Exception {
    long daemon = Long.parseLong(output(run("Shell", "sleep 600 >/dev/null 2>&1 & echo $!")));

    WorkersTest.awaitEnd(daemon);
  }

  @Test
  void aCallbackThatWaitsForAProgramFailsItsTaskIfItCouldStillWrite() throws Exception {
    assertThat(run("Callback", "").getFailure().getMessage()).contains("might be lost");
  }

  @Test
  void soDoesAVirtualThread() throws Exception {
    assertThat(run("Virtual", "").getFailure().getMessage()).contains("might be lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobIsNotBlamedForTheEnginesThreads(boolean parquet) throws Exception {
    assertThat(output(map("Keeping", parquet))).isEqualTo("true");
  }

  @Test
  void norIsOneThatUsesReflection() throws Exception {
    assertThat(output(map("ReflectiveKeeping", true))).isEqualTo("4");
  }

  private TaskResult map(String job, boolean parquet) throws Exception {
    try (InputStream file =
        parquet
            ? getClass().getResourceAsStream("/parquet/one-column.parquet")
            : new ByteArrayInputStream("paid\n1\n".getBytes(UTF_8))) {
      workloads.put("/in", file, 1 << 24);
    }
    var program =
        Program.newBuilder()
            .setJava(inspect(job))
            .setRecords(RecordKind.CSV_ROWS)
            .setMemoryBytes(200_000_000);
    Workload map = shipment.with(workloads.maps(program.build(), 0).getFirst());
    return workers.run(map, (_, _) -> {});
  }

  @Test
  void programsAndNativeMemoryAreCapped() throws Exception {
    String hold = "python3 -c 'import time; held = b\"x\" * 400_000_000; time.sleep(30)'";

    assertThat(run("Shell", hold).getFailure().getMessage()).contains("out of memory");
    assertThat(run("OffHeap", "").getFailure().getMessage()).contains("out of memory");
  }

  @Test
  void aFailureThatQuotesMegabytesIsShortened() throws Exception {
    TaskResult result = run("Wordy", "");

    assertThat(result.getFailure().getMessage()).contains("NumberFormatException", "Jobs.java");
    assertThat(result.getSerializedSize()).isLessThan(10_000);
  }

  private static JavaProgram inspect(String job) throws Exception {
    String name = "Jobs$" + job;
    return JobInspector.inspect(jar, name, Map.of(), JobInspector.Provider.NOTHING).toProgram(name);
  }

  private Workload task(JavaProgram java, String parameter) throws IOException {
    var program = Program.newBuilder().setJava(java).setMemoryBytes(100_000_000);
    return shipment.with(
        workloads.generator(program.putParameters("p", parameter).build(), 0, 0, 1));
  }

  private TaskResult run(String job, String parameter) throws Exception {
    return workers.run(task(inspect(job), parameter), (_, _) -> {});
  }

  private TaskResult runHermetic(String job, String parameter) throws Exception {
    Workload.Builder workload = task(inspect(job), parameter).toBuilder();
    return workers.run(workload.setHermetic(true).build(), (_, _) -> {});
  }

  private String output(TaskResult result) throws IOException {
    return TaskOutputs.text(workloads, result).strip();
  }
}
