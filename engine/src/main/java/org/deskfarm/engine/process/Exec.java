package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.ADDRESS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Replaces this process with another program, on Linux. */
public final class Exec {
  private static final long CLOSE_RANGE = 436;
  private static final long ON_EXEC = 4;

  private Exec() {}

  /** The program will inherit no descriptor but the standard three. */
  public static void closeFilesThen() {
    CLibrary.call(CLibrary.SYSCALL, CLOSE_RANGE, 3, Integer.MAX_VALUE, ON_EXEC);
  }

  /** The JVM's other threads end here, and the program inherits this thread's confinement. */
  public static void become(List<String> command) throws IOException {
    Arena arena = Arena.global();
    MemorySegment words = arena.allocate(ADDRESS, command.size() + 1L);
    for (int index = 0; index < command.size(); index++) {
      words.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
    }
    CLibrary.call(CLibrary.EXECVP, words.get(ADDRESS, 0).address(), words.address());
    throw new IOException(command.getFirst() + " could not be started");
  }
}
