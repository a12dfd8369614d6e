package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.deskfarm.engine.TaskOutputs;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.worker.Workers;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.StreamingProgram;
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

/** Scripts on a PC that confines them, and allows no namespaces. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("slow")
class DivertedSharedMemoryTest {
  @TempDir Path folder;
  private Path scratch;
  private LocalWorkloads workloads;
  private Workers workers;
  private final CompletableFuture<Boolean> written = new CompletableFuture<>();

  @BeforeEach
  void start() throws IOException {
    assumeTrue(Landlock.isAvailable(), "this kernel has Landlock");
    Path peer = folder.resolve("peer");
    scratch = peer.resolve("scratch");
    var enclosure =
        new Platform.Enclosure(peer, List.of(), List.of(scratch, peer.resolve("workers")));
    workers = new Workers(new LandlockLauncher(enclosure, false), peer.resolve("workers"), 2);
    workloads = new LocalWorkloads(folder);
  }

  @AfterEach
  void stop() {
    if (workers != null) {
      workers.close();
    }
  }

  @Test
  void pythonHasPoolsLocksAndSharedValuesHoweverItStartsProcesses() throws Exception {
    Path script =
        Files.writeString(
            folder.resolve("pools.py"),
            """
            import multiprocessing
            from multiprocessing.shared_memory import SharedMemory
            def count(total, block):
                for _ in range(1000):
                    with total.get_lock():
                        total.value += 1
                shared = SharedMemory(block)
                shared.buf[0] = 7
                shared.close()
            if __name__ == "__main__":
                for method in ("fork", "spawn", "forkserver"):
                    context = multiprocessing.get_context(method)
                    with context.Pool(2) as pool:
                        mapped = sum(pool.map(abs, range(-10, 0)))
                    total, block = context.Value("i"), SharedMemory(create=True, size=1)
                    both = [context.Process(target=count, args=(total, block.name)) for _ in "ab"]
                    [process.start() for process in both]
                    [process.join() for process in both]
                    print(method, mapped, total.value, block.buf[0])
                    block.close()
                    block.unlink()
            """);

    assertThat(python("ann", script.toString()).lines())
        .containsExactly("fork 55 2000 7", "spawn 55 2000 7", "forkserver 55 2000 7");
  }

  @Test
  void twoUsersHaveTheirOwnUnderOneNameAndNeitherReachesThePcs() throws Exception {
    Path real = Files.createTempFile(OwnSharedMemory.FOLDER, "diverted-test-", "");
    try {
      Files.writeString(real, "the PC's");
      String swap =
          """
          import os, sys, time
          path, new, go = sys.argv[1:]
          try:
              print(open(path).read())
          except PermissionError:
              pass
          file = os.open(path, os.O_RDWR | os.O_CREAT)
          print(os.read(file, 99))
          os.pwrite(file, new.encode(), 0)
          os.write(2, b"reporter:status:written\\n")
          while not os.path.exists(go):
              time.sleep(0.01)
          print(os.read(os.open(path, os.O_RDWR), 99))
          os.unlink(path)
          """;
      Path go = folder.resolve("go");
      var anns = new FutureTask<>(() -> python("ann", "-c", swap, real + "", "hers", go + ""));
      Thread.ofPlatform().daemon().start(anns);
      written.get();

      assertThat(python("bob", "-c", swap, real + "", "his", folder + "")).isEqualTo("b''\nb'his'");
      Files.createFile(go);
      assertThat(anns.get()).isEqualTo("b''\nb'hers'");
      assertThat(real).hasContent("the PC's");
    } finally {
      Files.delete(real);
    }
  }

  @Test
  void callsFailAsTheyWouldAndOtherPathsAreLeftAlone() throws Exception {
    String script =
        """
        import errno, os
        def attempt(action, *arguments):
            try:
                action(*arguments)
                print("done")
            except OSError as failure:
                print(errno.errorcode[failure.errno])
        for place in ("/dev/shm/\\xe9\\udcff", "own"):
            attempt(os.open, place, os.O_RDWR)
            attempt(os.open, place, os.O_RDWR | os.O_CREAT | os.O_EXCL)
            attempt(os.open, place, os.O_RDWR | os.O_CREAT | os.O_EXCL)
            attempt(os.link, place, place + "2")
            attempt(os.unlink, place + "2")
            attempt(os.unlink, place + "2")
        print(*os.listdir())
        """;
    String each = "ENOENT done EEXIST done done ENOENT ";

    assertThat(python("ann", "-c", script).replace('\n', ' ')).isEqualTo(each + each + "own");
  }

  @Test
  void aScriptThatWantsNoneIsNeverInterruptedInAnUnlink() throws Exception {
    repeatUnderATimer("", "open('scenario', 'w').close(); os.unlink('scenario')");
  }

  @Test
  void norIsOneThatWantsSome() throws Exception {
    repeatUnderATimer(
        "multiprocessing.Lock()", "open('scenario', 'w').close(); os.unlink('scenario')");
  }

  @Test
  void norIsAnOpenThatNobodyRepeats() throws Exception {
    repeatUnderATimer(
        "libc = ctypes.CDLL(None)",
        "os.close(libc.open(b'scenario', os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600));"
            + " os.close(libc.mkstemp(ctypes.create_string_buffer(b'pathXXXXXX')))");
  }

  private void repeatUnderATimer(String first, String step) throws Exception {
    String script =
        """
        import ctypes, multiprocessing, os, signal
        %s
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        for _ in range(5000):
            %s
        signal.setitimer(signal.ITIMER_REAL, 0)
        print("done")
        """
            .formatted(first, step);

    assertThat(python("ann", "-c", script)).isEqualTo("done");
  }

  @Test
  void theEndOfAChildCutsNoCallShort() throws Exception {
    String script =
        """
        import ctypes, hashlib, os, select, subprocess as sub
        rows = os.urandom(1_000_000)
        reader = sub.Popen("sleep 1; md5sum", shell=True, stdin=sub.PIPE, stdout=sub.PIPE)
        others = [sub.Popen(["sleep", time]) for time in ("0.3", "0.6", "1.5")]
        print(os.write(reader.stdin.fileno(), rows))
        print(reader.communicate()[0].decode().startswith(hashlib.md5(rows).hexdigest()))
        events = select.epoll()
        print(ctypes.CDLL(None).epoll_wait(events.fileno(), ctypes.create_string_buffer(99), 1, 1000))
        """;

    assertThat(python("ann", "-c", script).lines()).containsExactly("1000000", "True", "0");
  }

  @Test
  void norAnyKindOfWriteInAnyThread() throws Exception {
    String script =
        """
        import os, random, socket, subprocess, threading
        rows = random.Random(1).randbytes(3_000_000)
        pieces = [rows[:1], rows[1:900_000], b"", rows[900_000:]]
        def trial(ends, write):
            got = bytearray()
            def read():
                while block := os.read(ends[0], 200_000):
                    got.extend(block)
                    if children:
                        child = children.pop()
                        child.kill()
                        child.wait()
            children = [subprocess.Popen(["sleep", "99"], stdout=subprocess.DEVNULL) for _ in range(12)]
            reader = threading.Thread(target=read)
            reader.start()
            count = write(ends[1])
            os.close(ends[1])
            reader.join()
            print(count == len(rows) and got == rows)
        def pair():
            return [end.detach() for end in socket.socketpair()]
        for _ in range(5):
            trial(os.pipe(), lambda end: os.write(end, rows))
            trial(os.pipe(), lambda end: os.writev(end, pieces))
            trial(pair(), lambda end: socket.socket(fileno=os.dup(end)).send(rows))
            trial(pair(), lambda end: socket.socket(fileno=os.dup(end)).sendmsg(pieces))
        """;

    assertThat(python("ann", "-c", script).lines()).hasSize(20).containsOnly("True");
  }

  @Test
  void aHandlerOrAFullPipeThatDoesNotWaitStillEndsAWrite() throws Exception {
    String script =
        """
        import os, signal
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
        for flags in (0, os.O_NONBLOCK):
            ends = os.pipe2(flags)
            print(os.write(ends[1], bytes(3_000_000)) == len(os.read(ends[0], 3_000_000)))
        signal.setitimer(signal.ITIMER_REAL, 0)
        """;

    assertThat(python("ann", "-c", script).lines()).containsExactly("True", "True");
  }

  @Test
  void aChildCanBeStoppedAndContinued() throws Exception {
    String script =
        """
        import os, signal, subprocess, time
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
        child.send_signal(signal.SIGSTOP)
        print(os.WIFSTOPPED(os.waitpid(child.pid, os.WUNTRACED)[1]))
        child.stdin.close()
        time.sleep(0.3)
        print(child.poll())
        child.send_signal(signal.SIGCONT)
        print(child.wait())
        """;

    assertThat(python("ann", "-c", script).lines()).containsExactly("True", "None", "0");
  }

  @Test
  void aScriptThatWouldPassOverARefusalNeverSeesOne() throws Exception {
    String script =
        """
        import multiprocessing
        try:
            multiprocessing.Lock()
            print("a lock")
        except OSError:
            print("none")
        """;

    assertThat(python("ann", "-c", script)).isEqualTo("a lock");
  }

  private String python(String user, String... arguments) throws Exception {
    var mapper =
        StreamingProgram.newBuilder().addMapper("python3").addAllMapper(List.of(arguments));
    var program = Program.newBuilder().setStreaming(mapper).setMemoryBytes(400_000_000);
    Workload.Builder workload = workloads.generator(program.build(), 0, 0, 100).toBuilder();
    Path part = workers.partOf(scratch, workload.getTaskBuilder().setUser(user).build());
    Path usual = Path.of(workload.getScratch());
    Path own = Files.move(usual, Files.createDirectories(part).resolve(usual.getFileName()));
    Files.createSymbolicLink(usual, own);
    workload.setScratch(own.toString());

    TaskResult result =
        workers.run(
            workload.build(),
            (_, status) -> {
              if (status.equals("written")) {
                written.complete(true);
              }
            });

    return TaskOutputs.text(workloads, result).replace("\t", "").strip();
  }
}
