package org.deskfarm.peer.tasks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.node.Sensors;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskUsage;
import org.deskfarm.peer.disk.Stopwatch;

/** A real peer's {@link Sensors}. */
public final class PcSensors implements Sensors {
  /** Asking the system takes as long as a tenth of a millisecond. */
  private static final long CPU_GAP_NANOS = MILLISECONDS.toNanos(100);

  private record Used(long job, boolean reduces, TaskUsage usage) {}

  private final Stopwatch syncs;
  private final Stopwatch questions = new Stopwatch();
  private final Queue<Used> usages = new ConcurrentLinkedQueue<>();
  private long cpuMicros;
  private long cpuReadAt = System.nanoTime() - CPU_GAP_NANOS;

  public PcSensors(Stopwatch syncs) {
    this.syncs = syncs;
  }

  /** The same requests, timed. No task waits for the answer about runs that it has missed. */
  public Requests timed(Requests requests) {
    return request -> {
      if (request.getJobOrBuilder().hasMissedRuns()) {
        return requests.ask(request);
      }
      questions.start();
      try {
        return requests.ask(request);
      } finally {
        questions.stop();
      }
    };
  }

  /** From any thread. */
  public void used(Task task, TaskUsage usage) {
    usages.add(new Used(task.getJob(), task.hasReduce(), usage));
  }

  @Override
  public long diskMicros() {
    return syncs.anyMicros();
  }

  @Override
  public long leaderMicros() {
    return questions.summedMicros();
  }

  @Override
  public long peerCpuMicros() {
    if (System.nanoTime() - cpuReadAt >= CPU_GAP_NANOS) {
      cpuReadAt = System.nanoTime();
      Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
      cpuMicros = NANOSECONDS.toMicros(cpu.toNanos());
    }
    return cpuMicros;
  }

  @Override
  public void drainUsage(UsageListener listener) {
    for (Used each; (each = usages.poll()) != null; ) {
      listener.used(each.job, each.reduces, each.usage);
    }
  }
}
