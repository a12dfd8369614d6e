package org.deskfarm.lab.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.lab.local.ProcessGroup.Signal;
import org.deskfarm.net.PrivateFiles;
import org.deskfarm.peer.PeerMain;

/** One peer of a local cluster, and what an office can do to it and its tasks. */
public final class LocalPeer {
  private static final int LOG_TAIL_BYTES = 32_000;
  private static final int LOG_TAIL_LINES = 6;

  private final ClusterFolders layout;
  private final int number;
  private final ProcessGroup processes;

  LocalPeer(ClusterFolders layout, int number) {
    this.layout = layout;
    this.number = number;
    this.processes = new ProcessGroup(layout, number);
  }

  /** Whether its process exists, even if frozen or cut off. */
  public boolean isRunning() {
    return processes.isRunning();
  }

  /** Asks it to go, and ends whatever is left after {@code notice}. */
  public void leave(Duration notice) throws IOException, InterruptedException {
    processes.signal(Signal.TERM);
    processes.awaitExit(notice);
    crash();
  }

  public void crash() throws IOException, InterruptedException {
    processes.kill();
  }

  /** Crashes it and destroys its disk. */
  public void wipe() throws IOException, InterruptedException {
    crash();
    Folders.empty(layout.disk(number));
    Files.deleteIfExists(layout.disk(number));
  }

  /** Copies a stopped peer's disk to a folder, in place of whatever was there. */
  public void backUp(Path backup) throws IOException {
    Folders.delete(backup);
    copy(layout.disk(number), backup);
  }

  /** Crashes it and puts a backup in its disk's place. */
  public void restore(Path backup) throws IOException, InterruptedException {
    wipe();
    copy(backup, layout.disk(number));
  }

  private static void copy(Path from, Path to) throws IOException {
    if (Files.exists(from)) {
      try (Stream<Path> files = Files.walk(from)) {
        for (Path file : files.toList()) {
          Path target = to.resolve(from.relativize(file));
          Files.copy(file, target, COPY_ATTRIBUTES, NOFOLLOW_LINKS);
          if (Files.isDirectory(target, NOFOLLOW_LINKS)) {
            // A shipped folder is read-only, and has yet to be filled.
            target.toFile().setWritable(true);
          }
        }
      }
    }
  }

  public void sleep() throws IOException, InterruptedException {
    processes.signal(Signal.STOP);
  }

  public void wake() throws IOException, InterruptedException {
    processes.signal(Signal.CONT);
  }

  /** It runs on, but nothing reaches or leaves it until it is healed or started again. */
  public void cut() throws IOException {
    isolateWith(List.of());
  }

  /** The same, but it still reaches these peers. */
  void isolateWith(List<Integer> side) throws IOException {
    Files.createDirectories(layout.run(number));
    PrivateFiles.write(
        layout.cutMark(number),
        side.stream().map(peer -> peer + "\n").collect(Collectors.joining()));
  }

  public void heal() throws IOException {
    Files.deleteIfExists(layout.cutMark(number));
  }

  boolean awaitExit(Duration patience) throws InterruptedException {
    return processes.awaitExit(patience);
  }

  void start(List<String> command) throws IOException {
    heal();
    processes.start(command);
  }

  /** Throws the end of its log if it has stopped. */
  public void verifyRunning() throws IOException {
    if (isRunning()) {
      return;
    }
    List<String> last = lastWords();
    // A peer outlives the process that could read its exit status.
    throw last.contains(PeerMain.REVOKED_WORDS)
        ? new Revoked(number)
        : new IOException(
            "peer %d has stopped. The end of %s:\n%s"
                .formatted(number, layout.log(number), String.join("\n", last)));
  }

  static final class Revoked extends IOException {
    private static final long serialVersionUID = 1;

    final int number;

    Revoked(int number) {
      super("peer " + number + " has been revoked");
      this.number = number;
    }
  }

  private List<String> lastWords() throws IOException {
    try (var log = new RandomAccessFile(layout.log(number).toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
      log.seek(log.length() - tail.length);
      log.readFully(tail);
      // Stack frames would crowd out the cause.
      List<String> lines =
          new String(tail, UTF_8).lines().filter(line -> !line.startsWith("\t")).toList();
      return lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
    }
  }
}
