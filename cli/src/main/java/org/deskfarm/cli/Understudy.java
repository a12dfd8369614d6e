package org.deskfarm.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.deskfarm.cli.jobs.Examples;
import org.deskfarm.engine.process.ClassPath;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.worker.WorkerMain;
import org.deskfarm.engine.worker.WorkerRehearsal;
import org.deskfarm.peer.owner.Caretaker;

/**
 * A JVM that plays one role of the {@link Rehearsal}, and on exit writes a start-up cache of that
 * role's classes alone.
 */
public final class Understudy implements Closeable {
  enum Role {
    /** Runs tasks on a CSV file. */
    WORKER,
    /** Runs the peer in a folder, until it is closed. */
    PEER
  }

  private final Process process;

  Understudy(Role role, Path subject, Path cache) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-XX:AOTCacheOutput=" + cache, "-XX:TieredStopAtLevel=1"));
    // Neither role replays profiles.
    command.add("-XX:-AOTRecordTraining");
    command.addAll(List.of("-cp", ClassPath.absolute(), Understudy.class.getName()));
    command.addAll(List.of(role.name(), subject.toString()));
    process =
        new ProcessBuilder(command)
            .directory(subject.resolveSibling("").toFile())
            .redirectOutput(Redirect.INHERIT)
            .redirectError(Redirect.INHERIT)
            .start();
  }

  /** Lets it exit, which it also does if this process is killed. */
  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
  }

  void awaitCache() throws IOException, InterruptedException {
    if (process.waitFor() != 0) {
      throw new IOException("an understudy failed");
    }
  }

  /** Takes a role, and its file or folder. */
  public static void main(String[] arguments) throws Exception {
    Path subject = Path.of(arguments[1]);
    // Both roles call the C library where jobs are confined.
    Platform.CURRENT.uncache(subject);
    switch (Role.valueOf(arguments[0])) {
      case WORKER -> {
        WorkerMain.rehearse();
        WorkerRehearsal.run(Examples.jar(), Rehearsal.LINE_JOB, subject);
      }
      case PEER -> {
        // For parity, repair and confinement, of which the rehearsal has none.
        Rehearsal.loadOwnClasses("transfer/", "net/", "core/transfer/", "engine/process/L");
        String[] service = Caretaker.arguments(subject).toArray(String[]::new);
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> serve(service)));
        System.in.transferTo(OutputStream.nullOutputStream());
      }
    }
    System.exit(0);
  }

  private static boolean serve(String[] arguments) throws Exception {
    Main.main(arguments);
    return true;
  }
}
