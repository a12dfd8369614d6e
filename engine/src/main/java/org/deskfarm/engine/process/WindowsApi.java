package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Collections;

/**
 * The functions of 64-bit Windows that the JDK doesn't offer. An argument is a number, a memory
 * segment, or a string, which is passed in UTF-16.
 */
public final class WindowsApi {
  public static final long THIS_PROCESS = -1;
  public static final WindowsApi KERNEL = new WindowsApi("kernel32");
  public static final WindowsApi SECURITY = new WindowsApi("advapi32");

  private static final int WORDS = 8;

  /** Each is called with eight words, of which it reads those that it needs. */
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  ADDRESS, Collections.nCopies(WORDS, JAVA_LONG).toArray(MemoryLayout[]::new)));

  private final SymbolLookup library;

  public WindowsApi(String name) {
    library = SymbolLookup.libraryLookup(name, Arena.global());
  }

  /** For a function that returns 32 bits, which the kernel's handles fit. */
  public int call(String function, Object... arguments) {
    return (int) pointer(function, arguments).address();
  }

  /** For a function that returns zero when it fails. */
  public int require(String function, Object... arguments) throws IOException {
    int result = call(function, arguments);
    if (result == 0) {
      throw new IOException("Windows refused " + function);
    }
    return result;
  }

  /** For a function that returns an address. The caller must know how much lies there. */
  public MemorySegment pointer(String function, Object... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      long[] w = new long[WORDS];
      for (int at = 0; at < arguments.length; at++) {
        w[at] =
            switch (arguments[at]) {
              case String text -> arena.allocateFrom(text, UTF_16LE).address();
              case MemorySegment memory -> memory.address();
              default -> ((Number) arguments[at]).longValue();
            };
      }
      MemorySegment code = library.findOrThrow(function);
      return unbounded(
          (MemorySegment) CALL.invokeExact(code, w[0], w[1], w[2], w[3], w[4], w[5], w[6], w[7]));
    } catch (Throwable e) {
      throw new IllegalStateException(function + " could not be called", e);
    }
  }

  /** What the pointer at this index of an array of pointers leads to. */
  public static MemorySegment follow(MemorySegment pointers, int index) {
    return unbounded(pointers.getAtIndex(ADDRESS, index));
  }

  private static MemorySegment unbounded(MemorySegment address) {
    return address.reinterpret(Long.MAX_VALUE);
  }
}
