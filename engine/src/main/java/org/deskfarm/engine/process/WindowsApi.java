package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collections;

/** The functions of 64-bit Windows that the JDK doesn't offer. */
final class WindowsApi {
  private static final int WORDS = 8;
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, Collections.nCopies(WORDS, JAVA_LONG).toArray(MemoryLayout[]::new)));

  static final WindowsApi KERNEL = new WindowsApi("kernel32");
  static final WindowsApi SECURITY = new WindowsApi("advapi32");

  private final SymbolLookup library;

  private WindowsApi(String name) {
    library = SymbolLookup.libraryLookup(name, Arena.global());
  }

  /**
   * Each is called with eight words, of which it reads those that it needs. Handles fit 32 bits.
   */
  int call(String function, long... given) {
    long[] w = Arrays.copyOf(given, WORDS);
    try {
      return (int)
          CALL.invokeExact(
              library.findOrThrow(function), w[0], w[1], w[2], w[3], w[4], w[5], w[6], w[7]);
    } catch (Throwable e) {
      throw new IllegalStateException(function + " could not be called", e);
    }
  }
}
