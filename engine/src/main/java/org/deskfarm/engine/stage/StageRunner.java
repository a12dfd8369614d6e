package org.deskfarm.engine.stage;

import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.function.Interpreter;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.deskfarm.sql.run.FragmentRunner;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of queries in one worker, whose tasks all have one user and one memory cap. A new
 * database costs as much as twenty small fragments, so each is kept for the next task.
 */
public final class StageRunner {
  /** Of a task's cap. The rest is for blocks on the heap. */
  private static final double DATABASE_SHARE = 0.7;

  private final Deque<FragmentRunner> idle = new ConcurrentLinkedDeque<>();
  private @Nullable DuckDbLibrary library;

  public TaskOutput run(Workload workload, TaskContext context) throws IOException {
    return run(workload, context, null);
  }

  /** With an interpreter, the task's rows go through its function. */
  public TaskOutput run(Workload workload, TaskContext context, @Nullable Interpreter python)
      throws IOException {
    SqlProgram.Step step = workload.getTask().getProgram().getStage().getSql().getStep();
    if (step != SqlProgram.Step.ROWS) {
      context.start();
      try (var files = new ExtentFiles()) {
        return step == SqlProgram.Step.SURVEY
            ? PlanningTask.survey(workload, context, files)
            : PlanningTask.plan(workload, context, files, library());
      }
    }
    long cap = workload.getTask().getProgram().getMemoryBytes();
    FragmentRunner kept = idle.poll();
    FragmentRunner runner =
        kept != null ? kept : new FragmentRunner(library(), (long) (cap * DATABASE_SHARE));
    context.start();
    context.onCancel(runner::interrupt);
    try (var files = new ExtentFiles()) {
      return new StageTask(workload, runner, files, context, python).run();
    } finally {
      context.onCancel(() -> {});
      idle.push(runner);
    }
  }

  private synchronized DuckDbLibrary library() {
    if (library == null) {
      try {
        library = DuckDbLibrary.load();
      } catch (IOException e) {
        throw new TaskException(Blame.HOST, String.valueOf(e.getMessage()), e);
      }
    }
    return library;
  }
}
