package org.deskfarm.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.deskfarm.net.PooledThread;
import org.jspecify.annotations.Nullable;

/** Runs blocking work side by side, and leaves none of it running. */
public final class Parallel {
  private static final int MOST_AT_ONCE = 256;

  public interface Action<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  private Parallel() {}

  /** Throws the first item's failure, once all have ended. An interrupt reaches them all. */
  public static <T> void forEach(Collection<T> items, Action<T> action)
      throws IOException, InterruptedException {
    forEach(items, MOST_AT_ONCE, action);
  }

  /** The items start in their order, and the caller's thread takes its share of them. */
  public static <T> void forEach(Collection<T> items, int mostAtOnce, Action<T> action)
      throws IOException, InterruptedException {
    var work = new Work<>(List.copyOf(items), action);
    List<PooledThread> helpers = new ArrayList<>();
    try {
      while (helpers.size() + 1 < Math.min(items.size(), mostAtOnce)) {
        helpers.add(PooledThread.start(work));
      }
      work.run();
      for (PooledThread helper : helpers) {
        helper.join();
      }
    } finally {
      helpers.forEach(PooledThread::interrupt);
      helpers.forEach(PooledThread::interruptAndJoin);
    }
    work.throwFirstFailure();
  }

  private static final class Work<T> implements Runnable {
    private final List<T> items;
    private final Action<T> action;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicReferenceArray<@Nullable Throwable> failures;

    Work(List<T> items, Action<T> action) {
      this.items = items;
      this.action = action;
      failures = new AtomicReferenceArray<>(items.size());
    }

    /** Leaves the thread interrupted if it was. */
    @Override
    public void run() {
      for (int item;
          !Thread.currentThread().isInterrupted()
              && (item = next.getAndIncrement()) < items.size(); ) {
        try {
          action.run(items.get(item));
        } catch (InterruptedException e) {
          failures.set(item, e);
          Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException | Error e) {
          failures.set(item, e);
        }
      }
    }

    void throwFirstFailure() throws IOException, InterruptedException {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      for (int item = 0; item < items.size(); item++) {
        switch (failures.get(item)) {
          case null -> {}
          case IOException failure -> throw failure;
          case RuntimeException failure -> throw failure;
          case Error failure -> throw failure;
          case Throwable failure -> throw new IllegalStateException(failure);
        }
      }
    }
  }
}
