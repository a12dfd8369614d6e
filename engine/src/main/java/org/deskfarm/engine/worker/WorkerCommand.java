package org.deskfarm.engine.worker;

import java.nio.file.Path;
import java.util.List;
import org.deskfarm.engine.isolation.TaskJvm;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.text.ChunkCutter;

/** How a worker's JVM is started. journal/worker-processes.md has the measurements. */
final class WorkerCommand {
  private static final int HEAP_TO_NURSERY = 8;

  /**
   * In a smaller nursery a task's buffers are promoted, and the process grows to its limit. In a
   * larger one, touching each page for the first time costs more than the collections it saves.
   */
  private static final long MAX_TASK_NURSERY_BYTES = 64 << 20;

  private static final long FIRST_OLD_BYTES = 64 << 20;

  private WorkerCommand() {}

  /** The same for any task, so that a worker can be started before its task is known. */
  static ProcessBuilder of(Path folder, int tasks, long taskBytes) {
    // A chunk of output is gathered whole, however small the task's cap is.
    long heapBytes = tasks * (taskBytes + ChunkCutter.DEFAULT_CHUNK_SIZE);
    long nurseryBytes = tasks * Math.min(taskBytes / HEAP_TO_NURSERY, MAX_TASK_NURSERY_BYTES);
    List<String> tuning =
        List.of(
            "-Xmx" + (heapBytes + nurseryBytes) / 1024 + "k",
            "-Xms" + (Math.min(heapBytes, FIRST_OLD_BYTES) + nurseryBytes) / 1024 + "k",
            "-Xmn" + nurseryBytes / 1024 + "k",
            // Keeps the JIT from compiling the engine again inside each of a job's methods.
            // At 600, a job's regular expression may lose its inlining and a third of its speed.
            "-XX:InlineSmallCode=1000",
            "-XX:FreqInlineSize=150",
            // Optimises only what runs for each record: nothing else repays the compiler's time.
            "-XX:Tier4InvocationThreshold=60000",
            "-XX:Tier4CompileThreshold=200000",
            // Made without inlining, the quick compiler's code soon repays its making.
            "-XX:C1MaxInlineSize=6",
            "-XX:Tier3InvocationThreshold=400",
            "-XX:Tier3BackEdgeThreshold=10000",
            // The engine's loops are called seldom, for thousands of records. They are compiled
            // for their next call, and not a second time for the call that is running.
            "-XX:Tier3MinInvocationThreshold=2",
            "-XX:Tier3CompileThreshold=1500",
            "-XX:Tier4MinInvocationThreshold=10",
            "-XX:Tier4BackEdgeThreshold=3000000");
    ProcessBuilder builder = TaskJvm.of(folder, tuning, WorkerMain.class);
    builder.command().addAll(1, Platform.CURRENT.threadPriorityFlags());
    builder.command().add(Long.toString(nurseryBytes));
    return builder.command(Platform.CURRENT.atLowPriority(builder.command()));
  }
}
