package org.deskfarm.net;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One action on a platform thread that is then used again. Work that waits for disks and streams
 * runs on these, and not on virtual threads: a read or write of a file holds up a virtual thread's
 * carrier, and each of its timed waits wakes a second thread (journal/peer-cycles.md).
 */
public final class PooledThread {
  private static final long IDLE_SECONDS = 20;

  private static final Executor POOL =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("pooled-", 0).daemon().factory());

  private final CountDownLatch ended = new CountDownLatch(1);

  // Guarded by this.
  private @Nullable Thread thread;
  private boolean interrupted;

  private PooledThread() {}

  /** Unlike the task of a cancelled future, the action always runs, so it can clear up. */
  public static PooledThread start(Runnable action) {
    var started = new PooledThread();
    POOL.execute(() -> started.run(action));
    return started;
  }

  /** For an action that nobody will interrupt or wait for. */
  public static void execute(Runnable action) {
    POOL.execute(action);
  }

  /** Never reaches a later action on the same thread. */
  public synchronized void interrupt() {
    interrupted = true;
    if (thread != null) {
      thread.interrupt();
    }
  }

  public void join() throws InterruptedException {
    ended.await();
  }

  /** Returns once the action has ended. An interrupt of the caller is kept for later. */
  public void interruptAndJoin() {
    interrupt();
    boolean callerInterrupted = false;
    while (ended.getCount() > 0) {
      try {
        join();
      } catch (InterruptedException _) {
        callerInterrupted = true;
      }
    }
    if (callerInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(Runnable action) {
    occupy(Thread.currentThread());
    try {
      action.run();
    } finally {
      // The pool clears the thread's interrupt before its next action.
      occupy(null);
      ended.countDown();
    }
  }

  private synchronized void occupy(@Nullable Thread current) {
    thread = current;
    if (interrupted) {
      interrupt();
    }
  }
}
