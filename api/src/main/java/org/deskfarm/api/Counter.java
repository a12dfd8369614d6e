package org.deskfarm.api;

import java.util.concurrent.atomic.LongAdder;

/** A total that appears in the job's report. Retries and backup attempts don't count twice. */
public final class Counter {
  /** The thread that made it adds without synchronizing. */
  private final Thread owner = Thread.currentThread();

  private final LongAdder ofOtherThreads = new LongAdder();
  private long value;

  Counter() {}

  public void increment() {
    add(1);
  }

  public void add(long amount) {
    if (Thread.currentThread() == owner) {
      value += amount;
    } else {
      ofOtherThreads.add(amount);
    }
  }

  /** This task's total so far. */
  public long value() {
    return value + ofOtherThreads.sum();
  }
}
