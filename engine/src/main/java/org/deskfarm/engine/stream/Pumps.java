package org.deskfarm.engine.stream;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.deskfarm.engine.TaskException;
import org.jspecify.annotations.Nullable;

/** The threads that serve a script's pipes, and the first failure among them. */
final class Pumps {
  interface Pump {
    void run() throws IOException;
  }

  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  Thread start(Pump pump) {
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .name("script-pipe")
            .uncaughtExceptionHandler((_, thrown) -> failure.compareAndSet(null, thrown))
            .start(
                () -> {
                  try {
                    pump.run();
                  } catch (IOException e) {
                    throw TaskException.of(e);
                  }
                });
    threads.add(thread);
    return thread;
  }

  /** Throws the first failure, if there has been one. */
  void check() {
    switch (failure.get()) {
      case null -> {}
      case RuntimeException e -> throw e;
      case Throwable e -> throw new IllegalStateException(e);
    }
  }

  /** Returns only when every thread has ended, since they use the task's files and buffers. */
  void stop() {
    threads.forEach(Thread::interrupt);
    boolean interrupted = false;
    for (Thread thread : threads) {
      while (thread.isAlive()) {
        try {
          thread.join();
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
