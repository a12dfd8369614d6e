package org.deskfarm.lab.local;

import static java.util.stream.Collectors.toSet;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.deskfarm.engine.process.LinuxProcess;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.PrivateFiles;
import org.deskfarm.peer.tasks.PieceMemory;

/**
 * A local peer and its tasks, as Linux sees them: its session, and all that descends from that.
 * Process ids are reused, so the id on file counts only while one of them works in one of the
 * peer's folders.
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

  private final ClusterFolders layout;
  private final int peer;

  ProcessGroup(ClusterFolders layout, int peer) {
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
    // Its bookmark outlasts a wipe, and goes with the cluster.
    builder.environment().put("CACHE_DIRECTORY", layout.run(peer).toString());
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
    send(signal, members());
    if (signal == Signal.STOP) {
      // A script may have started meanwhile.
      send(signal, members());
    }
  }

  /** Returns once no process of the peer holds a port or a file. */
  void kill() throws IOException, InterruptedException {
    List<LinuxProcess> left = members();
    long leader = leader();
    Set<Long> sessions =
        left.stream().map(each -> each.pid() == leader ? leader : each.session()).collect(toSet());
    long deadline = System.nanoTime() + DYING_TIME.toNanos();
    while (!left.isEmpty()) {
      if (System.nanoTime() - deadline >= 0) {
        throw new IOException("peer " + peer + " (session " + leader + ") won't end");
      }
      send(Signal.KILL, left);
      awaitExit(DYING_TIME);
      left = all().filter(each -> sessions.contains(each.session())).toList();
    }
    PieceMemory.freeAbandoned();
    Files.deleteIfExists(layout.pid(peer));
  }

  private void send(Signal signal, List<LinuxProcess> members)
      throws IOException, InterruptedException {
    if (!members.isEmpty()) {
      List<String> command =
          new ArrayList<>(List.of("sh", "-c", "kill -s $0 -- $@", signal.name()));
      long leader = leader();
      members.stream()
          // Straight after a start, the peer may still be in the group of whoever started it.
          .map(each -> each.pid() == leader && each.group() != leader ? leader : -each.group())
          .map(String::valueOf)
          .distinct()
          .forEach(command::add);
      new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().waitFor();
    }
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

  /** None if the id on file is no longer the peer's. */
  private List<LinuxProcess> members() {
    long leader = leader();
    if (leader == 0) {
      return List.of();
    }
    Stream<LinuxProcess> roots =
        worksHere(leader)
            ? LinuxProcess.of(leader).stream()
            : all().filter(each -> each.session() == leader || each.pid() == leader);
    List<LinuxProcess> members = new ArrayList<>(roots.toList());
    for (int next = 0; next < members.size(); next++) {
      ProcessHandle.of(members.get(next).pid()).stream()
          .flatMap(parent -> Platform.CURRENT.children(parent).stream())
          .flatMap(child -> LinuxProcess.of(child.pid()).stream())
          .filter(each -> !each.ended() && !members.contains(each))
          .forEach(members::add);
    }
    return members.stream().anyMatch(each -> worksHere(each.pid())) ? members : List.of();
  }

  /** This reads every process on the machine. Many at once would starve a trace's next events. */
  private static synchronized Stream<LinuxProcess> all() {
    return ProcessHandle.allProcesses()
        .flatMap(process -> LinuxProcess.of(process.pid()).stream())
        .filter(process -> !process.ended())
        .toList()
        .stream();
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
