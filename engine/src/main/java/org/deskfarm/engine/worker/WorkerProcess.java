package org.deskfarm.engine.worker;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.wire.WorkerOrder;
import org.deskfarm.format.wire.WorkerReport;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** The peer's end of one worker. No call waits for the worker, which may be stuck. */
final class WorkerProcess {
  /** What a task hears of its worker. */
  sealed interface News {}

  record Report(WorkerReport report) implements News {}

  /** {@code greeted} is false if the JVM never got as far as running our code. */
  record Death(int exitStatus, boolean greeted, String output) implements News {}

  /** Pipes block a virtual thread's carrier. */
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().daemon().name("worker-pipe").factory();

  private static final long LAST_WORDS_MILLIS = 500;

  private final Process process;
  private final Path folder;
  private final LogTail output = new LogTail();
  private final Map<Long, BlockingQueue<News>> listeners = new ConcurrentHashMap<>();
  private final ExecutorService writer = Executors.newSingleThreadExecutor(THREADS);
  private final Thread reader = THREADS.newThread(this::readReports);
  private final Thread undertaker = THREADS.newThread(this::awaitDeath);
  private volatile List<ProcessHandle> descendants = List.of();
  private volatile boolean greeted;
  private volatile @Nullable Death death;

  private WorkerProcess(Process process, Path folder) {
    this.process = process;
    this.folder = folder;
  }

  static WorkerProcess start(Launcher launcher, Path parentFolder, int tasks, long taskBytes)
      throws IOException {
    Path folder = Files.createTempDirectory(Files.createDirectories(parentFolder), "worker-");
    ProcessBuilder builder = new ProcessBuilder(WorkerCommand.of(folder, tasks, taskBytes));
    // The path of the user's credentials is no business of a job's.
    builder.environment().remove("DESKFARM_PROFILE");
    // File names and arguments must not depend on how the PC was set up.
    builder.environment().put("LC_ALL", "C.UTF-8");
    try {
      WorkerProcess worker =
          new WorkerProcess(launcher.start(builder.directory(folder.toFile())), folder);
      worker.reader.start();
      worker.undertaker.start();
      return worker;
    } catch (IOException e) {
      Folders.delete(folder);
      throw e;
    }
  }

  /** Starts a task. The queue ends with a result or a death. */
  BlockingQueue<News> run(Workload workload) {
    BlockingQueue<News> news = new LinkedBlockingQueue<>();
    listeners.put(workload.getTask().getAttempt(), news);
    Death known = death;
    if (known != null) {
      news.add(known);
    }
    send(WorkerOrder.newBuilder().setRun(workload).build());
    return news;
  }

  void cancel(long attempt) {
    send(WorkerOrder.newBuilder().setCancel(attempt).build());
  }

  void forget(long attempt) {
    listeners.remove(attempt);
  }

  boolean isAlive() {
    return process.isAlive();
  }

  void kill() {
    ProcessTree.kill(process.toHandle());
  }

  /** Waits until a killed worker's folder is gone. */
  void awaitCleanUp() throws InterruptedException {
    undertaker.join(4 * LAST_WORDS_MILLIS);
  }

  private void send(WorkerOrder order) {
    try {
      writer.execute(
          () -> {
            try {
              Frames.write(process.getOutputStream(), order);
            } catch (IOException e) {
              kill();
            }
          });
    } catch (RejectedExecutionException alreadyDead) {
      // Every listener has been told.
    }
  }

  private void readReports() {
    try (InputStream in = process.getInputStream()) {
      Frames frames = new Frames(in, output);
      for (byte[] frame = frames.next(); frame != null; frame = frames.next()) {
        WorkerReport report = WorkerReport.parseFrom(frame);
        greeted = true;
        descendants =
            report.getProcessesList().stream()
                .flatMap(id -> ProcessHandle.of(id).stream())
                .toList();
        BlockingQueue<News> news = listeners.get(report.getAttempt());
        if (news != null) {
          news.add(new Report(report));
        }
      }
    } catch (IOException e) {
      output.append("The worker's reports could not be read: " + e.getMessage() + "\n");
      kill();
    }
  }

  private void awaitDeath() {
    Thread errors = THREADS.newThread(this::readErrors);
    errors.start();
    try {
      int exitStatus = process.waitFor();
      descendants.forEach(ProcessTree::kill);
      // A process that escaped may hold the pipes open, so their ends aren't waited for long.
      reader.join(LAST_WORDS_MILLIS);
      errors.join(LAST_WORDS_MILLIS);
      Death ending = new Death(exitStatus, greeted, output.text());
      death = ending;
      listeners.values().forEach(news -> news.add(ending));
    } catch (InterruptedException e) {
      throw new IllegalStateException("Nothing interrupts this thread", e);
    } finally {
      writer.shutdownNow();
      Folders.delete(folder);
    }
  }

  private void readErrors() {
    try (InputStream in = process.getErrorStream()) {
      in.transferTo(output);
    } catch (IOException e) {
      output.append("The worker's standard error could not be read: " + e.getMessage() + "\n");
    }
  }
}
