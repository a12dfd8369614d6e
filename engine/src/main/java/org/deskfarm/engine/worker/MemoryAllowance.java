package org.deskfarm.engine.worker;

import java.util.concurrent.Semaphore;
import org.deskfarm.format.wire.Program;

/** Lets tasks run, in turn, only while their memory caps add up to no more than the PC allows. */
final class MemoryAllowance {
  private static final long MEGABYTE = 1_000_000;

  private final int megabytes;
  private final Semaphore free;

  MemoryAllowance(long bytes) {
    megabytes = Math.clamp(bytes / MEGABYTE, 0, Integer.MAX_VALUE);
    free = new Semaphore(megabytes, true);
  }

  boolean everFits(Program program) {
    return need(program) <= megabytes;
  }

  String objection(Program program) {
    return "The task may need %d MB, and this PC allows tasks %d MB. --memory lowers the need."
        .formatted(need(program), megabytes);
  }

  void take(Program program) throws InterruptedException {
    free.acquire(need(program));
  }

  void giveBack(Program program) {
    free.release(need(program));
  }

  /** A script may hold its cap besides what the worker holds for it. */
  private static int need(Program program) {
    long cap = Math.ceilDiv(program.getMemoryBytes(), MEGABYTE);
    return Math.clamp(program.hasStreaming() ? 2 * cap : cap, 0, Integer.MAX_VALUE);
  }
}
