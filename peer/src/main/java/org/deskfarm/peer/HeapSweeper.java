package org.deskfarm.peer;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the heap near the size of what it holds. The serial collector grows the old generation to
 * its limit before it first collects there, so a working peer would slowly take a gigabyte of its
 * owner's memory for garbage.
 */
final class HeapSweeper {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final long SLACK_BYTES = 32 << 20;

  private HeapSweeper() {}

  static void start() {
    Thread.ofPlatform().name("heap sweeper").daemon().start(HeapSweeper::sweep);
  }

  /** Waiting for the heap to double keeps the pauses in proportion to the work that was done. */
  private static void sweep() {
    long survivedBytes = 0;
    while (true) {
      LockSupport.parkNanos(PERIOD.toNanos());
      if (usedBytes() > 2 * survivedBytes + SLACK_BYTES) {
        System.gc();
        survivedBytes = usedBytes();
      }
    }
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
