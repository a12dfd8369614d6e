package org.deskfarm.peer;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.deskfarm.net.Buffers;

/**
 * Keeps the heap near the size of what it holds. The serial collector grows the old generation to
 * its limit before it first collects there, so a working peer would slowly take a gigabyte of its
 * owner's memory for garbage.
 */
final class HeapSweeper {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final long SLACK_BYTES = 32 << 20;

  /** Beyond this it grows by a half, since a large catalogue would not fit twice. */
  private static final long DOUBLED_BYTES = 96 << 20;

  /** A leader's pauses are long, and the whole office waits for them. */
  private static final int RESTS_PER_PAUSE = 50;

  private static final long QUIET_BYTES = 1 << 20;
  private static final int PERIODS_UNTIL_REST = 6;

  private HeapSweeper() {}

  static void start() {
    Thread.ofPlatform().name("heap sweeper").daemon().start(HeapSweeper::sweep);
  }

  /**
   * Waiting for the heap to double keeps the pauses in proportion to the work that was done. One
   * more collection, when the work has stopped, gives back what it took.
   */
  private static void sweep() {
    long survivedBytes = 0;
    long earlierBytes = 0;
    long quietPeriods = 0;
    long restsUntil = System.nanoTime();
    while (true) {
      LockSupport.parkNanos(PERIOD.toNanos());
      Buffers.SHARED.trim();
      long bytes = usedBytes();
      quietPeriods = Math.abs(bytes - earlierBytes) < QUIET_BYTES ? quietPeriods + 1 : 0;
      long growth = Math.max(Math.min(survivedBytes, DOUBLED_BYTES), survivedBytes / 2);
      long began = System.nanoTime();
      boolean grown = bytes > survivedBytes + growth + SLACK_BYTES && began - restsUntil >= 0;
      if (grown || quietPeriods == PERIODS_UNTIL_REST) {
        System.gc();
        restsUntil = began + RESTS_PER_PAUSE * (System.nanoTime() - began);
        survivedBytes = usedBytes();
      }
      earlierBytes = usedBytes();
    }
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
