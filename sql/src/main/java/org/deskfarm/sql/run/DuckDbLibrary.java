package org.deskfarm.sql.run;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** DuckDB's C API. Functions are named without {@code duckdb_}, and pointers are longs. */
public final class DuckDbLibrary {
  static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  static final MemoryLayout RESULT =
      MemoryLayout.structLayout(MemoryLayout.sequenceLayout(6, JAVA_LONG));

  private static final int MOST_ARGUMENTS = 4;

  /**
   * Every 64-bit system passes four whole numbers in registers, so this calls those with fewer too.
   */
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private static final MethodHandle FETCH =
      Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_LONG, RESULT));

  private final SymbolLookup symbols;
  private final Map<String, MemorySegment> functions = new ConcurrentHashMap<>();

  private DuckDbLibrary(Path file) {
    symbols = SymbolLookup.libraryLookup(file, Arena.global());
  }

  /** Loads it for the life of the process. */
  public static DuckDbLibrary load() throws IOException {
    Path file = DuckDbFiles.library();
    try {
      return new DuckDbLibrary(file);
    } catch (IllegalArgumentException e) {
      throw new IOException("DuckDB's library can't be loaded from " + file, e);
    }
  }

  /** Cast a result that is an int or an enum, since its upper bits may be anything. */
  long call(String function, long... arguments) {
    long[] all = Arrays.copyOf(arguments, MOST_ARGUMENTS);
    try {
      return (long) CALL.invokeExact(find(function), all[0], all[1], all[2], all[3]);
    } catch (Throwable e) {
      throw new IllegalStateException(function, e);
    }
  }

  /** Calls a function that gives a {@code duckdb_state}. */
  boolean succeeds(String function, long... arguments) {
    return (int) call(function, arguments) == 0;
  }

  /** Calls a function that takes the address of a handle, and frees it. */
  void release(String function, long handle) {
    try (var arena = Arena.ofConfined()) {
      call(function, arena.allocateFrom(JAVA_LONG, handle).address());
    }
  }

  /** Gives 0 at the end, and also after an error. */
  long fetchChunk(MemorySegment result) {
    try {
      return (long) FETCH.invokeExact(find("fetch_chunk"), result);
    } catch (Throwable e) {
      throw new IllegalStateException("fetch_chunk", e);
    }
  }

  private MemorySegment find(String function) {
    return functions.computeIfAbsent(function, name -> symbols.findOrThrow("duckdb_" + name));
  }
}
