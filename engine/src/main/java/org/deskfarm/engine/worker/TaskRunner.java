package org.deskfarm.engine.worker;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.function.Interpreters;
import org.deskfarm.engine.isolation.Isolator;
import org.deskfarm.engine.isolation.TaskJvm;
import org.deskfarm.engine.job.JavaTasks;
import org.deskfarm.engine.process.FailedStarts;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Hermetic;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.shipped.Inventory;
import org.deskfarm.engine.stage.ItemTask;
import org.deskfarm.engine.stage.StageRunner;
import org.deskfarm.engine.stream.StreamingTasks;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** Finds a task's code, and runs it as Java or as scripts. Serves one {@link Tenant}. */
final class TaskRunner {
  private final Path folder;
  private final UnpackedCode code;
  private final Isolator isolator;
  private final Interpreters interpreters;
  private final StageRunner stages = new StageRunner();

  TaskRunner(Path folder) {
    this.folder = folder;
    interpreters = new Interpreters(folder);
    code = new UnpackedCode(folder);
    isolator = new Isolator(TaskJvm.workingFolder(folder));
  }

  TaskOutput run(Workload workload, TaskContext context, LogTail log)
      throws IOException, InterruptedException {
    loadCompression();
    // An earlier run's files. The peer leaves them to this process, which a link can't lead astray.
    Folders.empty(Path.of(workload.getScratch()));
    if (Tenant.callsFunction(workload.getTask())) {
      return Tenant.unpacked(workload.getTask()).isEmpty()
          ? callFunction(workload, null, context, log)
          : code.use(
              workload,
              context,
              files ->
                  callFunction(
                      workload,
                      files.folder().resolve(workload.getTask().getShipped(1).getName()),
                      context,
                      log));
    } else if (workload.getTask().getProgram().hasStage()) {
      return stages.run(workload, context);
    }
    return code.use(workload, context, shipped -> run(workload, shipped, context, log));
  }

  private TaskOutput callFunction(
      Workload workload, @Nullable Path environment, TaskContext context, LogTail log)
      throws IOException {
    Task task = workload.getTask();
    return interpreters.lend(
        task,
        () -> UnpackedCode.read(task.getShipped(0), workload, context),
        environment,
        context,
        log,
        python ->
            task.getProgram().getShares() > 0
                ? ItemTask.run(workload, context, python)
                : stages.run(workload, context, python));
  }

  /** The library is unpacked onto the disk. At its first use a failure would pass for the job's. */
  private static void loadCompression() {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new TaskException(Blame.HOST, "This PC could not load zstd: " + e.getMessage(), e);
    }
  }

  private TaskOutput run(Workload workload, Inventory shipped, TaskContext context, LogTail log)
      throws IOException {
    if (workload.getTask().getProgram().hasSurvey()) {
      return SurveyTask.run(workload, context);
    }
    FailedStarts failedStarts = null;
    if (!workload.getTask().getProgram().getJava().getSelfContained()) {
      // It can start programs. They mustn't signal the peer, and are ended here if that is killed.
      Platform.CURRENT.leaveProcessGroup();
      failedStarts = FailedStarts.watchThisThread();
    }
    Platform.Denials denials = Optional::empty;
    if (workload.getHermetic() && Tenant.needsOwnWorker(workload.getTask())) {
      // No later task is bound: this thread ends, and one that it leaves behind ends the worker.
      List<Path> own = new ArrayList<>(List.of(Path.of(workload.getScratch()), folder));
      workload.getExtentsList().forEach(extent -> own.add(Path.of(extent.getFile())));
      denials = Hermetic.enter(own);
    }
    TaskOutput output =
        workload.getTask().getProgram().hasJava()
            ? isolator.run(
                workload.getTask(),
                shipped,
                context,
                loader -> JavaTasks.run(workload, loader, context))
            : StreamingTasks.run(workload, shipped, context, log);
    denials.requireNone();
    if (failedStarts != null) {
      failedStarts.take().forEach(context::doubt);
    }
    return output;
  }

  /** Whether a task has left something in this process that another could notice. */
  boolean isSpent() {
    return isolator.isSpent();
  }
}
