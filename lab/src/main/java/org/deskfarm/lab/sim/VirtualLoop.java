package org.deskfarm.lab.sim;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Loop;

/** The loop of one simulated process, which can be frozen, thawed and killed. */
public final class VirtualLoop implements Loop {
  private static final long WALL_CLOCK_ORIGIN =
      Instant.parse("2027-01-04T00:00:00Z").toEpochMilli();

  private final Timeline timeline;
  private final RandomGenerator random;
  private final Deque<Runnable> ready = new ArrayDeque<>();
  private long originMillis;
  private long wallClockShift;
  private long frozenAt;
  private int freezes;
  private int busySpells;
  private int starvedPercent;
  private boolean clockStopped;
  private boolean dead;

  public VirtualLoop(Timeline timeline) {
    this.timeline = timeline;
    random = timeline.random().split();
    originMillis = timeline.millis();
  }

  /**
   * Runs nothing until a matching {@link #thaw}.
   *
   * @param stopClock whether {@link #now} stands still meanwhile, as it may while a PC sleeps
   */
  public void freeze(boolean stopClock) {
    if (freezes++ == 0) {
      frozenAt = timeline.millis();
      clockStopped = stopClock;
    }
  }

  public void thaw() {
    if (--freezes == 0) {
      originMillis += clockStopped ? timeline.millis() - frozenAt : 0;
      timeline.after(0, this::drain);
    }
  }

  /** Runs nothing for so long, as during one long action. The process's other threads carry on. */
  public void occupy(long millis) {
    busySpells++;
    freeze(false);
    timeline.after(
        millis,
        () -> {
          busySpells--;
          thaw();
        });
  }

  /** Whether only the loop stands still, and has done since before this moment. */
  boolean occupiedSince(long millis) {
    return !dead && frozenAt <= millis && busySpells > 0 && freezes == busySpells;
  }

  /** From now on the process runs only in bursts, as on a PC that swaps. */
  public void starve(long stoppedMillis, long runningMillis) {
    if (!dead) {
      starvedPercent = (int) (100 * stoppedMillis / (stoppedMillis + runningMillis));
      freeze(false);
      timeline.after(stoppedMillis, this::thaw);
      timeline.after(stoppedMillis + runningMillis, () -> starve(stoppedMillis, runningMillis));
    }
  }

  @Override
  public int starvedPercent() {
    return starvedPercent;
  }

  public void kill() {
    dead = true;
    ready.clear();
  }

  public boolean dead() {
    return dead;
  }

  public boolean running() {
    return !dead && freezes == 0;
  }

  /** What a wall clock that is right would read. */
  public static long trueTime(Timeline timeline) {
    return WALL_CLOCK_ORIGIN + timeline.millis();
  }

  public void shiftWallClock(long millis) {
    wallClockShift += millis;
  }

  @Override
  public void execute(Runnable action) {
    if (!dead) {
      ready.add(action);
      if (ready.size() == 1) {
        timeline.after(0, this::drain);
      }
    }
  }

  @Override
  public void after(long millis, Runnable action) {
    long due = now() + millis;
    timeline.after(millis, () -> execute(() -> runWhenDue(due, action)));
  }

  @Override
  public long now() {
    return timeline.millis() - originMillis;
  }

  @Override
  public long wallClock() {
    return trueTime(timeline) + wallClockShift;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  private void runWhenDue(long due, Runnable action) {
    if (now() >= due) {
      action.run();
    } else {
      after(due - now(), action);
    }
  }

  private void drain() {
    while (running() && !ready.isEmpty()) {
      ready.remove().run();
    }
  }
}
