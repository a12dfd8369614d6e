package org.deskfarm.engine.worker;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.process.ClassPath;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.text.ChunkCutter;

/** How a worker's JVM is started. journal/worker-processes.md has the measurements. */
final class WorkerCommand {
  /** Set by the launcher to an ahead-of-time cache that was made with the same class path. */
  private static final String AOT_CACHE_PROPERTY = "deskfarm.aot";

  private static final int HEAP_TO_NURSERY = 8;

  /**
   * In a smaller nursery a task's buffers are promoted, and the process grows to its limit. In a
   * larger one, touching each page for the first time costs more than the collections it saves.
   */
  private static final long MAX_TASK_NURSERY_BYTES = 64 << 20;

  private static final long FIRST_OLD_BYTES = 64 << 20;

  private WorkerCommand() {}

  /** The same for any task, so that a worker can be started before its task is known. */
  static List<String> of(Path folder, int tasks, long taskBytes) {
    // A chunk of output is gathered whole, however small the task's cap is.
    long heapBytes = tasks * (taskBytes + ChunkCutter.DEFAULT_CHUNK_SIZE);
    long nurseryBytes = tasks * Math.min(taskBytes / HEAP_TO_NURSERY, MAX_TASK_NURSERY_BYTES);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx" + (heapBytes + nurseryBytes) / 1024 + "k",
            "-Xms" + (Math.min(heapBytes, FIRST_OLD_BYTES) + nurseryBytes) / 1024 + "k",
            "-Xmn" + nurseryBytes / 1024 + "k",
            "-XX:+UseSerialGC",
            "-XX:+UseCompactObjectHeaders",
            // Keeps the JIT from compiling the engine again inside each of a job's methods.
            "-XX:InlineSmallCode=600",
            // Optimises only what runs for each record: nothing else repays the compiler's time.
            "-XX:Tier4InvocationThreshold=60000",
            "-XX:Tier4MinInvocationThreshold=200",
            "-XX:Tier4CompileThreshold=200000",
            "-XX:Tier4BackEdgeThreshold=400000",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:-OmitStackTraceInFastThrow",
            "-Xlog:disable",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            // A job must give the same answer on every PC, however its owner set it up.
            "-Duser.language=en",
            "-Duser.country=US",
            "-Duser.timezone=UTC",
            "-Djava.awt.headless=true",
            // A killed JVM leaves its temporary files, but its folder is deleted.
            "-Djava.io.tmpdir=" + folder));
    command.addAll(Platform.CURRENT.jvmFlags());
    String cache = System.getProperty(AOT_CACHE_PROPERTY);
    if (cache != null) {
      // Mapped where it was made, the cache needs no patching, and all JVMs share its pages.
      command.addAll(
          List.of(
              "-XX:AOTCache=" + cache,
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:ArchiveRelocationMode=0",
              // The cache's profiles would have it compile what peers and commands run.
              "-XX:-AOTReplayTraining"));
    }
    command.addAll(List.of("-cp", ClassPath.absolute(), WorkerMain.class.getName()));
    return Platform.CURRENT.atLowPriority(command);
  }
}
