package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Loop;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;

/**
 * The leader's one thread. An action takes virtual time for each of its {@link Steps} and messages,
 * so that a seed replays exactly. What it takes of this machine is measured on the side.
 */
final class LeaderLoop implements Loop {
  /**
   * On a standard core, with both compilers, as a large office's leader has. See
   * journal/honest-night.md.
   */
  private static final double NANOS_PER_STEP = 1.4;

  // The transport's part of the thread's work.
  private static final long NANOS_PER_MESSAGE = 20_000;
  private static final long NANOS_PER_BYTE = 30;

  // Among a bed's peers it waits for a core half of the time, and so does a successor's compiler.
  // See journal/a-real-storm.md.
  private static final double CROWDED_SLOWDOWN = 2;
  private static final double COLD_SLOWDOWN = 4;
  private static final double WARMING_NANOS = 8e9;

  private static final long TURN_NANOS = 1_000_000;

  /**
   * More in one turn mean that the leader goes round in circles, and the clock would stand still.
   */
  private static final int MOST_ACTIONS_PER_PEER = 100;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Timeline timeline;
  private final RandomGenerator random;
  private final int peers;
  private final double speed;
  private final boolean crowded;
  private final Map<Long, Runnable> timers = new HashMap<>();
  private final Deque<Runnable> first = new ArrayDeque<>();
  private final Deque<Runnable> ready = new ArrayDeque<>();
  private boolean due;
  private boolean acting;
  private long lastTimer;
  private long busyUntilNanos;
  private long stepsCharged;
  private long tookOverAtNanos = Long.MIN_VALUE / 2;

  /** The virtual time that all its actions have taken. */
  long chargedNanos;

  // Since the last resetMeters.
  long steps;
  long cpuNanos;
  long longestActionNanos;

  LeaderLoop(Timeline timeline, int peers, double speed, boolean crowded) {
    this.crowded = crowded;
    this.timeline = timeline;
    this.peers = peers;
    this.speed = speed;
    random = timeline.random().split();
  }

  /** Its process has ended, and the next leader's has nothing to do yet. */
  void clear() {
    timers.clear();
    first.clear();
    ready.clear();
    busyUntilNanos = 0;
    tookOverAtNanos = chargedNanos;
  }

  void resetMeters() {
    steps = 0;
    cpuNanos = 0;
    longestActionNanos = 0;
  }

  /** For a message or a record, at so many times the usual price. */
  void charge(int bytes, int times) {
    spend((double) times * (NANOS_PER_MESSAGE + NANOS_PER_BYTE * bytes));
    chargeSteps();
  }

  /** How long it will take to get through what it has been given. */
  long busyMillis() {
    return Math.max(0, busyUntilNanos / 1_000_000 - timeline.millis());
  }

  @Override
  public void execute(Runnable action) {
    ready.add(action);
    workSoon();
  }

  @Override
  public void executeFirst(Runnable action) {
    first.add(action);
    workSoon();
  }

  @Override
  public void after(long millis, Runnable action) {
    setTimer(millis, action, ready);
  }

  @Override
  public void punctually(long millis, Runnable action) {
    setTimer(millis, action, first);
  }

  @Override
  public long now() {
    return timeline.millis();
  }

  @Override
  public long wallClock() {
    return VirtualLoop.trueTime(timeline);
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  private void setTimer(long millis, Runnable action, Deque<Runnable> queue) {
    long timer = ++lastTimer;
    timers.put(timer, action);
    timeline.after(
        millis,
        () -> {
          if (timers.containsKey(timer)) {
            queue.add(requireNonNull(timers.remove(timer)));
            workSoon();
          }
        });
  }

  private boolean hasWork() {
    return !first.isEmpty() || !ready.isEmpty();
  }

  private void workSoon() {
    if (!due && hasWork()) {
      due = true;
      timeline.atMicros(busyUntilNanos / 1_000, this::work);
    }
  }

  /** As on a real loop, an action waits until those before it have had their time. */
  private void work() {
    long cpuBefore = THREADS.getCurrentThreadCpuTime();
    acting = true;
    stepsCharged = Steps.taken;
    int actions = 0;
    while (hasWork() && busyUntilNanos < 1_000 * timeline.micros() + TURN_NANOS) {
      if (++actions > MOST_ACTIONS_PER_PEER * peers) {
        throw new IllegalStateException("the leader doesn't come to rest");
      }
      long before = chargedNanos;
      (first.isEmpty() ? ready : first).remove().run();
      chargeSteps();
      longestActionNanos = Math.max(longestActionNanos, chargedNanos - before);
    }
    cpuNanos += THREADS.getCurrentThreadCpuTime() - cpuBefore;
    acting = false;
    due = false;
    workSoon();
  }

  private void chargeSteps() {
    if (acting) {
      long more = Steps.taken - stepsCharged;
      stepsCharged += more;
      steps += more;
      spend(more * NANOS_PER_STEP);
    }
  }

  private void spend(double standardNanos) {
    double cold =
        COLD_SLOWDOWN * Math.exp((double) (tookOverAtNanos - chargedNanos) / WARMING_NANOS);
    long nanos = (long) (standardNanos / speed * (crowded ? CROWDED_SLOWDOWN * (1 + cold) : 1));
    chargedNanos += nanos;
    busyUntilNanos = Math.max(busyUntilNanos, 1_000 * timeline.micros()) + nanos;
  }
}
