package org.deskfarm.engine.worker;

import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.deskfarm.engine.isolation.TaskJvm;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.WorkerOrder;
import org.deskfarm.format.wire.WorkerReport;
import org.deskfarm.format.wire.Workload;

/**
 * A worker process: takes orders and sends reports over its {@link WorkerChannel}. When that closes
 * the peer is gone, however it went, and the worker ends with all that it started.
 */
public final class WorkerMain {
  private static final long REPORT_MILLIS = 200;

  /** Two looks that agree outweigh all before them. */
  private static final double WEIGHT_OF_LOOK = 0.34;

  private final WorkerChannel link;
  private final SelfCheck selfCheck;
  private final Path folder = Objects.requireNonNull(Path.of("").toAbsolutePath().getParent());
  private final Map<Long, RunningTask> running = new ConcurrentHashMap<>();
  private final BlockingQueue<WorkerReport> results = new LinkedBlockingQueue<>();
  private final TaskRunner runner = new TaskRunner(folder);
  private final HeapCap heapCap = new HeapCap();
  private final OutsideHeap outsideHeap = new OutsideHeap(TaskJvm.workingFolder(folder));
  private final UsageMeter usage = new UsageMeter();
  private volatile boolean ending;
  private boolean sharedMemoryProvided;

  /** The share of recent looks at which nothing wanted a core. */
  private volatile double idleness;

  private WorkerMain(WorkerChannel link, long nurseryBytes) {
    this.link = link;
    selfCheck =
        new SelfCheck(
            () -> new MemoryTest(nurseryBytes).run(),
            () -> heapCap.excuse(() -> HeapTest.run(nurseryBytes)));
  }

  /** The one argument is the size of the nursery, in bytes. */
  public static void main(String[] arguments) throws IOException {
    WorkerMain worker =
        new WorkerMain(WorkerChannel.connect(System.in), Long.parseLong(arguments[0]));
    System.setIn(InputStream.nullInputStream());
    RunningTask.captureStandardStreams();
    Runtime.getRuntime().addShutdownHook(new Thread(worker::beforeExit));
    Thread.ofPlatform().name("watch").start(() -> worker.orDie(worker::watch));
    Thread.ofPlatform().name("report").start(() -> worker.orDie(worker::sendResults));
    worker.orDie(worker::obey);
  }

  /** Connects, looks about and reports as a worker does, for a start-up cache's sake. */
  public static void rehearse() throws IOException, InterruptedException, ExecutionException {
    try (var invitation = new WorkerChannel.Invitation();
        var input = new PipedInputStream();
        var output = new PipedOutputStream(input)) {
      var accepted = new FutureTask<>(() -> invitation.accept(output));
      Thread.ofPlatform().daemon().start(accepted);
      try (WorkerChannel link = WorkerChannel.connect(input);
          WorkerChannel _ = accepted.get()) {
        var worker = new WorkerMain(link, 0);
        worker.report();
        var _ = new MemoryTest(2L * MemoryTest.BLOCK_BYTES).run();
        worker.heapCap.tidy();
        worker.outsideHeap.check();
      }
    }
  }

  private interface Duty {
    void run() throws Exception;
  }

  /** The worker is no use without any one of its duties. */
  private void orDie(Duty duty) {
    try {
      duty.run();
    } catch (Exception | Error e) {
      die(e);
    } finally {
      end();
    }
  }

  private void die(Throwable cause) {
    System.err.println("The worker is ending: " + cause);
    end();
  }

  private void end() {
    try {
      killDescendants();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private void obey() throws IOException {
    for (byte[] message; (message = link.receive(Integer.MAX_VALUE)) != null; ) {
      WorkerOrder order = WorkerOrder.parseFrom(message);
      RunningTask cancelled = running.get(order.getCancel());
      if (order.hasRun()) {
        start(order.getRun());
      } else if (cancelled != null) {
        cancelled.cancel();
      }
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private void start(Workload workload) {
    if (!Tenant.isSelfContained(workload.getTask())) {
      provideSharedMemory();
    }
    long attempt = workload.getTask().getAttempt();
    RunningTask task = new RunningTask(workload);
    usage.start(attempt);
    running.put(attempt, task);
    heapCap.allow(running.size() * workload.getTask().getProgram().getMemoryBytes());
    outsideHeap.starting(workload.getTask());
    // A new thread has no earlier task's thread-local values, name or interrupt.
    // With a task on every core, the compilers would wait while the tasks ran slow code.
    Thread.ofPlatform()
        .name("task")
        .priority(Thread.MIN_PRIORITY)
        .start(() -> run(workload.getTask(), task));
  }

  /** On the thread that starts the tasks, which inherit it. */
  private void provideSharedMemory() {
    if (!sharedMemoryProvided) {
      sharedMemoryProvided = true;
      try {
        Platform.CURRENT.provideSharedMemory(folder.resolve("traced"));
      } catch (IOException e) {
        System.err.println("Tasks have no /dev/shm on this PC: " + e.getMessage());
      }
    }
  }

  private void run(Task order, RunningTask task) {
    long attempt = order.getAttempt();
    long start = System.nanoTime();
    TaskResult unchecked = task.run(runner);
    long job =
        order.getProgram().hasStage() ? order.getProgram().getStage().getQuery() : order.getJob();
    TaskResult result = selfCheck.vouchFor(unchecked, job, System.nanoTime() - start);
    try {
      outsideHeap.ended(order, result.hasOutput());
    } catch (RuntimeException | OutOfMemoryError e) {
      die(e);
    }
    running.remove(attempt);
    var report = WorkerReport.newBuilder().setAttempt(attempt).setResult(result);
    report.addAllChangedCopies(task.changedCopies());
    // The cause may be damage to the worker itself, which can look like any other failure.
    Blame blame = result.getFailure().getBlame();
    boolean suspect =
        result.hasFailure()
            && blame != Blame.NOBODY
            && (blame == Blame.CORRUPTION || !task.isExplained());
    results.add(report.setSpent(suspect || runner.isSpent()).build());
  }

  private void sendResults() throws InterruptedException {
    while (true) {
      WorkerReport result = results.take();
      if (!ending) {
        send(result.toBuilder().setUsage(usage.end(result.getAttempt())).build());
      }
      if (running.isEmpty()) {
        heapCap.tidy();
      }
    }
  }

  private void watch() throws InterruptedException {
    while (true) {
      Thread.sleep(REPORT_MILLIS);
      if (!running.isEmpty()) {
        report();
        heapCap.check();
        outsideHeap.check();
      }
    }
  }

  private void report() {
    List<ProcessHandle> descendants = ProcessTree.descendants(ProcessHandle.current());
    var processes = descendants.stream().map(ProcessHandle::pid).toList();
    boolean idle = !usage.look(descendants);
    double share = idleness + WEIGHT_OF_LOOK * ((idle ? 1 : 0) - idleness);
    idleness = share;
    for (RunningTask task : running.values()) {
      task.look(descendants);
      WorkerReport.Builder report = task.report();
      report.setUsage(usage.take(report.getAttempt()));
      send(report.addAllProcesses(processes).setWaiting(share > 0.5).build());
    }
  }

  /** A job called System.exit: what it printed first probably says why. */
  private void beforeExit() {
    report();
    killDescendants();
  }

  /** A task might take its program's death for an answer, so no result is sent after this. */
  private void killDescendants() {
    ending = true;
    ProcessTree.killDescendants();
    Platform.CURRENT.freeSharedMemory();
  }

  private void send(WorkerReport report) {
    try {
      link.send(report.toByteArray());
    } catch (IOException peerIsGone) {
      // The thread that reads orders finds that too, and ends the process.
    }
  }
}
