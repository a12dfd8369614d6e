package org.deskfarm.engine.job;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** The threads that a task starts. One that the job forgot to wait for may have records to come. */
final class JobThreads {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(5);

  /** Null if the job's code can start no thread. */
  private final @Nullable Set<Thread> earlier;

  JobThreads(Workload workload) {
    earlier = PartOutput.mayHaveThreads(workload) ? Thread.getAllStackTraces().keySet() : null;
  }

  /** Waits for those that are not daemons, as the end of a JVM does, but not for idle pools. */
  void awaitIdle() {
    if (earlier == null) {
      return;
    }
    long start = System.nanoTime();
    for (Optional<Thread> busy = busyBut(earlier); busy.isPresent(); busy = busyBut(earlier)) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new TaskException(
            Blame.PROGRAM,
            ("The job's thread \"%s\" was still at work when the task ended, so its records might"
                    + " be lost. Wait for it, or make it a daemon if it writes nothing.")
                .formatted(busy.get().getName()));
      }
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }
  }

  private static Optional<Thread> busyBut(Set<Thread> earlier) {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(each -> !earlier.contains(each.getKey()) && !each.getKey().isDaemon())
        .filter(each -> !isIdle(each.getValue()))
        .map(Map.Entry::getKey)
        .findAny();
  }

  /** It is blocked in a native method, and all of its frames are the JDK's, which has modules. */
  private static boolean isIdle(StackTraceElement[] frames) {
    return frames.length > 0
        && frames[0].isNativeMethod()
        && Arrays.stream(frames).allMatch(frame -> frame.getModuleName() != null);
  }
}
