package org.deskfarm.engine.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.assertj.core.api.ThrowingConsumer;
import org.deskfarm.engine.TaskOutputs;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("slow")
class WorkersTest {
  @TempDir Path folder;
  private LocalWorkloads workloads;
  private Shipment shipment;
  private Workers workers;
  private final Program.Builder program =
      Program.newBuilder()
          // Not true of it, but that puts its failures in a shared worker.
          .setJava(
              JavaProgram.newBuilder().setClassName(Antics.class.getName()).setSelfContained(true))
          .setMemoryBytes(100_000_000);
  private final List<Process> peers = new ArrayList<>();

  @BeforeEach
  void start() throws Exception {
    workloads = new LocalWorkloads(folder);
    shipment =
        new Shipment(folder, 1000).add("job.jar", jar(Antics.class)).add("rates.txt", bytes("4%"));
    workers = new Workers(Launcher.PLAIN, folder.resolve("workers"), 2);
  }

  @AfterEach
  void stop() {
    peers.forEach(Process::destroyForcibly);
    workers.close();
  }

  @Test
  void aWorkerStaysWarmForTheSameUserOnly() throws Exception {
    workers.warm();
    String first = output(run(antic(Antics.PLAIN)));
    Workload.Builder laterJob = antic(Antics.PLAIN).toBuilder();
    laterJob.getTaskBuilder().setJob(2);
    Workload.Builder otherUser = antic(Antics.PLAIN).toBuilder();
    otherUser.getTaskBuilder().setUser("other");

    assertThat(output(run(laterJob.build()))).isEqualTo(first);
    assertThat(output(run(otherUser.build()))).isNotEqualTo(first);
    shipment.add("more.txt", bytes("more"));
    assertThat(output(run(antic(Antics.PLAIN)))).isEqualTo(first);
  }

  @Test
  void aScriptThatSleepsLeavesItsCoreUntilItComputes() throws Exception {
    Path gate = folder.resolve("gate");
    Workload script =
        script(
            "mkfifo %1$s; echo reporter:status:$$ >&2; read go <%1$s; while :; do :; done"
                .formatted(gate));
    long job = script.getTask().getJob();
    var _ = new Running(script);

    while (!workers.mostlyWaits(job)) {
      Thread.sleep(20);
    }
    assertThat(workers.mostlyWaits(job + 1)).isFalse();
    Files.writeString(gate, "go\n");
    while (workers.mostlyWaits(job)) {
      Thread.sleep(20);
    }
  }

  @Test
  void aCopyOfStoredFilesCountsUntilItHasGoneWithItsJob() throws Exception {
    Workload.Builder shipping = script("cat rates.txt").toBuilder();
    shipping.getTaskBuilder().getShippedBuilder(1).addCopiedFrom(7);
    assertThat(output(run(shipping.build()))).isEqualTo("4%");
    Path copy = unpackedRates();
    assertThat(workers.withCopies()).isOne();

    workers.forget(shipping.getTask().getJob());
    while (workers.withCopies() > 0) {
      Thread.sleep(20);
    }
    assertThat(copy).doesNotExist();
  }

  @Test
  void anIdleWorkerGoesWithItsFiles() throws Exception {
    workers = new Workers(Launcher.PLAIN, folder.resolve("workers"), 2, Duration.ofMillis(300));
    awaitEnd(Long.parseLong(output(run(antic(Antics.PLAIN)))));
    while (folder.resolve("workers").toFile().list().length > 0) {
      Thread.sleep(20);
    }
    assertThat(run(antic(Antics.PLAIN)).hasOutput()).isTrue();
  }

  @Test
  void aJobSeesItsFilesButNotOurLibrariesAndRunsAtLowPriorityInOurSession() throws Exception {
    program.getJavaBuilder().setSelfContained(false);
    List<String> lines = output(run(antic(Antics.LOOK_AROUND))).lines().toList();

    assertThat(lines).startsWith("4%", "libraries false", "engine false");
    long process = new Running(antic(Antics.SLEEP)).processes.getFirst();
    List<String> worker = stat(process);
    List<String> own = stat(ProcessHandle.current().pid());
    assertThat(worker.get(2)).as("process group").isEqualTo(Long.toString(process));
    assertThat(worker.get(3)).as("session").isEqualTo(own.get(3));
    assertThat(Integer.parseInt(worker.get(16))).as("niceness").isGreaterThanOrEqualTo(10);
  }

  @Test
  void printingAndThrowingReachTheLogAndOnlyThrowingRetiresTheWorker() throws Exception {
    TaskResult printed = run(antic(Antics.PRINT));
    assertThat(output(run(antic(Antics.PLAIN)))).isEqualTo(output(printed));
    TaskResult thrown = run(antic(Antics.THROW));

    assertThat(printed.getLog()).hasSize(4096).endsWith("the end, and input -1\n");
    assertBlames(thrown, Blame.PROGRAM, "no such tariff");
    assertThat(thrown.getLog()).contains("Antics.generate").doesNotContain("xxx");
    assertThat(output(run(antic(Antics.PLAIN)))).isNotEqualTo(output(printed));
  }

  @Test
  void aTraceThatOverflowsTheStackStillFailsItsTask() throws Exception {
    TaskResult thrown = run(antic(Antics.THROW_MANY_CAUSES));

    assertBlames(thrown, Blame.PROGRAM, "tried again");
    assertThat(thrown.getLog()).contains("can't be printed: java.lang.StackOverflowError");
  }

  @Test
  void anExitIsBlamedOnItsTaskAndNotOnTheNeighbour() throws Exception {
    Running neighbour = new Running(antic(Antics.WORK_FOR_A_SECOND));
    TaskResult exited = run(antic(Antics.EXIT));

    assertBlames(exited, Blame.PROGRAM, "status 3");
    assertThat(exited.getLog()).contains("giving up");
    assertThat(neighbour.result.get().hasOutput()).isTrue();
  }

  @Test
  void fillingMemoryIsBlamedOnItsTaskAndNotOnTheNeighbour() throws Exception {
    Running neighbour = new Running(antic(Antics.WORK_FOR_A_SECOND));

    assertBlames(run(antic(Antics.FILL_MEMORY)), Blame.PROGRAM, "out of memory. Its cap is 100 MB");
    assertThat(neighbour.result.get().hasOutput()).isTrue();
  }

  @Test
  void theCapHoldsInAWorkerWhoseHeapHasRoomForMore() throws Exception {
    workers.warm();
    assertBlames(run(antic(Antics.HOLD_150_MB)), Blame.PROGRAM, "out of memory");
  }

  @Test
  void aSpinningTaskTimesOutAndItsWorkerEnds() throws Exception {
    program.setTimeoutMillis(500);
    Running spinning = new Running(antic(Antics.SPIN));

    assertBlames(spinning.result.get(), Blame.PROGRAM, "nothing for 0.5 s");
    awaitEnd(spinning.processes.getFirst());
  }

  @Test
  void cancellingKeepsTheWorkerButNotTheTasksStaticState() throws Exception {
    Running running = new Running(antic(Antics.LEAVE_STATE));
    running.thread.interrupt();

    assertThatThrownBy(running.result::get).hasCauseInstanceOf(InterruptedException.class);
    assertThat(output(run(antic(Antics.PLAIN)))).isEqualTo(running.processes.getFirst().toString());
  }

  @Test
  void closingBlamesNobody() throws Exception {
    Running running = new Running(antic(Antics.SLEEP));
    workers.close();

    assertBlames(running.result.get(), Blame.NOBODY, "stopping");
    awaitEnd(running.processes.getFirst());
  }

  @Test
  void aKilledWorkersProcessesAreEnded() throws Exception {
    Running running = new Running(antic(Antics.START_A_PROCESS), 2);
    ProcessHandle.of(running.processes.getFirst()).orElseThrow().destroyForcibly();

    assertBlames(running.result.get(), Blame.PROGRAM, "status 137");
    awaitEnd(running.processes.getLast());
  }

  @Test
  void aDamagedJarIsNamedAndBlamedOnNobody() throws Exception {
    Extent jar = antic(Antics.PLAIN).getShipped(0);
    Path file = Path.of(jar.getFile());
    byte[] sound = Files.readAllBytes(file);
    byte[] damaged = sound.clone();
    damaged[damaged.length / 2] ^= 1;
    Files.write(file, damaged);
    TaskResult result = run(antic(Antics.PLAIN));

    assertBlames(result, Blame.NOBODY, "damaged");
    assertThat(result.getFailure().getDamagedObject()).isEqualTo(jar.getObject());
    Files.write(file, sound);
    assertThat(run(antic(Antics.PLAIN)).hasOutput()).isTrue();
  }

  @Test
  void aSignalToAScriptsGroupReachesNeitherItsWorkerNorItsPeer() throws Exception {
    Process peer = standInPeer(script("trap '' TERM; kill 0; sleep 0.5; echo done"));

    assertThat(peer.inputReader().lines().toList()).endsWith("succeeded");
    assertThat(peer.waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-"})
  void nothingOutlivesAKilledPeerNotEvenAScriptsDaemon(String wholeGroup) throws Exception {
    String script =
        "daemon=$(sleep 600 >/dev/null & echo $!); echo reporter:status:$PPID $$ $daemon >&2; sleep"
            + " 600";
    Process peer = standInPeer(script(script));
    List<Long> processes = awaitStatus(peer, 3);
    signal("KILL", Long.parseLong(wholeGroup + peer.pid()));

    for (long process : processes) {
      awaitEnd(process);
    }
    assertThat(processes).hasSize(3);
  }

  @Test
  void noScriptOutlivesAWorkerAndPeerThatAreKilledTogether() throws Exception {
    String script = "timeout 600 sleep 600 & echo reporter:status:$PPID $$ $! >&2; sleep 600";
    Process peer = standInPeer(script(script));
    List<Long> processes = awaitStatus(peer, 3);
    signal("STOP", peer.pid(), processes.getFirst());
    signal("KILL", peer.pid(), processes.getFirst());

    for (long process : processes) {
      awaitEnd(process);
    }
  }

  @Test
  void aFrozenMachineIsNotAHang() throws Exception {
    Process peer = standInPeer(workThroughAStop());
    long worker = awaitStatus(peer, 1).getFirst();
    signal("STOP", peer.pid(), worker);
    outlastTheTimeout();
    // The peer wakes first, which is the harder order.
    signal("CONT", peer.pid());
    Thread.sleep(200);
    signal("CONT", worker);

    assertThat(peer.inputReader().lines().toList()).endsWith("succeeded");
  }

  @Test
  void aSlowStartIsNotAHang() throws Exception {
    program.setTimeoutMillis(2000).putParameters("loadMillis", "3500");

    assertThat(output(run(antic(Antics.PLAIN)))).isNotEmpty();
  }

  @Test
  void aWorkerThatGetsNoProcessorIsNotAHang() throws Exception {
    Running starved = new Running(workThroughAStop());
    signal("STOP", starved.processes.getFirst());
    outlastTheTimeout();
    signal("CONT", starved.processes.getFirst());

    assertThat(output(starved.result.get())).isNotEmpty();
  }

  @Test
  void aSilentScriptTimesOutAndTheWorkerStays() throws Exception {
    program.setTimeoutMillis(1500);
    Running silent = new Running(script("echo reporter:status:$PPID $$ >&2; sleep 600"), 2);

    assertBlames(silent.result.get(), Blame.PROGRAM, "--task-timeout");
    awaitEnd(silent.processes.getLast());
    assertThat(output(run(script("echo $PPID")))).isEqualTo(silent.processes.getFirst().toString());
  }

  @Test
  void aScriptThatOnlyQuotesTheWordsForAFullDiskIsBlamedItself() throws Exception {
    TaskResult result = run(script("echo bad line: No space left on device >&2; exit 1"));

    assertThat(result.getFailure().getBlame()).isEqualTo(Blame.PROGRAM);
    assertThat(result.getFailure().getMessage()).doesNotContain("disk is full");
  }

  @Test
  void aShippedFileThatChangedBetweenTasksIsUnpackedAgain() throws Exception {
    List<ThrowingConsumer<Path>> mishaps =
        List.of(
            Files::delete,
            rates -> Files.writeString(rates, ""),
            rates -> Files.writeString(rates.resolveSibling("extra"), "x"),
            rates -> {
              var modified = Files.getLastModifiedTime(rates);
              Files.setLastModifiedTime(Files.writeString(rates, "9%"), modified);
            });
    String look = "echo $(ls) $(cat rates.txt)";
    assertThat(output(run(script(look)))).isEqualTo("job.jar rates.txt 4%");
    for (ThrowingConsumer<Path> mishap : mishaps) {
      mishap.accept(unpackedRates());
      assertThat(output(run(script(look)))).isEqualTo("job.jar rates.txt 4%");
    }
  }

  @Test
  void aResultDoesNotCountIfAShippedFileChangedWhileTheTaskRan() throws Exception {
    output(run(script("true")));
    assertThat(output(run(script("chmod 700 " + unpackedRates() + "; echo ok")))).isEqualTo("ok");
    for (int status : List.of(0, 1)) {
      TaskResult result = run(script(": >" + unpackedRates() + "; exit " + status));
      assertBlames(result, Blame.HOST, "rates.txt was changed");
      assertThat(output(run(script("cat rates.txt")))).isEqualTo("4%");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lib/rows", "lib/deep/rows", "lib/../rows"})
  void aResultDoesNotCountIfAFileWasMadeInASharedFolderHoweverBriefly(String file)
      throws Exception {
    var folderOfOne = ShippedFile.newBuilder().setName("lib").setArchive(true);
    var zipped = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(zipped)) {
      zip.putNextEntry(new ZipEntry("deep/table"));
      zip.write(new byte[17 << 20]);
    }
    shipment.add(folderOfOne, zipped.toByteArray());

    for (String tidying : List.of("true", "rm " + file)) {
      assertThat(output(run(script("echo 1 >>%s; cat %<s".formatted(file))))).isEqualTo("1");
      String write =
          "cd %s; chmod u+w lib/ lib/deep; echo 1 >%s; %s"
              .formatted(unpackedRates().getParent(), file, tidying);
      assertBlames(run(script(write)), Blame.PROGRAM, "which tasks share");
    }
    assertThat(output(run(script("echo $(ls lib lib/deep)"))))
        .isEqualTo("lib: deep lib/deep: table");
  }

  @ParameterizedTest
  @ValueSource(strings = {": >rates.txt", "rm rates.txt", "echo 9% >rates.txt"})
  void aTaskWhoseOwnCopyMetAnAccidentRunsAgain(String accident) throws Exception {
    String once = "mkdir %s 2>/dev/null && %s".formatted(folder.resolve("happened"), accident);

    assertThat(output(run(script(once + "; echo $(cat rates.txt)")))).isEqualTo("4%");
  }

  @Test
  void aLinkInPlaceOfALargeFolderCostsItsTargetNothing() throws Exception {
    var zipped = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(zipped)) {
      zip.putNextEntry(new ZipEntry("table"));
      zip.write(new byte[17 << 20]);
    }
    shipment.add(ShippedFile.newBuilder().setName("lib").setArchive(true), zipped.toByteArray());
    Path newer =
        Files.writeString(Files.createDirectory(folder.resolve("share")).resolve("table"), "5%");

    run(script("mv lib old; ln -s %s lib; cat lib/table".formatted(newer.getParent())));

    assertThat(newer).hasContent("5%");
  }

  @Test
  void aJobThatAlwaysChangesItsCopyRunsOnlyOneTaskTwiceAndIsStillGuarded() throws Exception {
    Path runs = folder.resolve("runs");
    String edit = "echo >>%s; echo ' more' >>rates.txt; cat rates.txt".formatted(runs);
    for (int task = 0; task < 3; task++) {
      assertThat(output(run(script(edit)))).isEqualTo("4% more");
    }
    assertThat(Files.readAllLines(runs)).hasSize(4);

    String twoAccidents =
        "mkdir %s 2>/dev/null && rm rates.txt || : >rates.txt".formatted(folder.resolve("first"));
    assertBlames(run(script(twoAccidents)), Blame.HOST, "rates.txt was emptied");
  }

  /** The worker's one copy. */
  private Path unpackedRates() throws IOException {
    try (var files = Files.walk(folder.resolve("workers"))) {
      List<Path> copies = files.filter(file -> file.endsWith("rates.txt")).toList();
      assertThat(copies).hasSize(1);
      return copies.getFirst();
    }
  }

  /** A task on another thread that has reported its processes. */
  private final class Running {
    final FutureTask<TaskResult> result;
    final Thread thread;
    final List<Long> processes;

    Running(Workload workload) throws Exception {
      this(workload, 1);
    }

    Running(Workload workload, int processCount) throws Exception {
      CompletableFuture<List<Long>> reported = new CompletableFuture<>();
      Workers.Listener listener =
          (_, status) -> {
            if (numbers(status).size() == processCount) {
              reported.complete(numbers(status));
            }
          };
      result = new FutureTask<>(() -> workers.run(workload, listener));
      thread = Thread.startVirtualThread(result);
      processes = reported.get(60, SECONDS);
    }
  }

  private Workload antic(int antic) throws IOException {
    return shipment.with(workloads.generator(program.build(), 0, antic, 100));
  }

  /** It works until a second after the stop, however late that comes. */
  private Workload workThroughAStop() throws IOException {
    program.setTimeoutMillis(2000).putParameters("stopped", folder.resolve("stopped").toString());
    return antic(Antics.WORK_THROUGH_A_STOP);
  }

  private void outlastTheTimeout() throws Exception {
    Thread.sleep(3000);
    Files.createFile(folder.resolve("stopped"));
  }

  private Workload script(String script) throws IOException {
    program.setStreaming(StreamingProgram.newBuilder().addAllMapper(List.of("sh", "-c", script)));
    return antic(0);
  }

  private TaskResult run(Workload workload) throws InterruptedException {
    return workers.run(workload, (_, _) -> {});
  }

  private String output(TaskResult result) throws IOException {
    return TaskOutputs.text(workloads, result).strip();
  }

  /** It has a session of its own, so that no signal to a group reaches the tests. */
  private Process standInPeer(Workload workload) throws IOException {
    Process peer =
        new ProcessBuilder(
                "setsid",
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                StandInPeer.class.getName(),
                Files.write(folder.resolve("workload"), workload.toByteArray()).toString())
            .start();
    peers.add(peer);
    return peer;
  }

  private static List<Long> awaitStatus(Process peer, int processCount) throws IOException {
    List<Long> processes = List.of();
    while (processes.size() != processCount) {
      processes = numbers(peer.inputReader().readLine());
    }
    return processes;
  }

  private static void signal(String name, long... processes) throws Exception {
    for (long process : processes) {
      assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process).start().waitFor())
          .isZero();
    }
  }

  /** A zombie has ended too; it only waits for whoever adopted it. */
  static void awaitEnd(long process) throws InterruptedException {
    while (stat(process).stream().findFirst().filter(state -> !state.equals("Z")).isPresent()) {
      Thread.sleep(20);
    }
  }

  /** The fields after the name, or none if there is no such process. */
  private static List<String> stat(long process) {
    try {
      String stat = Files.readString(Path.of("/proc/" + process + "/stat"));
      return List.of(stat.substring(stat.lastIndexOf(") ") + 2).split(" "));
    } catch (IOException gone) {
      return List.of();
    }
  }

  private static List<Long> numbers(String text) {
    return Pattern.compile("\\d+")
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .map(Long::valueOf)
        .toList();
  }

  private static void assertBlames(TaskResult result, Blame blame, String message) {
    assertThat(result.getFailure().getMessage()).as(result.toString()).contains(message);
    assertThat(result.getFailure().getBlame()).isEqualTo(blame);
  }

  private static byte[] jar(Class<?> type) throws IOException {
    String name = type.getName().replace('.', '/') + ".class";
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes);
        InputStream in = type.getClassLoader().getResourceAsStream(name)) {
      jar.putNextEntry(new JarEntry(name));
      in.transferTo(jar);
    }
    return bytes.toByteArray();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
