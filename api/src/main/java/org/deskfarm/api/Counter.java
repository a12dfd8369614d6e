package org.deskfarm.api;

/** A total that appears in the job's report. Retries and backup attempts don't count twice. */
public final class Counter {
  private long value;

  Counter() {}

  public void increment() {
    value++;
  }

  public void add(long amount) {
    value += amount;
  }

  /** This task's total so far. */
  public long value() {
    return value;
  }
}
