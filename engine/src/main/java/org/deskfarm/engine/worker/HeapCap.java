package org.deskfarm.engine.worker;

import java.util.function.Supplier;

/**
 * The JVM's own limit has room for a task in every slot. This holds a worker to the caps of only as
 * many tasks as it has really run at once.
 */
final class HeapCap {
  /** For the worker's own objects, and for garbage made since the collection. */
  private static final long SLACK_BYTES = 32 << 20;

  private static final long MOST_GARBAGE_BYTES = 256 << 20;

  private volatile long allowedBytes;
  private long keptBytes;
  private long nextCheckNanos = System.nanoTime();

  /** Never lowers the cap, since a task's buffers stay with the worker for the next one. */
  synchronized void allow(long bytes) {
    allowedBytes = Math.max(allowedBytes, bytes);
  }

  /**
   * Only a collection tells garbage from what is held, so checks take a tenth of the time at most.
   */
  synchronized void check() {
    long start = System.nanoTime();
    if (start - nextCheckNanos >= 0 && usedBytes() > allowedBytes) {
      System.gc();
      if (usedBytes() > allowedBytes + SLACK_BYTES) {
        throw new OutOfMemoryError("the tasks hold more than their cap");
      }
      nextCheckNanos = start + 10 * (System.nanoTime() - start);
    }
  }

  /** Runs work whose memory is not held against the tasks. */
  synchronized <T> T excuse(Supplier<T> work) {
    return work.get();
  }

  /**
   * For a worker with nothing to do. The serial collector would keep each large task's garbage
   * until the heap is at its limit.
   */
  synchronized void tidy() {
    if (usedBytes() > 2 * keptBytes + MOST_GARBAGE_BYTES) {
      System.gc();
      keptBytes = usedBytes();
    }
  }

  static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
