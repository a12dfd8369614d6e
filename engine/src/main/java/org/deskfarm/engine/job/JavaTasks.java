package org.deskfarm.engine.job;

import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** Runs the tasks of jobs that are written on the Java API. Any number may run at once. */
public final class JavaTasks {
  private JavaTasks() {}

  /**
   * Runs one task on this thread, with the job's class from {@code loader}.
   *
   * @throws TaskException if it fails; what the job's code threw is the cause
   */
  public static TaskOutput run(Workload workload, ClassLoader loader, TaskContext context) {
    var threads = new JobThreads(workload, loader);
    try (var uncaught = new UncaughtExceptions()) {
      TaskOutput output = runJob(workload, loader, context, threads);
      threads.requireNoLateWriter();
      threads.awaitEnding();
      uncaught.requireNone();
      return output;
    }
  }

  private static TaskOutput runJob(
      Workload workload, ClassLoader loader, TaskContext context, JobThreads threads) {
    LoadedJob job = load(workload, loader, context);
    UncaughtExceptions.comeFirst();
    TaskOutput.Builder output =
        workload.getTask().hasMap()
            ? new MapRun(job, threads, workload, context).run()
            : workload.getTask().getReduce().getFolding()
                ? FoldRun.run(job, workload, context)
                : ReduceRun.run(job, threads, workload, context);
    // A pool that only seemed idle has woken by now, and waits in vain for its turn to write.
    threads.awaitIdle();
    job.reportCounters();
    return output.putAllCounters(context.counters()).build();
  }

  private static LoadedJob load(Workload workload, ClassLoader loader, TaskContext context) {
    Program program = workload.getTask().getProgram();
    String name = program.getJava().getClassName();
    LoadedJob job;
    try {
      job =
          LoadedJob.load(
              loader, name, program.getParametersMap(), program.getReduceParametersList(), context);
      if (!workload.getTask().getStateKey().isEmpty() || workload.getTask().getClusteredInput()) {
        job.includeCombinerFields();
      }
      if (workload.getTask().hasReduce() && !workload.getTask().getReduce().getFolding()) {
        job.setUpReduce();
      }
    } catch (InvalidJobException e) {
      throw new TaskException(Blame.PROGRAM, String.valueOf(e.getMessage()), e);
    }
    if (workload.getTask().getReducers() > 0 && !job.shape().hasReducer()) {
      throw new TaskException(
          Blame.INPUT, name + " declares no fields for reducers. Run it with --reducers 0.");
    }
    return job;
  }
}
