package org.deskfarm.engine.worker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.ThreadStates;
import org.deskfarm.format.wire.TaskUsage;

/** Shares what a worker and its programs use equally among the tasks that run in it. */
final class UsageMeter {
  /** The system counts no finer. */
  private static final long TICK_NANOS = 10_000_000;

  private final Map<Long, TaskUsage.Builder> untold = new HashMap<>();
  private List<ProcessHandle> programs = List.of();

  /** The first task waits for the worker to start, and so pays for that. */
  private long sharedMicros = -1;

  private long sharedNanos;

  synchronized void start(long attempt) {
    if (sharedMicros >= 0 && System.nanoTime() - sharedNanos > TICK_NANOS) {
      shareCpu();
    }
    untold.put(attempt, TaskUsage.newBuilder());
  }

  /** Takes the worker's descendants. Returns whether anything wants a core or awaits the disk. */
  synchronized boolean look(List<ProcessHandle> descendants) {
    programs = descendants;
    shareCpu();
    int tasks = Math.max(1, untold.size());
    ThreadStates threads = Platform.CURRENT.otherThreads(descendants, tasks);
    int running = Math.min(tasks, threads.running());
    int onDisk = Math.min(tasks - running, threads.onDisk());
    for (TaskUsage.Builder usage : untold.values()) {
      usage
          .setRunningLooks(usage.getRunningLooks() + (float) running / tasks)
          .setDiskLooks(usage.getDiskLooks() + (float) onDisk / tasks)
          .setIdleLooks(usage.getIdleLooks() + (float) (tasks - running - onDisk) / tasks);
    }
    return running + onDisk > 0;
  }

  /** What a task has used since this was last asked. */
  synchronized TaskUsage take(long attempt) {
    TaskUsage.Builder usage = untold.replace(attempt, TaskUsage.newBuilder());
    return usage == null ? TaskUsage.getDefaultInstance() : usage.build();
  }

  synchronized TaskUsage end(long attempt) {
    shareCpu();
    TaskUsage usage = take(attempt);
    untold.remove(attempt);
    return usage;
  }

  private void shareCpu() {
    // The sum falls if a program ends and its time passes to no parent here.
    long total = Platform.CURRENT.cpuMicros(programs);
    long more = Math.max(0, total - Math.max(0, sharedMicros));
    sharedMicros = total;
    sharedNanos = System.nanoTime();
    untold.values().forEach(each -> each.setCpuMicros(each.getCpuMicros() + more / untold.size()));
  }
}
