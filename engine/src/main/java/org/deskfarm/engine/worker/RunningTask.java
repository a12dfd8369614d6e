package org.deskfarm.engine.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.BulkOutputStream;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.WorkerReport;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** One task inside a worker: its thread, its log and its context. */
final class RunningTask {
  /** Inherited, so that what a job's own threads print reaches its log too. */
  private static final InheritableThreadLocal<@Nullable LogTail> LOG =
      new InheritableThreadLocal<>();

  private final Workload workload;
  private final TaskContext context;
  private final LogTail log = new LogTail();
  private @Nullable Thread thread;

  /** Null for code that can start no program. */
  private final @Nullable Disturbances disturbances;

  RunningTask(Workload workload) {
    this.workload = workload;
    disturbances =
        Tenant.isSelfContained(workload.getTask()) || workload.getTask().getProgram().hasSurvey()
            ? null
            : new Disturbances(Platform.CURRENT, Path.of(workload.getScratch()));
    // The other half is for the job's own objects and the collector's elbow room.
    context = new TaskContext(workload.getTask().getProgram().getMemoryBytes() / 2);
  }

  /** Sends System.out and System.err to the log of the task that prints. */
  static void captureStandardStreams() {
    PrintStream outsideTasks = System.err;
    OutputStream router =
        new BulkOutputStream() {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            LogTail log = LOG.get();
            (log == null ? outsideTasks : log).write(bytes, offset, length);
          }
        };
    PrintStream stream =
        new PrintStream(router, true, UTF_8) {
          @Override
          public void close() {
            // One task must not silence the rest.
          }
        };
    System.setOut(stream);
    System.setErr(stream);
  }

  TaskResult run(TaskRunner runner) {
    TaskResult.Builder result = TaskResult.newBuilder();
    LOG.set(log);
    runOn(Thread.currentThread());
    try {
      context.alive();
      result.setOutput(runner.run(workload, context, log));
    } catch (TaskException e) {
      if (e.getCause() != null && e.failure().getBlame() == Blame.PROGRAM) {
        printTrace(e.getCause());
      }
      result.setFailure(e.failure());
    } catch (IOException e) {
      result.setFailure(TaskException.of(e).failure());
    } catch (Throwable e) {
      printTrace(e);
      result.setFailure(new TaskException(Blame.PROGRAM, e.toString()).failure());
    } finally {
      runOn(null);
      LOG.remove();
    }
    FullDisk.blame(result.setLog(log.text()), Path.of(workload.getScratch()));
    if (disturbances != null) {
      disturbances.judge(result.addAllDoubts(context.doubts()), log.notices());
    }
    TaskFailure met = context.stoppedBy();
    if (met != null && result.hasOutput() && result.getDoubtsCount() > 0) {
      // The doubts may well be of what failed.
      result.clearDoubts().setFailure(met);
    }
    return result.build();
  }

  /** Takes the worker's descendants, a few times a second. */
  void look(List<ProcessHandle> programs) {
    if (disturbances != null) {
      disturbances.look(programs);
    }
  }

  /** Printing recurses into each cause and runs the job's code, and must not cost the result. */
  private static void printTrace(Throwable thrown) {
    try {
      thrown.printStackTrace();
    } catch (RuntimeException | Error e) {
      System.err.println("The rest of the trace can't be printed: " + e.getClass().getName());
    }
  }

  /** The interrupt is for a task that sleeps or waits, and so never asks its context. */
  synchronized void cancel() {
    context.cancel();
    if (thread != null) {
      thread.interrupt();
    }
  }

  /** Whether its failure is known to say nothing against the worker. */
  boolean isExplained() {
    return context.cancelled() || context.isWorkerSound();
  }

  Set<String> changedCopies() {
    return context.changedCopies();
  }

  WorkerReport.Builder report() {
    return WorkerReport.newBuilder()
        .setAttempt(workload.getTask().getAttempt())
        .setAlive(context.takeSignOfLife())
        .setStarting(!context.started())
        .setProgress(context.progress())
        .setStatus(context.status())
        .setLog(log.text());
  }

  private synchronized void runOn(@Nullable Thread thread) {
    this.thread = thread;
  }
}
