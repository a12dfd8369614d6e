package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Functions of the {@link CLibrary} whose cause of failure matters. */
final class CheckedCall {
  static final CheckedCall IOCTL = new CheckedCall("ioctl", 2);
  static final CheckedCall OPEN = new CheckedCall("open", 2);
  static final CheckedCall LINK = new CheckedCall("link", 5);
  static final CheckedCall UNLINK = new CheckedCall("unlink", 5);

  private static final MemoryLayout STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_AT =
      STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private final MethodHandle function;

  private CheckedCall(String name, int fixedArguments) {
    function = CLibrary.function(name, fixedArguments, Linker.Option.captureCallState("errno"));
  }

  /** The result, or the error's number negated. */
  int call(long first, long second, long third) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(STATE);
      int result = (int) function.invokeExact(state, first, second, third, 0L, 0L);
      return result < 0 ? -state.get(JAVA_INT, ERRNO_AT) : result;
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
