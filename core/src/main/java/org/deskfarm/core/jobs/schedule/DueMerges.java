package org.deskfarm.core.jobs.schedule;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/** The merges of one job whose segments have all been won, and that have no winner themselves. */
final class DueMerges {
  private final LoggedJob job;
  private final BitSet due = new BitSet();

  DueMerges(LoggedJob job) {
    this.job = job;
    IntStream.range(0, job.winners.reduceTasks()).forEach(this::review);
  }

  /** The ledger has taken this range in, or put it out. */
  void changed(int range) {
    review(range);
    job.shuffle.ranges().mergesOf(range).forEach(this::review);
  }

  /** Whether this task's summaries can now be merged. */
  boolean follow(TaskName task) {
    return task.hasRange() && job.shuffle.ranges().mergesOf(task.getRange()).anyMatch(due::get);
  }

  @Nullable TaskName next(IntPredicate wanted) {
    return due.stream().filter(wanted).mapToObj(Tasks::reduce).findFirst().orElse(null);
  }

  private void review(int range) {
    TaskName task = Tasks.reduce(range);
    due.set(
        range,
        job.shuffle.isMerge(task) && job.winners.open(task) && !job.winners.awaitsSegments(task));
  }
}
