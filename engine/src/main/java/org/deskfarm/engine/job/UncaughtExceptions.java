package org.deskfarm.engine.job;

import java.io.Closeable;
import java.io.InterruptedIOException;
import java.lang.Thread.UncaughtExceptionHandler;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileLockInterruptionException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskException;
import org.jspecify.annotations.Nullable;

/**
 * Hears of the exceptions that end a task's threads. Java would only print them, and the task would
 * go on without those threads' records.
 */
final class UncaughtExceptions implements Closeable {
  /** Causes can form a ring. */
  private static final int MOST_CAUSES = 20;

  /** Under {@code LocalJob} several tasks share a JVM, so each thread remembers whose it is. */
  private static final InheritableThreadLocal<@Nullable UncaughtExceptions> OF_TASK =
      new InheritableThreadLocal<>();

  private record Handler(@Nullable UncaughtExceptionHandler earlier)
      implements UncaughtExceptionHandler {
    @Override
    public void uncaughtException(Thread thread, Throwable thrown) {
      UncaughtExceptions task = OF_TASK.get();
      if (task != null && !isInterrupt(thrown)) {
        String subject = "its thread \"" + thread.getName() + "\"";
        task.first.compareAndSet(null, Thrown.failure("The job", subject, thrown));
      }
      if (earlier == null) {
        thrown.printStackTrace();
      } else {
        earlier.uncaughtException(thread, thrown);
      }
    }
  }

  private final AtomicReference<@Nullable TaskException> first = new AtomicReference<>();

  /** For the threads that this one starts from now on, and theirs. */
  UncaughtExceptions() {
    comeFirst();
    OF_TASK.set(this);
  }

  /** Goes before the JVM's default handler, which a job may have replaced in order to log. */
  static void comeFirst() {
    UncaughtExceptionHandler earlier = Thread.getDefaultUncaughtExceptionHandler();
    if (!(earlier instanceof Handler)) {
      Thread.setDefaultUncaughtExceptionHandler(new Handler(earlier));
    }
  }

  /** That is how a job tells a thread that it is no longer wanted. */
  private static boolean isInterrupt(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .anyMatch(
            cause ->
                cause instanceof InterruptedException
                    || cause instanceof ClosedByInterruptException
                    || cause instanceof FileLockInterruptionException
                    || cause.getClass() == InterruptedIOException.class);
  }

  void requireNone() {
    TaskException failure = first.get();
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() {
    OF_TASK.remove();
  }
}
