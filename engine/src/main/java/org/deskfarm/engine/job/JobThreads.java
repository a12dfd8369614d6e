package org.deskfarm.engine.job;

import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.isolation.JobLoader;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** The threads that a task starts. One that the job forgot to wait for may have records to come. */
final class JobThreads {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(5);
  private static final Set<String> LAST_STEPS =
      Set.of("processWorkerExit", "dispatchUncaughtException");

  /** Null if the job's code can start no thread. */
  private final @Nullable Set<Thread> earlier;

  private final List<WeakReference<Object>> outputs = new ArrayList<>();

  /** The JDK's names for the threads that wait for the worker's own programs. */
  private final List<String> earlierReapers;

  private final ClassLoader loader;
  private final Path scratch;

  JobThreads(Workload workload, ClassLoader loader) {
    this.loader = loader;
    scratch = Path.of(workload.getScratch());
    earlier = PartOutput.mayHaveThreads(workload) ? Thread.getAllStackTraces().keySet() : null;
    earlierReapers =
        earlier == null
            ? List.of()
            : Platform.CURRENT.children(ProcessHandle.current()).stream()
                .map(child -> "process reaper (pid " + child.pid() + ")")
                .toList();
  }

  /** Notes an emitter or an output that the job is given. */
  <T> T watch(T output) {
    outputs.add(new WeakReference<>(output));
    return output;
  }

  /** Waits for those that are not daemons, as the end of a JVM does, but not for idle pools. */
  void awaitIdle() {
    awaitNo(
        () -> find((thread, frames) -> isNew(thread) && !thread.isDaemon() && !isIdle(frames)),
        "The job's thread \"%s\" was still at work when the task ended, so its records might be"
            + " lost. Wait for it, or make it a daemon if it writes nothing.");
  }

  /**
   * Fails if a record might still come: from a daemon, a virtual thread or a timer. Libraries leave
   * such threads running for good, so the garbage collector is asked whether the task's outputs can
   * still be reached. The engine must have let go of them, and of the job.
   */
  void requireNoLateWriter() {
    awaitNo(
        () -> find(this::mayRunAgain).filter(_ -> outputsAreReachable()),
        "The task ended while a daemon, a virtual thread or a timer (such as \"%s\") could still"
            + " write to its output, so records might be lost. Wait for the work that you start. If"
            + " it writes nothing, keep the Emitter or Output out of its reach and out of static"
            + " fields.");
  }

  /** A pool counts as ended a moment before its last thread hands over what it threw. */
  void awaitEnding() {
    var _ = outlasting(() -> find((thread, frames) -> isNew(thread) && isEnding(frames)));
  }

  private static boolean isEnding(StackTraceElement[] frames) {
    return Arrays.stream(frames).anyMatch(frame -> LAST_STEPS.contains(frame.getMethodName()))
        || (!isIdle(frames) && areTheJdks(frames));
  }

  private static void awaitNo(Supplier<Optional<Thread>> suspect, String message) {
    Optional<Thread> found = outlasting(suspect);
    if (found.isPresent()) {
      throw new TaskException(Blame.PROGRAM, message.formatted(found.get().getName()));
    }
  }

  /** The suspect, if there still is one when patience ends. */
  private static Optional<Thread> outlasting(Supplier<Optional<Thread>> suspect) {
    long start = System.nanoTime();
    long pause = BETWEEN_LOOKS.toNanos();
    for (Optional<Thread> found = suspect.get(); found.isPresent(); found = suspect.get()) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        return found;
      }
      LockSupport.parkNanos(pause);
      pause += pause / 4;
    }
    return Optional.empty();
  }

  private Optional<Thread> find(BiPredicate<Thread, StackTraceElement[]> wanted) {
    return earlier == null
        ? Optional.empty()
        : Thread.getAllStackTraces().entrySet().stream()
            .filter(each -> wanted.test(each.getKey(), each.getValue()))
            .map(Map.Entry::getKey)
            .findAny();
  }

  private boolean isNew(Thread thread) {
    return earlier != null && !earlier.contains(thread);
  }

  private boolean outputsAreReachable() {
    System.gc();
    return outputs.stream().anyMatch(output -> !output.refersTo(null));
  }

  /** False for a thread that only another can wake, and for an idle pool's. */
  private boolean mayRunAgain(Thread thread, StackTraceElement[] frames) {
    // This one stands for the virtual threads, and lives on from the start of the first.
    if (thread.getName().equals("VirtualThread-unblocker")) {
      return (!(loader instanceof JobLoader own) || own.mayStartVirtualThreads())
          && outputsAreReachable()
          && VirtualThreads.anyIsAlive(scratch);
    }
    boolean timer = runs(frames, "DelayScheduler") || runs(frames, "DelayedWorkQueue");
    // The JDK's thread that waits for a program, and then calls whatever was to follow.
    if (runs(frames, "ProcessHandleImpl") || runs(frames, "ProcessHandleImpl$1")) {
      return !earlierReapers.contains(thread.getName());
    }
    if (!isNew(thread) && !timer && !(thread instanceof ForkJoinWorkerThread)) {
      return false;
    }
    // One that waits for a file, a socket or a program is runnable, and not idle.
    boolean pooled =
        thread.getState() != Thread.State.RUNNABLE
            && (runs(frames, "ThreadPoolExecutor") || runs(frames, "ForkJoinPool"));
    boolean untimed = thread.getState() == Thread.State.WAITING;
    return !isIdle(frames) || !(untimed || (pooled && !timer));
  }

  private static boolean runs(StackTraceElement[] frames, String className) {
    return Arrays.stream(frames).anyMatch(frame -> frame.getClassName().endsWith(className));
  }

  /** It is blocked in a native method, and all of its frames are the JDK's, which has modules. */
  private static boolean isIdle(StackTraceElement[] frames) {
    return frames.length > 0 && frames[0].isNativeMethod() && areTheJdks(frames);
  }

  private static boolean areTheJdks(StackTraceElement[] frames) {
    return Arrays.stream(frames).allMatch(frame -> frame.getModuleName() != null);
  }
}
