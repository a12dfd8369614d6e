package org.deskfarm.lab.pc;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Lets so many steps run at once, as a semaphore does with threads. A step says when it is done.
 */
final class Turns {
  private final Deque<Runnable> waiting = new ArrayDeque<>(0);
  private int free;
  private boolean starting;

  Turns(int mostAtOnce) {
    free = mostAtOnce;
  }

  /** Starts a step for each item at once, and runs {@code then} when all are done. */
  static <T> void together(Collection<T> items, BiConsumer<T, Runnable> step, Runnable then) {
    var left = new AtomicInteger(items.size() + 1);
    Runnable done =
        () -> {
          if (left.decrementAndGet() == 0) {
            then.run();
          }
        };
    List.copyOf(items).forEach(item -> step.accept(item, done));
    done.run();
  }

  /** Starts the step in its turn, and runs {@code then} when it is done. */
  void take(Consumer<Runnable> step, Runnable then) {
    Runnable done =
        () -> {
          free++;
          then.run();
          startMore();
        };
    waiting.add(() -> step.accept(done));
    startMore();
  }

  void dropWaiting() {
    waiting.clear();
  }

  /** Without recursion, since any number of steps may end as soon as they start. */
  private void startMore() {
    if (!starting) {
      starting = true;
      while (free > 0 && !waiting.isEmpty()) {
        free--;
        waiting.remove().run();
      }
      starting = false;
    }
  }
}
