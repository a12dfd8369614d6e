package org.deskfarm.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.OwnSharedMemory;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Memory of any kind counts against a task's cap, counts once, and is freed. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("slow")
class TaskMemoryTest {
  private static final String HOLD =
      """
      import ctypes, mmap, os, sys, time
      kind, name, megabytes, seconds = sys.argv[1:]
      size = int(megabytes) * 1_000_000
      def write(file, megabytes=int(megabytes)):
          for _ in range(megabytes):
              os.write(file, bytes(1_000_000))
          return file
      def create(path):
          return os.open(path, os.O_RDWR | os.O_CREAT)
      def touch(pages):
          for at in range(0, size, 4096):
              pages[at] = 1
          return pages
      if kind == "shared map":
          held = touch(mmap.mmap(-1, 10 * size))
      elif kind == "memfd":
          os.ftruncate(write(os.memfd_create("paths")), 10 * size)
      elif kind == "mapped memfd":
          held = touch(mmap.mmap(write(os.memfd_create("paths")), size))
      elif kind == "mapped file":
          held = touch(mmap.mmap(write(create(name)), size))
      elif kind == "unlinked file":
          write(os.open("/dev/shm", os.O_RDWR | os.O_TMPFILE))
      elif kind in ("closed files", "scratch files"):
          folder = name if kind == "closed files" else os.environ["TMPDIR"]
          os.makedirs(folder, exist_ok=True)
          for each in range(int(megabytes)):
              os.close(write(create(f"{folder}/{each}"), 1))
      elif kind.endswith("segment"):
          libc = ctypes.CDLL(None)
          libc.shmat.restype = ctypes.c_void_p
          segment = libc.shmget(0, size, 0o600)
          print("segment", segment, file=sys.stderr, flush=True)
          address = ctypes.c_void_p(libc.shmat(segment, None, 0))
          ctypes.memset(address, 1, size)
          if kind == "detached segment":
              libc.shmdt(address)
      elif kind == "daemon":
          hold = f"import time; held = b'x' * {size}; time.sleep(600)"
          os.system(f'env -i setsid -f {sys.executable} -c "{hold}" {name} >/dev/null 2>&1')
      time.sleep(float(seconds))
      """;

  private final Path entry = Path.of("/dev/shm", "memory-test-" + UUID.randomUUID());

  @TempDir Path folder;
  private Path scratch;
  private Workers workers;

  @AfterEach
  void stop() {
    if (workers != null) {
      workers.close();
    }
    Folders.delete(entry);
  }

  @ParameterizedTest
  @CsvSource({
    "shared map, false",
    "memfd, false",
    "mapped memfd, false",
    "mapped file, false",
    "unlinked file, false",
    "segment, false",
    "detached segment, false",
    "daemon, false",
    "mapped file, true",
    "closed files, true",
    "detached segment, true"
  })
  void itIsCappedAndFreed(String kind, boolean confined) throws Exception {
    start(confined);

    TaskResult within = run("python3", "-c", HOLD, kind, entry.toString(), "60", "1");
    assertThat(within.hasOutput()).as(within.toString()).isTrue();
    assertNothingIsLeftBy(within);

    TaskResult beyond = run("python3", "-c", HOLD, kind, entry.toString(), "150", "20");
    assertThat(beyond.getFailure().getMessage()).contains("ran out of memory");
    assertNothingIsLeftBy(beyond);
  }

  @Test
  void aProgramThatIsBeingStartedDoesNotCountItsParentsMemoryAgain() throws Exception {
    start(false);
    // Opening the pipe holds the child up while it still runs in its parent's memory.
    String spawn =
        """
        import os
        os.mkfifo("gate")
        os.system("(sleep 2; : >gate) >/dev/null 2>&1 &")
        held = b"x" * 60_000_000
        gate = (os.POSIX_SPAWN_OPEN, 9, "gate", os.O_RDONLY, 0)
        os.waitpid(os.posix_spawnp("true", ["true"], {}, file_actions=[gate]), 0)
        """;

    TaskResult result = run("python3", "-c", spawn);

    assertThat(result.hasOutput()).as(result.toString()).isTrue();
  }

  @Test
  void scratchFilesCountIfTheyLieInMemory() throws Exception {
    start(false);
    scratch = Files.createDirectory(entry);

    TaskResult result = run("python3", "-c", HOLD, "scratch files", "", "150", "0");

    assertThat(result.getFailure().getMessage()).contains("ran out of memory");
  }

  @Test
  void aFileThatWasThereBeforeIsNeitherCountedNorRemoved() throws Exception {
    start(false);
    Files.write(entry, new byte[120_000_000]);

    TaskResult result = run("sh", "-c", "exec 3>>%s; sleep 1".formatted(entry));

    assertThat(result.hasOutput()).as(result.toString()).isTrue();
    assertThat(entry).exists();
  }

  @Test
  void norIsAnothersFileInAFolderThatTheTaskMade() throws Exception {
    start(false);
    Path own = entry.resolve("days/own");
    Path others = entry.resolve("others");
    String script =
        "mkdir -p %s/days; exec 3>%s; sleep 1; until [ -e %s ]; do sleep .1; done"
            .formatted(entry, own, others);
    var task = new FutureTask<>(() -> run("sh", "-c", script));
    Thread.ofPlatform().start(task);
    while (!Files.exists(own) && !task.isDone()) {
      Thread.sleep(20);
    }

    Files.writeString(others, "a task of another worker is about to read this");

    assertThat(task.get().hasOutput()).isTrue();
    assertThat(others).exists();
    assertThat(own.getParent()).doesNotExist();
  }

  /** Asks a task, since only that sees a confined worker's namespaces. */
  private void assertNothingIsLeftBy(TaskResult result) throws Exception {
    String look = "ls /dev/shm; awk '{ print \"segment\", $2 }' /proc/sysvipc/shm";
    assertThat(run("sh", "-c", "(" + look + ") >&2").getLog().lines())
        .contains("segment shmid")
        .doesNotContain(entry.getFileName().toString())
        .noneMatch(result.getLog().lines().toList()::contains);
    assertThat(ProcessHandle.allProcesses().flatMap(any -> any.info().commandLine().stream()))
        .noneMatch(command -> command.contains(entry.toString()));
  }

  private void start(boolean confined) throws IOException {
    assumeTrue(entry.getParent().toFile().getUsableSpace() > 500_000_000, "/dev/shm has room");
    Path peer = Files.createDirectory(folder.resolve("peer"));
    scratch = peer.resolve("scratch");
    Launcher launcher = Launcher.PLAIN;
    if (confined) {
      var confining =
          Platform.CURRENT.confining(
              new Platform.Enclosure(peer, List.of(), List.of(scratch, peer.resolve("workers"))));
      assumeTrue(confining.isPresent() && OwnSharedMemory.isAvailable(), "jobs can have their own");
      launcher = confining.orElseThrow();
    }
    workers = new Workers(launcher, peer.resolve("workers"), 2);
  }

  private TaskResult run(String... command) throws Exception {
    var mapper = StreamingProgram.newBuilder().addAllMapper(List.of(command));
    var program = Program.newBuilder().setStreaming(mapper).setMemoryBytes(100_000_000);
    var workloads = new LocalWorkloads(Files.createTempDirectory(folder, "job"));
    Workload.Builder workload = workloads.generator(program.build(), 0, 0, 1).toBuilder();
    Path part = Files.createDirectories(workers.partOf(scratch, workload.getTask()));
    workload.setScratch(Files.createTempDirectory(part, "task").toString());
    return workers.run(workload.build(), (_, _) -> {});
  }
}
