package org.deskfarm.engine.worker;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.engine.process.MemoryMeter;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.wire.Task;
import org.jspecify.annotations.Nullable;

/**
 * Holds all that a worker's tasks have outside its heap to the sum of their caps, and frees it
 * whenever none is running. A script is also watched by itself, but nothing says whose a closed
 * file in /dev/shm is, or a process that has left its family.
 */
final class OutsideHeap {
  /** What a JVM holds beside its heap, for classes, compiled code and the compiler's work. */
  private static final long JVM_BYTES = 192 << 20;

  /** A script's own watch should come first, since it spares the worker's other tasks. */
  private static final int LOOKS_AT_SCRIPTS = 3;

  private final Path workingFolder;
  private @Nullable MemoryMeter programs;

  /** For a Java task, which is alone in its worker. */
  private @Nullable MemoryMeter withWorker;

  private int tasks;
  private long allowedBytes;

  /** The caps of all tasks since everything was last freed. */
  private long everAllowedBytes;

  private int looksOver;

  OutsideHeap(Path workingFolder) {
    this.workingFolder = workingFolder;
  }

  synchronized void starting(Task task) {
    if (Tenant.isSelfContained(task)) {
      return;
    }
    if (tasks++ == 0) {
      Platform platform = Platform.CURRENT;
      boolean java = task.getProgram().hasJava();
      Supplier<List<ProcessHandle>> processes =
          java ? OutsideHeap::descendants : platform::taskProcesses;
      // An interpreter outlasts its task, and watches its own processes.
      programs =
          platform.meter(
              Tenant.callsFunction(task) ? List::of : processes, List.of(workingFolder), true);
      withWorker = java ? platform.meter(OutsideHeap::everyProcess, List.of(), false) : null;
    }
    allowedBytes += capOf(task);
    everAllowedBytes += capOf(task);
  }

  /** Throws OutOfMemoryError if the tasks hold too much. */
  synchronized void check() {
    long jvmBytes = Runtime.getRuntime().totalMemory() + JVM_BYTES;
    boolean over =
        (withWorker != null && withWorker.exceeds(jvmBytes + allowedBytes))
            || (programs != null && programs.exceeds(allowedBytes));
    looksOver = over ? looksOver + 1 : 0;
    if (looksOver >= (withWorker == null ? LOOKS_AT_SCRIPTS : 1)) {
      throw tooMuch();
    }
  }

  /** Throws OutOfMemoryError if it succeeded, and yet too much was left. */
  synchronized void ended(Task task, boolean succeeded) {
    if (Tenant.isSelfContained(task)) {
      return;
    }
    allowedBytes -= capOf(task);
    if (--tasks > 0) {
      return;
    }
    if (withWorker != null) {
      // So that it sees what the task made in its last moments.
      var _ = withWorker.exceeds(Long.MAX_VALUE);
    }
    if (programs != null && programs.exceeds(everAllowedBytes) && succeeded) {
      throw tooMuch();
    }
    if (!Tenant.callsFunction(task)) {
      ProcessTree.killTaskProcesses();
    }
    Platform.CURRENT.freeSharedMemory();
    programs = null;
    withWorker = null;
    everAllowedBytes = 0;
    looksOver = 0;
  }

  /** A combiner runs beside its mapper, and each may hold the cap. */
  private static long capOf(Task task) {
    int scripts = task.getProgram().getStreaming().getCombinerCount() > 0 ? 2 : 1;
    return scripts * task.getProgram().getMemoryBytes();
  }

  private static OutOfMemoryError tooMuch() {
    return new OutOfMemoryError("the task's programs, native or shared memory pass its cap");
  }

  private static List<ProcessHandle> descendants() {
    return ProcessTree.descendants(ProcessHandle.current());
  }

  private static List<ProcessHandle> everyProcess() {
    return Stream.concat(Stream.of(ProcessHandle.current()), descendants().stream()).toList();
  }
}
