package org.deskfarm.lab.sim;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The simulated world's time and dice. One thread runs everything, so a seed replays exactly. */
public final class Timeline {
  /** By moment. Most events share theirs with others. */
  private final Long2ObjectMap<Deque<Runnable>> later = new Long2ObjectOpenHashMap<>();

  private final LongHeapPriorityQueue moments = new LongHeapPriorityQueue();
  private final SplittableRandom random;
  private Deque<Runnable> due = new ArrayDeque<>();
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
    Deque<Runnable> events = moment <= micros ? due : later.get(moment);
    if (events == null) {
      events = new ArrayDeque<>(2);
      later.put(moment, events);
      moments.enqueue(moment);
    }
    events.add(action);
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
      if (due.isEmpty()) {
        if (moments.isEmpty() || moments.firstLong() > end) {
          micros = end;
          return false;
        }
        micros = moments.dequeueLong();
        due = later.remove(micros);
      }
      due.remove().run();
    }
    return true;
  }
}
