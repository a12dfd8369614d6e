package org.deskfarm.engine.job;

import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.shuffle.ShuffleReader;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** Feeds a partition to a job, group by group. */
final class ReduceRun {
  private ReduceRun() {}

  static TaskOutput.Builder run(
      LoadedJob loaded, JobThreads threads, Workload workload, TaskContext context) {
    PartOutput out = threads.watch(PartOutput.of(workload, context));
    try (ShuffleReader shuffle = new ShuffleReader(loaded.layout(), workload, context)) {
      CursorGroup group = new CursorGroup(loaded, shuffle.open(), context);
      context.start();
      while (group.nextGroup()) {
        try {
          loaded.job.reduce(group, out);
        } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
          throw Thrown.failure("Key " + group.describeKey(), "reduce", e);
        }
      }
      Thrown.guard("finishReduce", () -> loaded.job.finishReduce(out));
      threads.awaitIdle();
      return shuffle.report(out.finish());
    }
  }
}
