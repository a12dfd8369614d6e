package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.deskfarm.engine.process.WindowsApi.KERNEL;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Measures other processes on 64-bit Windows. */
final class WindowsMemory {
  private static final int MAY_QUERY_AND_READ = 0x400 | 0x10;

  // PROCESS_MEMORY_COUNTERS: its size, and where WorkingSetSize is.
  private static final long COUNTERS_BYTES = 72;
  private static final long WORKING_SET_OFFSET = 16;

  private WindowsMemory() {}

  /** Zero for a process that has ended. */
  static long residentBytes(ProcessHandle process) {
    int handle = KERNEL.call("OpenProcess", MAY_QUERY_AND_READ, 0, process.pid());
    if (handle == 0) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment counters = arena.allocate(COUNTERS_BYTES, Long.BYTES);
      KERNEL.call("K32GetProcessMemoryInfo", handle, counters, COUNTERS_BYTES);
      return counters.get(JAVA_LONG, WORKING_SET_OFFSET);
    } finally {
      KERNEL.call("CloseHandle", handle);
    }
  }
}
