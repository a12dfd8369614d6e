package org.deskfarm.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import org.deskfarm.cli.Understudy.Role;
import org.deskfarm.cli.jobs.Examples;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.engine.process.WorkerCache;
import org.deskfarm.engine.worker.WorkerRehearsal;
import org.deskfarm.lab.local.EmbeddedCluster;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.peer.Peer;
import org.jspecify.annotations.Nullable;

/**
 * The training run for the JVM's start-up caches. This process does a little of what commands and
 * local peers do, so that they find their classes loaded and linked. Workers and installed peers
 * get smaller caches, each from an {@link Understudy}.
 */
public final class Rehearsal {
  private static final Duration TIME_LIMIT = Duration.ofMinutes(3);
  static final String LINE_JOB = "org.deskfarm.examples.WordCount";
  private static final int SEATS = 3;
  private static final int ROWS = 40_000;

  private final Path folder;
  private final @Nullable Path peerCache;
  private final Queue<Understudy> understudies = new ConcurrentLinkedQueue<>();

  private Rehearsal(Path folder, @Nullable Path peerCache) {
    this.folder = folder;
    this.peerCache = peerCache;
  }

  /**
   * Takes a scratch folder beside the caches, and the file for an installed peer's, if one is
   * wanted. Exits in any case, because the cache is written on exit.
   */
  public static void main(String[] arguments) throws InterruptedException {
    Path peerCache = arguments.length > 1 ? Path.of(arguments[1]) : null;
    var run = new FutureTask<>(new Rehearsal(Path.of(arguments[0]), peerCache)::perform);
    Thread.ofPlatform().daemon().start(run);
    try {
      System.exit(run.get(TIME_LIMIT.toSeconds(), TimeUnit.SECONDS));
    } catch (ExecutionException | TimeoutException e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  private int perform() throws Exception {
    Path table = Files.writeString(Files.createDirectories(folder).resolve("table.csv"), table());
    understudies.add(new Understudy(Role.WORKER, table, folder.resolveSibling(WorkerCache.FILE)));
    // Those for failures and for other commands, which a calm run never reaches.
    loadOwnClasses("");
    // With --local, a command runs tasks itself.
    WorkerRehearsal.run(Examples.jar(), LINE_JOB, table);
    try (var cluster = startCluster()) {
      String profile = "--profile=" + cluster.profile();
      String jar = "--jar=" + Examples.jar();
      command(profile, "put", table.toString(), "/in");
      command(profile, "run", jar, "--class=" + LINE_JOB, "--input=/in", "--output=/out");
      command(profile, "get", "/out", folder.resolve("out").toString());
      command(profile, "ls");
      command(profile, "describe", "/in");
      command(profile, "sql", "SELECT count(DISTINCT word), max(date) FROM '/in' WHERE number > 0");
      command(profile, "status", "--json");
    }
    for (Understudy understudy : understudies) {
      understudy.awaitCache();
    }
    if (peerCache != null) {
      LeaderRehearsal.run(folder, peerCache);
    }
    return 0;
  }

  private EmbeddedCluster startCluster() throws IOException, InterruptedException {
    Path home = folder.resolve("cluster");
    Path cache = peerCache;
    if (cache == null) {
      return new EmbeddedCluster(home, SEATS);
    }
    // The understudy gets every task.
    return new EmbeddedCluster(
        home,
        SEATS + 1,
        (number, disk, caches) ->
            number < SEATS
                ? new Peer(disk, caches, new Peer.Limits(0, 0, false))
                : startSeatless(disk, cache));
  }

  /** Few of an office's peers hold a seat, and the rest should not keep its classes in memory. */
  private Understudy startSeatless(Path disk, Path cache) throws IOException {
    Path settings = disk.resolve(PeerConfig.FILE);
    Files.writeString(
        settings,
        Files.readString(settings).replace("may_hold_seat = true", "may_hold_seat = false")
            + "\nowner = none\n");
    var peer = new Understudy(Role.PEER, disk, cache);
    understudies.add(peer);
    return peer;
  }

  static void command(String... arguments) throws IOException {
    if (Main.run(Terminal.standard(), arguments) != 0) {
      throw new IOException("failed: " + String.join(" ", arguments));
    }
  }

  /** A column of each usual type. The cache takes classes from it, and no compiled code. */
  private static String table() {
    var random = new SplittableRandom(1);
    var text = new StringBuilder("number,real,date,word,text\n");
    for (int row = 0; row < ROWS; row++) {
      text.append(random.nextInt()).append(',').append(random.nextDouble()).append(',');
      text.append(LocalDate.ofEpochDay(random.nextInt(20_000))).append(",w").append(row % 7);
      text.append(",\"a, ").append(Long.toHexString(random.nextLong())).append("\"\n");
    }
    return text.toString();
  }

  /** Those whose paths in our package start in one of these ways. */
  static void loadOwnClasses(String... starts) throws IOException, ClassNotFoundException {
    try (var jar = new JarFile(System.getProperty("java.class.path"))) {
      List<String> names =
          jar.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.endsWith(".class"))
              .filter(name -> Stream.of(starts).anyMatch(s -> name.startsWith("org/deskfarm/" + s)))
              .map(name -> name.replace(".class", "").replace('/', '.'))
              .toList();
      for (String name : names) {
        Class.forName(name, false, Rehearsal.class.getClassLoader());
      }
    }
  }
}
