package org.deskfarm.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import org.deskfarm.cli.jobs.Examples;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.engine.worker.WorkerRehearsal;
import org.deskfarm.lab.local.EmbeddedCluster;

/**
 * The training run for the JVM's start-up cache. It does, in one process, a little of what
 * commands, peers and workers do, so that all three find their classes loaded and linked.
 */
public final class Rehearsal {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(60);
  private static final String LINE_JOB = "org.deskfarm.examples.WordCount";
  private static final int ROWS = 40_000;

  private final Path folder;

  private Rehearsal(Path folder) {
    this.folder = folder;
  }

  /** Takes a scratch folder. Exits in any case, because the cache is written on exit. */
  public static void main(String[] arguments) throws InterruptedException {
    var run = new FutureTask<>(new Rehearsal(Path.of(arguments[0]))::perform);
    Thread.ofPlatform().daemon().start(run);
    try {
      System.exit(run.get(TIME_LIMIT.toSeconds(), TimeUnit.SECONDS));
    } catch (ExecutionException | TimeoutException e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  private int perform() throws Exception {
    loadOwnClasses();
    Path table = Files.writeString(Files.createDirectories(folder).resolve("table.csv"), table());
    // The cluster's tasks run in other processes, where the cache wouldn't see them.
    WorkerRehearsal.run(Examples.jar(), LINE_JOB, table);
    try (var cluster = new EmbeddedCluster(folder.resolve("cluster"), 3)) {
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
    return 0;
  }

  private static void command(String... arguments) throws IOException {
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

  /** Those for failures and for other commands, which a calm run never reaches. */
  private static void loadOwnClasses() throws IOException, ClassNotFoundException {
    try (var jar = new JarFile(System.getProperty("java.class.path"))) {
      List<String> names =
          jar.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.startsWith("org/deskfarm/") && name.endsWith(".class"))
              .map(name -> name.replace(".class", "").replace('/', '.'))
              .toList();
      for (String name : names) {
        Class.forName(name, false, Rehearsal.class.getClassLoader());
      }
    }
  }
}
