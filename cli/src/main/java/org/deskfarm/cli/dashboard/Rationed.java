package org.deskfarm.cli.dashboard;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An answer that is kept for ten times as long as it took to get, and half a second at least. So
 * however many pages are open, and however large the office, the leader is not kept busy.
 */
final class Rationed<T> {
  /** A question to the cluster. */
  interface Question<T> {
    T ask() throws IOException, InterruptedException;
  }

  private static final int REST = 10;
  private static final long LEAST_NANOS = Duration.ofMillis(500).toNanos();

  private final Question<T> question;
  private final long mostNanos;
  private @Nullable T answer;
  private long staleAt;

  /** {@code most} bounds the wait, since a failover makes any answer slow. */
  Rationed(Duration most, Question<T> question) {
    this.question = question;
    mostNanos = most.toNanos();
  }

  synchronized T get() throws IOException, InterruptedException {
    long start = System.nanoTime();
    if (answer == null || start - staleAt >= 0) {
      answer = question.ask();
      long end = System.nanoTime();
      staleAt = end + Math.clamp(REST * (end - start), LEAST_NANOS, mostNanos);
    }
    return answer;
  }
}
