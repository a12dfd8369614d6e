package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The real {@link Loop}: one daemon thread, on the machine's clocks. */
public final class EventLoop implements Loop, AutoCloseable {
  /** What the log says before a fault that the process outlived. */
  public static final String SURVIVED = "A request or job failed on an internal error";

  private record Appointment(long at, Runnable action) {}

  private static final long SLOW_MILLIS = 25;

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("loop").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final long origin = System.nanoTime();
  // PCs that boot in the same millisecond must not draw the same ids.
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Consumer<Throwable> onCrash;
  private final Queue<Appointment> appointments =
      new PriorityQueue<>(Comparator.comparingLong(Appointment::at));
  private final Queue<Runnable> urgent = new LinkedBlockingQueue<>();
  private final Queue<Runnable> soon = new ConcurrentLinkedQueue<>();
  private final StallMonitor stalls = new StallMonitor();
  private long actionStartedAt;
  private long soonRestsUntilNanos = origin;
  private volatile @Nullable Thread runner;

  /** A loop that halts the process if an action throws: its state can no longer be trusted. */
  public EventLoop() {
    this(EventLoop::halt);
  }

  /** For a loop in somebody else's program. It runs on, so {@code onCrash} must see to its end. */
  public EventLoop(Consumer<Throwable> onCrash) {
    this.onCrash = onCrash;
  }

  @Override
  public void execute(Runnable action) {
    thread.execute(() -> run(action));
  }

  @Override
  public void executeFirst(Runnable action) {
    urgent.add(action);
    execute(() -> {});
  }

  @Override
  public void executeSoon(Runnable action) {
    soon.add(action);
    execute(
        () -> {
          if (soon.remove(action)) {
            action.run();
          }
        });
  }

  @Override
  public void after(long millis, Runnable action) {
    var _ = thread.schedule(() -> run(action), millis, MILLISECONDS);
  }

  @Override
  public void punctually(long millis, Runnable action) {
    appointments.add(new Appointment(now() + millis, action));
    after(millis, () -> {});
  }

  @Override
  public long now() {
    return Thread.currentThread().equals(runner) ? actionStartedAt : elapsedMillis();
  }

  private long elapsedMillis() {
    return NANOSECONDS.toMillis(System.nanoTime() - origin);
  }

  @Override
  public long wallClock() {
    return System.currentTimeMillis();
  }

  @Override
  public int starvedPercent() {
    stalls.keepWatching();
    return stalls.starvedPercent();
  }

  @Override
  public long cpuMicros() {
    return NANOSECONDS.toMicros(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** Drops whatever has not run yet, and whatever is handed in later. */
  @Override
  public void close() {
    thread.shutdown();
    thread.getQueue().clear();
  }

  private void run(Runnable action) {
    runner = Thread.currentThread();
    long startedAt = elapsedMillis();
    actionStartedAt = startedAt;
    try {
      while (!appointments.isEmpty() && appointments.element().at() <= actionStartedAt) {
        appointments.remove().action().run();
      }
      // Only those that are there now, so that the others are never starved.
      for (int count = urgent.size(); count > 0; count--) {
        urgent.remove().run();
        actionStartedAt = elapsedMillis();
      }
      if (!soon.isEmpty() && System.nanoTime() - soonRestsUntilNanos >= 0) {
        long began = System.nanoTime();
        soon.remove().run();
        long ended = System.nanoTime();
        soonRestsUntilNanos = ended + (ended - began);
        actionStartedAt = elapsedMillis();
      }
      action.run();
    } catch (Throwable crash) {
      onCrash.accept(crash);
    }
    long millis = elapsedMillis() - startedAt;
    if (millis >= SLOW_MILLIS) {
      LoggerFactory.getLogger(EventLoop.class).debug("An action took {} ms: {}", millis, action);
    }
  }

  @Override
  public void survive(Throwable fault) {
    LoggerFactory.getLogger(EventLoop.class).error(SURVIVED, fault);
  }

  private static void halt(Throwable crash) {
    try {
      LoggerFactory.getLogger(EventLoop.class).error("Stopping on an internal error", crash);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
