package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Has 64-bit Windows end all that this process starts when this process ends. Windows gives an
 * orphan no new parent, so nothing else would find it when the owner returns.
 */
final class WindowsJob {
  // JOBOBJECT_EXTENDED_LIMIT_INFORMATION: its class, its size, and where its flags are.
  private static final long EXTENDED_LIMITS = 9;
  private static final long LIMITS_BYTES = 144;
  private static final long FLAGS_OFFSET = 16;
  private static final int KILL_ON_JOB_CLOSE = 0x2000;

  private WindowsJob() {}

  /** The job's only handle stays open until this process ends, however that happens. */
  static void enter() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment limits = arena.allocate(LIMITS_BYTES, Long.BYTES);
      limits.set(JAVA_INT, FLAGS_OFFSET, KILL_ON_JOB_CLOSE);
      long job = call("CreateJobObjectW", 0, 0, 0, 0);
      call("SetInformationJobObject", job, EXTENDED_LIMITS, limits.address(), LIMITS_BYTES);
      call("AssignProcessToJobObject", job, WindowsApi.THIS_PROCESS);
    }
  }

  private static int call(String function, Object... words) {
    int result = WindowsApi.KERNEL.call(function, words);
    if (result == 0) {
      throw new IllegalStateException("Windows refused " + function);
    }
    return result;
  }
}
