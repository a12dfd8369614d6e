package org.deskfarm.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking work side by side, and leaves none of it running. */
public final class Parallel {
  public interface Action<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  interface Step {
    void run() throws IOException, InterruptedException;
  }

  private Parallel() {}

  static void both(Step one, Step other) throws IOException, InterruptedException {
    forEach(List.of(one, other), Step::run);
  }

  /** Throws the first item's failure, once all have ended. An interrupt reaches them all. */
  public static <T> void forEach(Collection<T> items, Action<T> action)
      throws IOException, InterruptedException {
    if (items.size() == 1) {
      action.run(items.iterator().next());
      return;
    }
    List<Callable<T>> calls = new ArrayList<>();
    for (T item : items) {
      calls.add(
          () -> {
            action.run(item);
            return item;
          });
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<T> result : threads.invokeAll(calls)) {
        result.get();
      }
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }
}
