package org.deskfarm.lab.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The simulated world's time and dice. One thread runs everything, so a seed replays exactly. */
public final class Timeline {
  /** By moment. Most events share theirs with others. */
  private final NavigableMap<Long, Deque<Runnable>> events = new TreeMap<>();

  private final SplittableRandom random;
  private long micros;

  public Timeline(long seed) {
    random = new SplittableRandom(seed);
  }

  public SplittableRandom random() {
    return random;
  }

  public long micros() {
    return micros;
  }

  public long millis() {
    return micros / 1_000;
  }

  /** Events for the same moment run in the order in which they were given. */
  public void atMicros(long moment, Runnable action) {
    events.computeIfAbsent(Math.max(moment, micros), _ -> new ArrayDeque<>(2)).add(action);
  }

  public void after(long millis, Runnable action) {
    atMicros(micros + millis * 1_000, action);
  }

  public void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Returns whether the condition came true within {@code millis}. */
  public boolean runUntil(BooleanSupplier condition, long millis) {
    long end = micros + millis * 1_000;
    while (!condition.getAsBoolean()) {
      var next = events.firstEntry();
      if (next == null || next.getKey() > end) {
        micros = end;
        return false;
      }
      micros = next.getKey();
      Runnable action = next.getValue().remove();
      if (next.getValue().isEmpty()) {
        events.pollFirstEntry();
      }
      action.run();
    }
    return true;
  }
}
