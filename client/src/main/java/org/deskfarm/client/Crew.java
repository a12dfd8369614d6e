package org.deskfarm.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in parallel, within a budget of memory or of cores. The first failure is thrown to
 * whoever next starts or awaits one, and closing the crew stops whatever still runs.
 */
public final class Crew implements AutoCloseable {
  /** Small tasks wait on round trips and on syncs, which this many at once hide. */
  public static final int MOST_TASKS = 128;

  /** Something to do. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** Something to do that needs less of the budget as it goes on. */
  public interface ShrinkingTask {
    /** It tells {@code cost} what it costs from then on. */
    void run(LongConsumer cost) throws IOException, InterruptedException;
  }

  /** What all of a program's transfers may hold in flight, beside one task each. */
  private static final Semaphore IN_FLIGHT = new Semaphore(transferBudget());

  private static final long LOOK_MILLIS = 2;

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("crew-", 0).daemon().factory());
  private final int budget;
  private final Semaphore free;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  private final AtomicInteger running = new AtomicInteger();
  private final Semaphore shared;

  public Crew(int budget) {
    this(budget, new Semaphore(budget));
  }

  Crew(int budget, Semaphore shared) {
    this.shared = shared;
    this.budget = budget;
    this.free = new Semaphore(budget);
  }

  /** One whose budget is in bytes, and is a part of the program's. */
  public static Crew ofTransfer(int budget) {
    return new Crew(budget, IN_FLIGHT);
  }

  /** What one transfer may hold in flight. */
  public static int transferBudget() {
    return (int) Math.min(512_000_000, Runtime.getRuntime().maxMemory() / 3);
  }

  /** Runs a few tasks at once, until all have ended or one has failed. */
  public static void together(List<Task> tasks) throws IOException, InterruptedException {
    try (var crew = new Crew(tasks.size())) {
      for (Task task : tasks) {
        crew.start(1, task);
      }
      crew.finish();
    }
  }

  /** Waits for room, then starts a task. One that costs more than the budget runs alone. */
  public void start(long cost, Task task) throws IOException, InterruptedException {
    startShrinking(cost, _ -> task.run());
  }

  /** As {@link #start}. */
  public void startShrinking(long cost, ShrinkingTask task)
      throws IOException, InterruptedException {
    var share = new AtomicInteger(Math.clamp(cost, budget / MOST_TASKS, budget));
    free.acquire(share.get());
    rethrow(failure.get());
    var borrowed = new AtomicInteger(borrow(share.get()));
    Runnable work =
        () -> {
          try {
            task.run(
                lower -> {
                  int kept = Math.clamp(lower, budget / MOST_TASKS, share.get());
                  int owed = Math.min(kept, borrowed.get());
                  shared.release(borrowed.getAndSet(owed) - owed);
                  free.release(share.getAndSet(kept) - kept);
                });
            shared.release(borrowed.getAndSet(0));
            free.release(share.get());
          } catch (Throwable e) {
            if (failure.compareAndSet(null, e)) {
              // Wakes the owner, whatever it waits for.
              free.release(budget);
            }
          } finally {
            shared.release(borrowed.get());
            running.decrementAndGet();
          }
        };
    try {
      threads.execute(work);
    } catch (RejectedExecutionException closed) {
      shared.release(borrowed.get());
      throw closed;
    }
  }

  /** A crew's only task needs no loan, so a transfer that is stalled stops no other. */
  private int borrow(int share) throws IOException, InterruptedException {
    for (long wait = 0;
        !shared.tryAcquire(share, wait, TimeUnit.MILLISECONDS);
        wait = LOOK_MILLIS) {
      rethrow(failure.get());
      if (running.compareAndSet(0, 1)) {
        return 0;
      }
    }
    running.incrementAndGet();
    return share;
  }

  /** Waits for every task that was started. */
  public void finish() throws IOException, InterruptedException {
    free.acquire(budget);
    free.release(budget);
    rethrow(failure.get());
  }

  /** Throws what a task threw on another thread, if anything. */
  static void rethrow(@Nullable Throwable thrown) throws IOException {
    switch (thrown) {
      case null -> {}
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      default -> throw new InterruptedIOException("interrupted");
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
