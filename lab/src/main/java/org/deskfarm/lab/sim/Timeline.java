package org.deskfarm.lab.sim;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The simulated world's time and dice. One thread runs everything, so a seed replays exactly. */
public final class Timeline {
  private record Event(long micros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return micros == other.micros
          ? Long.compare(order, other.order)
          : Long.compare(micros, other.micros);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long micros;
  private long scheduled;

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
    events.add(new Event(Math.max(moment, micros), scheduled++, action));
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
      Event next = events.peek();
      if (next == null || next.micros() > end) {
        micros = end;
        return false;
      }
      events.remove();
      micros = next.micros();
      next.action().run();
    }
    return true;
  }
}
