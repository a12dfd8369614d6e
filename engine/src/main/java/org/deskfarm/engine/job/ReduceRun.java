package org.deskfarm.engine.job;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.api.DivisibleGroups;
import org.deskfarm.api.Summary;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.shuffle.ShuffleReader;
import org.deskfarm.engine.shuffle.SplitGroup;
import org.deskfarm.format.GroupSummaries;
import org.deskfarm.format.wire.GroupSummary;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** Feeds a range to a job, group by group; or, if the range is a merge, its summaries. */
final class ReduceRun {
  private final LoadedJob loaded;
  private final Task task;
  private final CursorGroup group;
  private final PartOutput out;
  private final SplitGroup[] splitGroups;
  private final List<GroupSummary> summaries = new ArrayList<>();

  private ReduceRun(LoadedJob loaded, Task task, CursorGroup group, PartOutput out) {
    this.loaded = loaded;
    this.task = task;
    this.group = group;
    this.out = out;
    splitGroups =
        task.getReduce().getSplitGroupsList().stream()
            .map(key -> new SplitGroup(loaded.layout(), key))
            .toArray(SplitGroup[]::new);
  }

  static TaskOutput.Builder run(
      LoadedJob loaded, JobThreads threads, Workload workload, TaskContext context) {
    PartOutput out = threads.watch(PartOutput.of(workload, context));
    Task task = workload.getTask();
    try (ShuffleReader shuffle = new ShuffleReader(loaded.layout(), workload, context)) {
      var run = new ReduceRun(loaded, task, new CursorGroup(loaded, shuffle.open(), context), out);
      context.start();
      while (run.group.nextGroup()) {
        run.reduce();
      }
      if (task.getReduce().getMerges()) {
        run.merge();
      }
      Thrown.guard("finishReduce", () -> loaded.job.finishReduce(out));
      threads.awaitIdle();
      TaskOutput.Builder output = shuffle.report(out.finish()).addAllSummaries(run.summaries);
      return task.getReduce().getMerges()
          ? output.setPiecesDigest(GroupSummaries.digest(task.getReduce().getSummariesList()))
          : output;
    }
  }

  private void reduce() {
    for (SplitGroup split : splitGroups) {
      if (group.is(split)) {
        summarize(split);
        return;
      }
    }
    try {
      loaded.job.reduce(group, out);
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw Thrown.failure("Key " + group.describeKey(), "reduce", e);
    }
  }

  private void summarize(SplitGroup split) {
    Summary summary = LoadedJob.summary(new byte[Summary.MAX_BYTES]);
    call("summarize", () -> ((DivisibleGroups) loaded.job).summarize(group, summary));
    summaries.add(
        SealedSummaries.seal(task, summaries.size(), split.bytes, LoadedJob.content(summary)));
  }

  /** Ranges that came with kept state may outlast their group. */
  private void merge() {
    List<Summary> opened = new ArrayList<>();
    for (GroupSummary sealed : task.getReduce().getSummariesList()) {
      opened.add(LoadedJob.summary(SealedSummaries.open(task, sealed)));
    }
    if (!opened.isEmpty()) {
      group.showKey(splitGroups[0]);
      call("merge", () -> ((DivisibleGroups) loaded.job).merge(group, opened, out));
    }
  }

  private void call(String method, Thrown.JobCode code) {
    Thrown.guard(() -> "Key " + group.describeKey(), method, code);
  }
}
