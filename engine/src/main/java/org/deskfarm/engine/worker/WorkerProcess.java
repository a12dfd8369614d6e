package org.deskfarm.engine.worker;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import org.deskfarm.engine.isolation.TaskJvm;
import org.deskfarm.engine.process.Alias;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.engine.process.ShortNames;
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

  /** Far above any result: a worker that sends more is broken. */
  private static final int MOST_REPORT_BYTES = 16 << 20;

  private final Process process;
  private final Path folder;
  private final WorkerChannel.Invitation invitation;
  private final Map<Long, BlockingQueue<News>> listeners = new ConcurrentHashMap<>();
  private final BlockingQueue<WorkerOrder> orders = new LinkedBlockingQueue<>();
  private final Thread reader = THREADS.newThread(this::readReports);
  private final Thread undertaker = THREADS.newThread(this::awaitDeath);
  private volatile List<ProcessHandle> descendants = List.of();
  private volatile LogTail output = new LogTail();
  private volatile boolean greeted;

  /** A task might take its program's death for an answer, so no report counts after this. */
  private volatile boolean killed;

  private volatile @Nullable Death death;

  private WorkerProcess(Process process, Path folder, WorkerChannel.Invitation invitation) {
    this.process = process;
    this.folder = folder;
    this.invitation = invitation;
  }

  static WorkerProcess start(Launcher launcher, Path parentFolder, int tasks, long taskBytes)
      throws IOException {
    Path folder = ShortNames.newFolder(Files.createDirectories(parentFolder), "worker-");
    WorkerChannel.Invitation invitation = null;
    try (Alias held = Folders.hold(folder)) {
      Files.createDirectory(TaskJvm.workingFolder(held.path()));
      invitation = new WorkerChannel.Invitation();
      Process process = launcher.start(WorkerCommand.of(folder, tasks, taskBytes));
      WorkerProcess worker = new WorkerProcess(process, folder, invitation);
      worker.reader.start();
      worker.undertaker.start();
      return worker;
    } catch (IOException e) {
      Folders.delete(folder);
      if (invitation != null) {
        invitation.close();
      }
      throw e;
    }
  }

  /** What the worker and its children have printed since the last call, outside any task's log. */
  String takeOutput() {
    LogTail taken = output;
    output = new LogTail();
    return taken.text();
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
    killed = true;
    ProcessTree.kill(process.toHandle());
  }

  /** Whether it has ended, and its folder is gone. */
  boolean isCleanedUp() {
    return !undertaker.isAlive();
  }

  /** Waits until a killed worker's folder is gone. */
  void awaitCleanUp() throws InterruptedException {
    undertaker.join(4 * LAST_WORDS_MILLIS);
  }

  private void send(WorkerOrder order) {
    orders.add(order);
  }

  private void readReports() {
    Thread writer = null;
    try (WorkerChannel link = connect()) {
      greeted = true;
      writer = THREADS.newThread(() -> writeOrders(link));
      writer.start();
      for (byte[] message; (message = link.receive(MOST_REPORT_BYTES)) != null; ) {
        WorkerReport report = WorkerReport.parseFrom(message);
        descendants =
            report.getProcessesList().stream()
                .flatMap(id -> ProcessHandle.of(id).stream())
                .toList();
        BlockingQueue<News> news = listeners.get(report.getAttempt());
        if (news != null && !killed) {
          news.add(new Report(report));
        }
      }
    } catch (IOException e) {
      if (process.isAlive()) {
        output.append("The link to the worker failed: " + e + "\n");
        kill();
      }
    } finally {
      if (writer != null) {
        writer.interrupt();
      }
    }
  }

  private WorkerChannel connect() throws IOException {
    try (invitation) {
      return invitation.accept(process.getOutputStream());
    }
  }

  private void writeOrders(WorkerChannel link) {
    try {
      while (true) {
        link.send(orders.take().toByteArray());
      }
    } catch (IOException | InterruptedException linkHasClosed) {
      // The worker's death tells every listener.
    }
  }

  private void awaitDeath() {
    Thread printed = THREADS.newThread(this::readOutput);
    printed.start();
    try {
      int exitStatus = process.waitFor();
      descendants.forEach(ProcessTree::kill);
      if (!greeted) {
        reader.interrupt();
      }
      // A process that escaped may hold the output open, so its end isn't waited for long.
      reader.join(LAST_WORDS_MILLIS);
      printed.join(LAST_WORDS_MILLIS);
      Death ending = new Death(exitStatus, greeted, output.text());
      death = ending;
      listeners.values().forEach(news -> news.add(ending));
    } catch (InterruptedException e) {
      throw new IllegalStateException("Nothing interrupts this thread", e);
    } finally {
      Folders.delete(folder);
    }
  }

  private void readOutput() {
    byte[] buffer = new byte[LogTail.CAPACITY];
    try (InputStream in = process.getInputStream()) {
      for (int count; (count = in.read(buffer)) >= 0; ) {
        output.write(buffer, 0, count);
      }
    } catch (IOException e) {
      output.append("The worker's output could not be read: " + e.getMessage() + "\n");
    }
  }
}
