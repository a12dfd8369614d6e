package org.deskfarm.lab.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.deskfarm.net.PrivateFiles;
import org.deskfarm.peer.tasks.PieceMemory;

/**
 * A local peer and its tasks, as Linux sees them. Process ids are reused, so the id on file counts
 * only while a member of that group works in one of the peer's folders.
 */
final class ProcessGroup {
  /** What a group can be sent. */
  enum Signal {
    TERM,
    KILL,
    STOP,
    CONT
  }

  private static final Duration DYING_TIME = Duration.ofSeconds(30);

  private final Layout layout;
  private final int peer;

  ProcessGroup(Layout layout, int peer) {
    this.layout = layout;
    this.peer = peer;
  }

  /** Starts a session of its own, which shares neither a terminal nor a pipe with the caller. */
  void start(List<String> command) throws IOException {
    List<String> detached = new ArrayList<>(List.of("setsid"));
    detached.addAll(command);
    var builder =
        new ProcessBuilder(detached)
            .directory(Files.createDirectories(layout.run(peer)).toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(layout.log(peer).toFile()))
            .redirectErrorStream(true);
    // The C library would otherwise keep a heap for nearly every thread.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    try {
      PrivateFiles.write(layout.pid(peer), process.pid() + "\n");
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
  }

  /** Whether the peer itself is there, frozen or not. */
  boolean isRunning() {
    return worksHere(leader());
  }

  /** Does nothing if no process of the peer is left. */
  void signal(Signal signal) throws IOException, InterruptedException {
    long group = leader();
    if (worksHere(group) || members(group).anyMatch(this::worksHere)) {
      // Straight after a start, the process may not lead its group yet.
      String script = "kill -s $0 -- -$1 || kill -s $0 $1";
      new ProcessBuilder("sh", "-c", script, signal.name(), Long.toString(group))
          .redirectError(Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  /** Returns once no process of the peer holds a port or a file. */
  void kill() throws IOException, InterruptedException {
    long group = leader();
    boolean ours = worksHere(group) || members(group).anyMatch(this::worksHere);
    if (ours) {
      signal(Signal.KILL);
      if (!await(() -> members(group).findAny().isEmpty(), DYING_TIME)) {
        throw new IOException("peer " + peer + " (process group " + group + ") won't end");
      }
    }
    PieceMemory.freeAbandoned();
    Files.deleteIfExists(layout.pid(peer));
  }

  /** Whether the peer ended by itself in time. */
  boolean awaitExit(Duration patience) throws InterruptedException {
    return await(() -> !isRunning(), patience);
  }

  /** The id on file, or 0, which no process has. */
  private long leader() {
    try {
      return Math.max(0, Long.parseLong(Files.readString(layout.pid(peer)).strip()));
    } catch (IOException | NumberFormatException _) {
      return 0;
    }
  }

  private boolean worksHere(long pid) {
    try {
      String folder = Files.readSymbolicLink(Path.of("/proc/" + pid + "/cwd")).toString();
      Path path = Path.of(folder.replace(" (deleted)", ""));
      return path.startsWith(layout.run(peer)) || path.startsWith(layout.disk(peer));
    } catch (IOException _) {
      return false;
    }
  }

  private static LongStream members(long group) {
    return group == 0
        ? LongStream.empty()
        : ProcessHandle.allProcesses()
            .mapToLong(ProcessHandle::pid)
            .filter(pid -> isIn(pid, group));
  }

  /** A zombie is in no group, once its last thread has ended. */
  private static boolean isIn(long pid, long group) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), ISO_8859_1);
      // After the name come the state, the parent and the group; the 18th field counts threads.
      String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", 19);
      return fields.length > 17
          && Long.parseLong(fields[2]) == group
          && !(fields[0].equals("Z") && Integer.parseInt(fields[17]) <= 1);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean await(BooleanSupplier condition, Duration patience)
      throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline >= 0) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }
}
