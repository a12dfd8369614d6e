package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/**
 * Has 64-bit Windows end all that this process starts when this process ends. Windows gives an
 * orphan no new parent, so nothing else would find it when the owner returns.
 */
final class WindowsJob {
  private static final long THIS_PROCESS = -1;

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
      call("AssignProcessToJobObject", job, THIS_PROCESS, 0, 0);
    }
  }

  /** Each is called with four words, of which it reads those that it needs. Handles fit 32 bits. */
  private static int call(String function, long first, long second, long third, long fourth) {
    MethodHandle handle =
        Linker.nativeLinker()
            .downcallHandle(
                SymbolLookup.libraryLookup("kernel32", Arena.global()).findOrThrow(function),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    int result;
    try {
      result = (int) handle.invokeExact(first, second, third, fourth);
    } catch (Throwable e) {
      throw new IllegalStateException(function + " could not be called", e);
    }
    if (result == 0) {
      throw new IllegalStateException("Windows refused " + function);
    }
    return result;
  }
}
