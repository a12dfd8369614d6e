package org.deskfarm.engine.worker;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.job.WarmUp;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.WorkerOrder;
import org.deskfarm.format.wire.WorkerReport;
import org.deskfarm.format.wire.Workload;

/**
 * A worker process: takes orders on standard input and reports on standard output. When standard
 * input closes the peer is gone, however it went, and the worker ends with all that it started.
 */
public final class WorkerMain {
  private static final long REPORT_MILLIS = 200;

  private final OutputStream reports = new FileOutputStream(FileDescriptor.out);
  private final Map<Long, RunningTask> running = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final TaskRunner runner = new TaskRunner(Path.of("").toAbsolutePath());
  private final HeapCap heapCap = new HeapCap();

  /** Until its first task comes, a worker has the JIT compile the engine. */
  private final TaskContext warmUp = new TaskContext(64 << 20);

  private WorkerMain() {}

  public static void main(String[] arguments) {
    System.setIn(InputStream.nullInputStream());
    RunningTask.captureStandardStreams();
    WorkerMain worker = new WorkerMain();
    Runtime.getRuntime().addShutdownHook(new Thread(worker::beforeExit));
    worker.send(WorkerReport.getDefaultInstance());
    worker.threads.execute(() -> worker.orDie(worker::watch));
    worker.threads.execute(worker::warmUp);
    worker.orDie(worker::obey);
  }

  private interface Duty {
    void run() throws Exception;
  }

  /** The worker is no use without any one of its duties. */
  private void orDie(Duty duty) {
    try {
      duty.run();
    } catch (Exception | Error e) {
      System.err.println("The worker is ending: " + e);
    } finally {
      try {
        ProcessTree.killDescendants();
      } finally {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  private void warmUp() {
    try {
      WarmUp.run(warmUp);
    } catch (IOException e) {
      System.err.println("The worker could not warm up, and will start slowly: " + e);
    }
  }

  private void obey() throws IOException {
    Frames orders = new Frames(new FileInputStream(FileDescriptor.in), System.err);
    for (byte[] frame = orders.next(); frame != null; frame = orders.next()) {
      WorkerOrder order = WorkerOrder.parseFrom(frame);
      RunningTask cancelled = running.get(order.getCancel());
      if (order.hasRun()) {
        start(order.getRun());
      } else if (cancelled != null) {
        cancelled.cancel();
      }
    }
  }

  private void start(Workload workload) {
    warmUp.cancel();
    long attempt = workload.getTask().getAttempt();
    RunningTask task = new RunningTask(workload);
    running.put(attempt, task);
    heapCap.allow(running.size() * workload.getTask().getProgram().getMemoryBytes());
    threads.execute(
        () -> {
          TaskResult result = task.run(runner);
          running.remove(attempt);
          send(WorkerReport.newBuilder().setAttempt(attempt).setResult(result).build());
          if (running.isEmpty()) {
            heapCap.tidy();
          }
        });
  }

  private void watch() throws InterruptedException {
    while (true) {
      Thread.sleep(REPORT_MILLIS);
      if (!running.isEmpty()) {
        report();
        heapCap.check();
      }
    }
  }

  private void report() {
    var processes =
        ProcessTree.descendants(ProcessHandle.current()).stream().map(ProcessHandle::pid).toList();
    running.values().forEach(task -> send(task.report().addAllProcesses(processes).build()));
  }

  /** A job called System.exit: what it printed first probably says why. */
  private void beforeExit() {
    report();
    ProcessTree.killDescendants();
  }

  private synchronized void send(WorkerReport report) {
    try {
      Frames.write(reports, report);
    } catch (IOException peerIsGone) {
      // Standard input has closed too, which ends the process.
    }
  }
}
