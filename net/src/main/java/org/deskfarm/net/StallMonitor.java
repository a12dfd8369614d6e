package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how much of the time this whole process is kept from running, by how late a thread wakes
 * that does nothing else. Its waits for a free core are left out: those come from load, and the
 * leader has more of them than any other process. The thread runs only while somebody keeps asking,
 * so a peer with no seat pays nothing.
 */
final class StallMonitor {
  /** Each nap is up to this long, at random, so that none keeps step with regular stalls. */
  private static final long LONGEST_NAP_NANOS = MILLISECONDS.toNanos(50);

  private static final long WINDOW_NANOS = SECONDS.toNanos(1);
  private static final Path SCHEDULER_FIGURES = Path.of("/proc/thread-self/schedstat");
  private static final int WINDOWS = 7;
  private static final int WINDOWS_UNASKED = 30;

  private final AtomicInteger windowsLeft = new AtomicInteger();
  private final int[] percents = new int[WINDOWS];
  private int next;
  private volatile int median;

  /** The median of the last few seconds, so one pause counts for nothing, however long it is. */
  int starvedPercent() {
    return median;
  }

  void keepWatching() {
    if (windowsLeft.getAndSet(WINDOWS_UNASKED) == 0) {
      Arrays.fill(percents, 0);
      median = 0;
      Thread.ofPlatform().name("stall-monitor").daemon().start(this::watch);
    }
  }

  /** With half a core, a process stalls by its own work, such as collecting garbage. */
  void endWindow(long nanos, long stalledNanos, long cpuNanos) {
    percents[next] = 2 * cpuNanos < nanos ? (int) (100 * stalledNanos / nanos) : 0;
    next = (next + 1) % WINDOWS;
    median = Arrays.stream(percents).sorted().toArray()[WINDOWS / 2];
  }

  private void watch() {
    long cpu = cpuNanos();
    do {
      long start = System.nanoTime();
      long now = start;
      long stalled = 0;
      long queued = queuedNanos();
      while (now - start < WINDOW_NANOS) {
        long due = now + ThreadLocalRandom.current().nextLong(LONGEST_NAP_NANOS);
        LockSupport.parkNanos(due - now);
        now = System.nanoTime();
        stalled += Math.max(0, now - due);
      }
      stalled = queued < 0 ? 0 : Math.max(0, stalled - (queuedNanos() - queued));
      long cpuBefore = cpu;
      cpu = cpuNanos();
      endWindow(now - start, stalled, cpu - cpuBefore);
    } while (windowsLeft.decrementAndGet() > 0);
  }

  /** How long this thread has waited for a core, or -1 where the system doesn't say. */
  private static long queuedNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_FIGURES).split(" ", -1)[1]);
    } catch (IOException _) {
      return -1;
    }
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
