package org.deskfarm.engine;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.deskfarm.format.CounterLimits;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/**
 * What a running task shares with whoever watches it. Safe to use from any thread.
 *
 * <p>Call {@link #alive} or {@link #progress} about once for each buffer that is read or written,
 * not for each record. They hold off the time-out, and they are where a cancelled task stops.
 */
public final class TaskContext {
  private static final int MAX_TEXT_LENGTH = 256;

  private volatile long memoryBytes;
  private final Map<String, Long> counters = new TreeMap<>();
  private final Set<String> changedCopies = ConcurrentHashMap.newKeySet();
  private final Set<String> doubts = ConcurrentHashMap.newKeySet();
  private final CounterLimits limits = new CounterLimits();
  private final AtomicBoolean showedLife = new AtomicBoolean();
  private volatile double progress;
  private volatile boolean reportsOwnProgress;
  private volatile String status = "";
  private volatile boolean started;
  private volatile boolean cancelled;
  private volatile boolean workerSound;
  private volatile @Nullable TaskFailure stoppedBy;
  private Runnable onCancel = () -> {};

  public TaskContext(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  /** What the engine may spend on this task's buffers. The job's own share is already taken off. */
  public long memoryBytes() {
    return memoryBytes;
  }

  /** For a task that both reads and writes sorted runs, each with a half. */
  public void halveMemory() {
    memoryBytes = memoryBytes() / 2;
  }

  /**
   * Notes that the task is not hung.
   *
   * @throws TaskException if the task has been cancelled
   */
  public void alive() {
    showedLife.setRelease(true);
    if (cancelled) {
      throw new TaskException(Blame.NOBODY, "The task was cancelled.");
    }
  }

  /** Notes that the job's code is loaded, and is about to get its input. */
  public void start() {
    started = true;
    showedLife.setRelease(true);
  }

  public boolean started() {
    return started;
  }

  /** As {@link #alive}, with the share of the task that is done, from 0 to 1. */
  public void progress(double fraction) {
    if (!reportsOwnProgress) {
      progress = fraction;
    }
    alive();
  }

  /** As {@link #progress}, from the job's own code. From then on only its word counts. */
  public void reportedProgress(double fraction) {
    reportsOwnProgress = true;
    progress = Double.isNaN(fraction) ? 0 : Math.clamp(fraction, 0, 1);
    alive();
  }

  public double progress() {
    return progress;
  }

  /** As {@link #alive}, with a line for the job's author about what the task is doing. */
  public void status(String line) {
    status = shortened(line);
    alive();
  }

  public String status() {
    return status;
  }

  /** As {@link #alive}, and adds to a counter. Takes a lock: add up first in a hot loop. */
  public void count(String name, long amount) {
    // The hash keeps apart long names that differ only in their ends.
    String kept =
        name.length() <= MAX_TEXT_LENGTH
            ? name
            : "%s...%08x".formatted(shortened(name), name.hashCode());
    synchronized (counters) {
      String objection = limits.admit(kept);
      if (objection != null) {
        throw new TaskException(Blame.PROGRAM, objection);
      }
      counters.merge(kept, amount, Long::sum);
    }
    alive();
  }

  /** The counters so far, in name order. */
  public Map<String, Long> counters() {
    synchronized (counters) {
      return new TreeMap<>(counters);
    }
  }

  /** Notes what became of the task's own copy of a shipped file, as in "a.txt was emptied". */
  public void copyChanged(String change) {
    changedCopies.add(change);
  }

  public Set<String> changedCopies() {
    return Set.copyOf(changedCopies);
  }

  /** Notes a sign that the output may be short, which only other PCs can confirm or dispel. */
  public void doubt(String sign) {
    doubts.add(sign);
  }

  public Set<String> doubts() {
    return Set.copyOf(doubts);
  }

  /** Notes what the task met after the part that it gives as its output. */
  public void stoppedBy(TaskFailure failure) {
    stoppedBy = failure;
  }

  public @Nullable TaskFailure stoppedBy() {
    return stoppedBy;
  }

  /** Notes that the task is failing for a cause that lies outside its worker. */
  public void vouchForWorker() {
    workerSound = true;
  }

  public boolean isWorkerSound() {
    return workerSound;
  }

  /** Makes the task's next sign of life throw. */
  public synchronized void cancel() {
    cancelled = true;
    onCancel.run();
  }

  /** For work that shows no signs of life. The last action isn't run once this has returned. */
  public synchronized void onCancel(Runnable action) {
    onCancel = action;
  }

  public boolean cancelled() {
    return cancelled;
  }

  /** Whether the task has shown life since the last call. */
  public boolean takeSignOfLife() {
    return showedLife.getAndSet(false);
  }

  private static String shortened(String text) {
    return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH);
  }
}
