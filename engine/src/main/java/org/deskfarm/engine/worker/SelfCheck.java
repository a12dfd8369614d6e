package org.deskfarm.engine.worker;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.deskfarm.engine.worker.MemoryTest.Finding;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;

/** Runs a {@link MemoryTest} now and then, between a task's end and the release of its result. */
final class SelfCheck {
  /** So much time passes between tests, for each unit that one takes. */
  private static final int REST = 200;

  /** A shorter task would be slowed noticeably by a test of its own. */
  private static final long LONG_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A worker that serves a few short tasks and ends is never tested. */
  private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Supplier<Finding> test;
  private final Supplier<Finding> heapTest;
  private Finding finding = Finding.SOUND;
  private long testedJob;
  private long dueNanos = System.nanoTime() + FIRST_REST_NANOS;

  private long heapDueNanos = System.nanoTime() + 2 * FIRST_REST_NANOS;

  SelfCheck(Supplier<Finding> test, Supplier<Finding> heapTest) {
    this.heapTest = heapTest;
    this.test = test;
  }

  /**
   * The result, unless this worker's memory is bad. It is tested once for each job, at intervals,
   * and after a failure that bad memory might explain. The dearer {@link HeapTest} runs only at
   * intervals, and after a failed check.
   */
  synchronized TaskResult vouchFor(TaskResult result, long job, long taskNanos) {
    long start = System.nanoTime();
    boolean due =
        result.hasFailure()
            ? result.getFailure().getBlame() != Blame.NOBODY
            : start - dueNanos >= 0 || (job != testedJob && taskNanos >= LONG_TASK_NANOS);
    if (due && finding == Finding.SOUND) {
      finding = test.get();
      testedJob = job;
      dueNanos = start + REST * (System.nanoTime() - start);
    }
    boolean corrupted = result.getFailure().getBlame() == Blame.CORRUPTION;
    if (finding == Finding.SOUND && (corrupted || start - heapDueNanos >= 0)) {
      long begun = System.nanoTime();
      finding = heapTest.get();
      heapDueNanos = begun + REST * (System.nanoTime() - begun);
    }
    if (finding == Finding.SOUND) {
      return result;
    }
    var failure =
        TaskFailure.newBuilder()
            .setBlame(Blame.CORRUPTION)
            .setStuckBit(finding == Finding.STUCK)
            .setMessage("This PC's memory failed a test, so the task's result was not used.");
    return result.toBuilder().setFailure(failure).build();
  }
}
