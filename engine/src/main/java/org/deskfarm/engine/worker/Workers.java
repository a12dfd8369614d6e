package org.deskfarm.engine.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.function.BiConsumer;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.engine.worker.WorkerPool.Member;
import org.deskfarm.engine.worker.WorkerProcess.Death;
import org.deskfarm.engine.worker.WorkerProcess.News;
import org.deskfarm.engine.worker.WorkerProcess.Report;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.TaskUsage;
import org.deskfarm.format.wire.WorkerReport;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Runs a peer's tasks in child JVMs, so that nothing a job does can harm the peer.
 *
 * <p>A {@link Tenant}'s tasks share one worker, a thread each, so that the engine is compiled once;
 * but a Java task whose code could notice that has a worker to itself. If a shared worker dies
 * nobody is blamed: each of its tasks runs again in a worker of its own. So does a task whose copy
 * of a shipped file changed, unless that is one of its job's {@link Habits}.
 */
public final class Workers implements AutoCloseable {
  /** Hears from a running task a few times a second, on the thread that called {@link #run}. */
  @FunctionalInterface
  public interface Listener {
    void progress(double fraction, String status);
  }

  private static final Duration IDLE_LIMIT = Duration.ofMinutes(2);

  /** How long a cancelled task has to stop before its worker is given up. */
  private static final long STOP_MILLIS = 2000;

  private final Launcher launcher;
  private final Path folder;
  private final WorkerPool pool;
  private final Habits habits = new Habits();

  /** The last job that killed a shared worker. Its tasks now run alone from the start. */
  private volatile long suspectJob = -1;

  private volatile long waitingJob = -1;
  private volatile BiConsumer<Task, TaskUsage> usageListener = (_, _) -> {};

  /** The folder is for workers alone: whatever an earlier run left there is deleted. */
  public Workers(Launcher launcher, Path folder, int slots) {
    this(launcher, folder, slots, IDLE_LIMIT);
  }

  Workers(Launcher launcher, Path folder, int slots, Duration idleLimit) {
    this.launcher = launcher;
    this.folder = folder;
    Folders.delete(folder);
    pool = new WorkerPool(launcher, folder.toAbsolutePath(), slots, idleLimit);
  }

  /** It is told what each task uses, a few times a second and before {@link #run} returns. */
  public void onUsage(BiConsumer<Task, TaskUsage> listener) {
    usageListener = listener;
  }

  /** Whether the last task to report was this job's, and had lately wanted no core. */
  public boolean mostlyWaits(long job) {
    return job == waitingJob;
  }

  /** Whether the task's code can touch a file by itself. */
  public static boolean reachesFiles(Task task) {
    return !Tenant.isSelfContained(task);
  }

  /** Where in the peer's scratch space a task can write. */
  public Path partOf(Path scratch, Task task) {
    return launcher.partOf(scratch, Tenant.of(task, launcher).owner());
  }

  /**
   * Runs a task to its end. Up to {@code slots} threads may call at once. The workload's paths must
   * be absolute. The result has neither output nor failure if the PC slept under its programs
   * twice.
   *
   * @throws InterruptedException if the thread is interrupted, which cancels the task
   */
  public TaskResult run(Workload workload, Listener listener) throws InterruptedException {
    Task task = workload.getTask();
    try {
      WorkerReport first = runOnce(workload, runsAlone(task), listener);
      if (first == null) {
        suspectJob = task.getJob();
      } else if (first.getResult().getFailure().getBlame() == Blame.HOST
          || (!isVoid(first.getResult())
              && habits.strange(task.getJob(), first.getChangedCopiesList()).isEmpty())) {
        return first.getResult();
      }
      return runAgain(workload, listener, first == null ? List.of() : first.getChangedCopiesList());
    } catch (IOException e) {
      Blame blame = pool.isClosed() ? Blame.NOBODY : Blame.HOST;
      return failure(blame, "A worker could not be started: " + e.getMessage(), "");
    }
  }

  private static boolean isVoid(TaskResult result) {
    return !result.hasOutput() && !result.hasFailure();
  }

  private TaskResult runAgain(Workload workload, Listener listener, List<String> changedBefore)
      throws IOException, InterruptedException {
    Task task = workload.getTask();

    WorkerReport second = requireNonNull(runOnce(secondRun(workload), true, listener));
    habits.learn(task.getJob(), changedBefore, second.getChangedCopiesList());
    List<String> strange = habits.strange(task.getJob(), second.getChangedCopiesList());
    return strange.isEmpty()
        ? second.getResult()
        : failure(
            Blame.HOST,
            "The task's copy of the shipped file %s, perhaps by another program on this PC."
                .formatted(strange.getFirst()),
            second.getResult().getLog());
  }

  private @Nullable WorkerReport runOnce(Workload workload, boolean alone, Listener listener)
      throws IOException, InterruptedException {
    return runIn(pool.acquire(workload.getTask(), alone), workload, listener);
  }

  private boolean runsAlone(Task task) {
    return Tenant.needsOwnWorker(task) || task.getJob() == suspectJob;
  }

  /** Nothing is sealed twice under one id, and the upper half of an attempt's is for its fold. */
  private static Workload secondRun(Workload workload) {
    Workload.Builder again = workload.toBuilder();
    again.getTaskBuilder().setAttempt(workload.getTask().getAttempt() + ObjectIds.PER_ATTEMPT / 4);
    return again.build();
  }

  /**
   * A hint that some job may come soon: starts a spare worker if there is no worker. It goes again
   * after two minutes without a task or another hint. Takes a few milliseconds if it starts one.
   */
  public void warm() {
    try {
      pool.warm();
    } catch (IOException e) {
      // Only a hint. A task that meets the same trouble reports it.
    }
  }

  /** A hint that this task will run once its input is local: starts its worker meanwhile. */
  public void warm(Task task) {
    try {
      pool.warm(task, runsAlone(task));
    } catch (IOException e) {
      // As above.
    }
  }

  /** A job has ended, so its copies of stored files must go. It doesn't wait for that. */
  public void forget(long job) {
    pool.forget(job);
  }

  /** How many workers may have such copies on the disk. */
  public int withCopies() {
    return pool.withCopies();
  }

  /** Kills every worker. Tasks that are running fail, and nobody is blamed. */
  @Override
  public void close() {
    try {
      for (WorkerProcess process : pool.close()) {
        process.awaitCleanUp();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Null if the worker died and another task may have killed it. */
  private @Nullable WorkerReport runIn(Member worker, Workload workload, Listener listener)
      throws InterruptedException {
    Task task = workload.getTask();
    var silence = new Silence(task.getProgram().getTimeoutMillis());
    BlockingQueue<News> inbox = worker.process.run(workload);
    News last = null;
    try {
      String log = "";
      String status = "";
      while (!silence.isTooLong()) {
        if (workload.getMostMillis() > 0 && silence.waitedMillis() > workload.getMostMillis()) {
          return lastReport(failure(Blame.PROGRAM, "The task took far longer than usual.", log));
        }
        long before = System.nanoTime();
        News news = inbox.poll(Silence.TICK_MILLIS, MILLISECONDS);
        silence.waited(System.nanoTime() - before);
        last = isLast(news) ? news : null;
        if (news instanceof Report(WorkerReport report)) {
          usageListener.accept(task, report.getUsage());
        }
        switch (news) {
          case Report(WorkerReport report) when report.hasResult() -> {
            return Tenant.needsOwnWorker(task)
                ? report.toBuilder()
                    .setResult(withOutput(report.getResult(), worker.process.takeOutput()))
                    .build()
                : report;
          }
          case Report(WorkerReport report) -> {
            silence.heard(report);
            waitingJob = report.getWaiting() ? task.getJob() : -1;
            log = report.getLog();
            status = report.getStatus();
            listener.progress(report.getProgress(), report.getStatus());
          }
          case Death death -> {
            ProcessTree.allowForDeparture(death.exitStatus());
            return worker.wasShared() ? null : lastReport(explain(death, task.getProgram(), log));
          }
          case null -> {}
        }
      }
      return lastReport(failure(Blame.PROGRAM, timedOut(task.getProgram(), status), log));
    } finally {
      last = last != null ? last : stop(worker.process, task.getAttempt(), inbox);
      worker.process.forget(task.getAttempt());
      pool.release(worker, last instanceof Report(WorkerReport report) && !report.getSpent());
    }
  }

  private static WorkerReport lastReport(TaskResult result) {
    return WorkerReport.newBuilder().setResult(result).build();
  }

  /** Adds what the task's programs and native code printed. */
  private TaskResult withOutput(TaskResult result, String output) {
    LogTail log = new LogTail();
    log.append(output);
    Set<String> doubts = new LinkedHashSet<>(result.getDoubtsList());
    doubts.addAll(log.notices().missing(folder));
    log.append(result.getLog());
    return result.toBuilder().setLog(log.text()).clearDoubts().addAllDoubts(doubts).build();
  }

  private static boolean isLast(@Nullable News news) {
    return news instanceof Death
        || (news instanceof Report(WorkerReport report) && report.hasResult());
  }

  /** Cancels a task, and returns its last news if it stopped in time. */
  private static @Nullable News stop(
      WorkerProcess process, long attempt, BlockingQueue<News> inbox) {
    process.cancel(attempt);
    long deadline = System.nanoTime() + MILLISECONDS.toNanos(STOP_MILLIS);
    while (System.nanoTime() - deadline < 0) {
      try {
        News news = inbox.poll(deadline - System.nanoTime(), NANOSECONDS);
        if (isLast(news)) {
          return news;
        }
      } catch (InterruptedException cancelledAgain) {
        // That is what this method is doing already.
      }
    }
    return null;
  }

  private TaskResult explain(Death death, Program program, String taskLog) {
    LogTail log = new LogTail();
    log.append(taskLog + death.output());
    if (pool.isClosed()) {
      return failure(Blame.NOBODY, "The peer is stopping.", log.text());
    } else if (!death.greeted()) {
      return failure(Blame.HOST, "A worker did not start: " + death.output().strip(), log.text());
    } else if (death.output().contains(OutOfMemoryError.class.getName())) {
      String message =
          "The task ran out of memory. Its cap is %d MB; --memory raises it."
              .formatted(program.getMemoryBytes() / 1_000_000);
      TaskResult.Builder result = failure(Blame.PROGRAM, message, log.text()).toBuilder();
      result
          .getFailureBuilder()
          .setGoStepwise(program.hasStage() && !program.getStage().getSql().getStepwise());
      return result.build();
    }
    return failure(
        Blame.PROGRAM,
        "The task's process ended with status %d: it called System.exit, crashed or was killed."
            .formatted(death.exitStatus()),
        log.text());
  }

  private static String timedOut(Program program, String status) {
    return "The task read, wrote and reported nothing for %s s. --task-timeout allows it longer.%s"
        .formatted(
            program.getTimeoutMillis() / 1000.0,
            status.isEmpty() ? "" : " Its last status: " + status);
  }

  private static TaskResult failure(Blame blame, String message, String log) {
    return TaskResult.newBuilder()
        .setFailure(TaskFailure.newBuilder().setBlame(blame).setMessage(message))
        .setLog(log)
        .build();
  }
}
