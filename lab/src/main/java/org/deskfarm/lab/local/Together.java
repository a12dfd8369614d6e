package org.deskfarm.lab.local;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Does something to many peers at once. */
final class Together {
  interface Action<T> {
    void apply(T item) throws IOException, InterruptedException;
  }

  private Together() {}

  /** The first failure interrupts the rest. Returns only when all have stopped. */
  static <T> void forEach(Collection<T> items, Action<T> action)
      throws IOException, InterruptedException {
    // Platform threads, because starting a process or deleting a folder would pin a carrier.
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      var results = new ExecutorCompletionService<T>(threads);
      for (T item : items) {
        var _ =
            results.submit(
                () -> {
                  action.apply(item);
                  return item;
                });
      }
      try {
        for (int done = 0; done < items.size(); done++) {
          results.take().get();
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException failure) {
          throw failure;
        }
        throw new IllegalStateException(e.getCause());
      } finally {
        threads.shutdownNow();
      }
    }
  }
}
