package org.deskfarm.peer.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** Times the waits of any number of threads. Waits that are under way count too. */
public final class Stopwatch {
  private int waiting;
  private long since;
  private long anyNanos;
  private long summedNanos;

  public void start() {
    change(1);
  }

  public void stop() {
    change(-1);
  }

  /** For how long at least one thread has waited. */
  public synchronized long anyMicros() {
    change(0);
    return NANOSECONDS.toMicros(anyNanos);
  }

  public synchronized long summedMicros() {
    change(0);
    return NANOSECONDS.toMicros(summedNanos);
  }

  private synchronized void change(int threads) {
    long now = System.nanoTime();
    anyNanos += Math.min(1, waiting) * (now - since);
    summedNanos += waiting * (now - since);
    since = now;
    waiting += threads;
  }
}
