package org.deskfarm.core.env;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The one thread on which a process decides, with its clocks and its dice. Only {@link #execute}
 * may be called from other threads. The simulator supplies its own.
 */
public interface Loop extends Executor {
  /**
   * Milliseconds on a clock that never goes back, and that may stand still while the PC sleeps. It
   * stands still during an action, so a comparator may read it.
   */
  long now();

  /** Milliseconds since 1970. It may jump, so it dates things but never times them. */
  long wallClock();

  void after(long millis, Runnable action);

  /** As {@link #after}, but once it is due, the action goes ahead of any that are waiting. */
  default void punctually(long millis, Runnable action) {
    after(millis, action);
  }

  /**
   * As {@link #execute}, also from other threads, but ahead of the actions that are waiting. It is
   * for consensus, which every other action waits for in the end.
   */
  default void executeFirst(Runnable action) {
    execute(action);
  }

  /**
   * As {@link #execute}, also from other threads, but it may overtake a backlog. Such actions get
   * no more than half of the thread that way, so that they can't starve the rest.
   */
  default void executeSoon(Runnable action) {
    execute(action);
  }

  /**
   * For how much of the last few seconds the PC has kept this whole process from running. Load
   * doesn't count, be it its own or its neighbours'.
   */
  default int starvedPercent() {
    return 0;
  }

  /** The CPU time of the loop's thread so far. It is for reports: nothing may be decided by it. */
  default long cpuMicros() {
    return 0;
  }

  /**
   * Hears of a fault in deskfarm's own code that need not stop the process. Only a real process
   * carries on, so that no test or model can pass over one.
   */
  default void survive(Throwable fault) {
    throw new AssertionError("a guarded step went wrong", fault);
  }

  RandomGenerator random();
}
