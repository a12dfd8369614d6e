package org.deskfarm.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import org.deskfarm.cli.jobs.Examples;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.JavaJob;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.engine.worker.WorkerRehearsal;
import org.deskfarm.lab.local.EmbeddedCluster;

/**
 * The training run for the JVM's start-up cache. It does, in one process, a little of what
 * commands, peers and workers do, so that all three find their classes loaded and linked.
 */
public final class Rehearsal {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(60);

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
    Path claims = folder.resolve("claims");
    command("gen", "claims", claims.toString(), "--size", "4MB", "--seed", "1");
    runTasks(claims);
    try (var cluster = new EmbeddedCluster(folder.resolve("cluster"), 3)) {
      String profile = "--profile=" + cluster.profile();
      command(profile, "put", claims.toString(), "/claims");
      command(profile, "run", "risk", "--input", "/claims", "--output", "/risk");
      command(profile, "get", "/risk", folder.resolve("risk").toString());
      command(profile, "ls");
      command(profile, "status", "--json");
    }
    return 0;
  }

  private static void command(String... arguments) throws IOException {
    if (Main.run(Terminal.standard(), arguments) != 0) {
      throw new IOException("failed: " + String.join(" ", arguments));
    }
  }

  /** The cluster's tasks run in other processes, where the cache wouldn't see them. */
  private static void runTasks(Path claims) throws IOException, InvalidJobException {
    JavaJob risk = Examples.risk(Map.of());
    try (Stream<Path> files = Files.list(claims);
        InputStream csv = Files.newInputStream(files.sorted().toList().getFirst())) {
      WorkerRehearsal.run(risk.jar(), risk.className(), csv);
    }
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
