package org.deskfarm.engine.job;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/** Lets a job's threads write one after another: each has its turn until its record is complete. */
final class Turn {
  private static final long PATIENCE_SECONDS = 20;

  private final ReentrantLock lock = new ReentrantLock();

  /** Kept, because a pool hides what its threads throw. */
  private volatile @Nullable TaskException failure;

  private volatile boolean over;

  void take() {
    if (!lock.isHeldByCurrentThread() && failure == null && !acquire()) {
      failure =
          new TaskException(
              Blame.PROGRAM,
              "One of the job's threads began a record or a line and did not end it, while another"
                  + " had to write. The same thread must call emit(), discard() or endLine().");
    }
    TaskException known = failure;
    if (known != null) {
      throw known;
    }
  }

  /** A thread that comes later waits without end, which is how {@link JobThreads} finds it. */
  void takeForGood() {
    take();
    over = true;
  }

  void giveBack() {
    lock.unlock();
  }

  /** An interrupt is kept for the job's code, and must not cost it a record. */
  private boolean acquire() {
    boolean interrupted = false;
    try {
      while (true) {
        try {
          boolean acquired = lock.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS);
          if (acquired || !over) {
            return acquired;
          }
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
