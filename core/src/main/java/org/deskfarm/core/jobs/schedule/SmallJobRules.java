package org.deskfarm.core.jobs.schedule;

import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.layout.MapSizer;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.Program;

/** What gets a small job past a large one. None of it holds for a job that is large, or old. */
final class SmallJobRules {
  /** A job this young, with this little for each slot, is expected to be gone in a moment. */
  private static final long PASSING_MILLIS = 5_000;

  private static final long PASSING_BYTES_PER_SLOT = 64_000_000;

  /** In a full office a holder's slot is had sooner than its chunk (journal/small-jobs.md). */
  private static final long HOLDER_WAIT_MILLIS = 400;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final MapSizer sizer;
  private final long startedAt;
  private boolean cloned;

  SmallJobRules(LoggedJob job, SchedulerContext context, MapSizer sizer) {
    this.job = job;
    this.context = context;
    this.sizer = sizer;
    startedAt = context.now();
  }

  /** {@code brisk}: of short maps, so that a slot is had without throwing work away. */
  void officeIsFull(boolean full, boolean brisk) {
    sizer.crowded = full && passing();
    cloned = sizer.crowded && brisk;
  }

  /** Whether each task has a backup from its start, since the job is as slow as its slowest. */
  boolean cloned() {
    return cloned && passing();
  }

  boolean crowded() {
    return sizer.crowded;
  }

  boolean waitsForHolders() {
    return sizer.crowded
        && context.now() - startedAt < HOLDER_WAIT_MILLIS
        && job.splits.generators() == 0;
  }

  boolean passing() {
    return context.now() - startedAt < PASSING_MILLIS
        && job.history.inputBytes() <= PASSING_BYTES_PER_SLOT * context.slots();
  }

  /** A short query. A Python function may take any time, whatever its input. */
  boolean mayBeGuest() {
    Program program = job.spec.getProgram();
    return passing() && program.hasStage() && program.getPythonsCount() == 0;
  }
}
