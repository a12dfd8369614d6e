package org.deskfarm.core.env;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop whose time passes only when a test says so. */
public final class FakeLoop implements Loop {
  private record Timer(long at, long order, Runnable action) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::order));
  private final RandomGenerator random;
  private long now;
  private long scheduled;
  public long wallClockError;

  /** How long an action waits, unless it goes first. */
  public long backlogMillis;

  /** How long a timer waits once it is due, unless it is punctual. */
  public long timersLateMillis;

  /** Once it is set, the loop outlives faults as a real one does, and lists them here. */
  public @Nullable List<Throwable> survived;

  public FakeLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  public void run(long millis) {
    long end = now + millis;
    while (!timers.isEmpty() && timers.element().at <= end) {
      Timer timer = timers.remove();
      now = timer.at;
      timer.action.run();
    }
    now = end;
  }

  public void every(long millis, Runnable action) {
    after(
        millis,
        () -> {
          action.run();
          every(millis, action);
        });
  }

  @Override
  public long now() {
    return now;
  }

  @Override
  public long wallClock() {
    return 1_800_000_000_000L + now + wallClockError;
  }

  @Override
  public void after(long millis, Runnable action) {
    punctually(millis + timersLateMillis, action);
  }

  @Override
  public void punctually(long millis, Runnable action) {
    timers.add(new Timer(now + millis, scheduled++, action));
  }

  @Override
  public void execute(Runnable action) {
    punctually(backlogMillis, action);
  }

  @Override
  public void executeFirst(Runnable action) {
    punctually(0, action);
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void survive(Throwable fault) {
    if (survived == null) {
      Loop.super.survive(fault);
    } else {
      survived.add(fault);
    }
  }
}
