package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The functions of the C library that the JDK doesn't offer. One that this system lacks throws when
 * called.
 */
final class CLibrary {
  static final MethodHandle SYSCALL = function("syscall", 1);
  static final MethodHandle PRCTL = function("prctl", 1);
  static final MethodHandle OPEN = function("open", 2);
  static final MethodHandle CLOSE = function("close", 5);
  static final MethodHandle FADVISE = function("posix_fadvise", 5);
  static final MethodHandle PIPE = function("pipe", 5);
  static final MethodHandle EXECVP = function("execvp", 5);
  static final MethodHandle TRUNCATE = function("truncate", 5);
  static final MethodHandle SETPGID = function("setpgid", 5);
  static final MethodHandle MOUNT = function("mount", 5);
  static final MethodHandle CAPSET = function("capset", 5);
  static final MethodHandle STATX = function("statx", 5);
  static final MethodHandle SHMCTL = function("shmctl", 5);
  static final MethodHandle WAITPID = function("waitpid", 5);

  private static final long O_PATH_CLOEXEC = 0x200000 | 0x80000;

  private CLibrary() {}

  /** A descriptor that only names a file or folder; negative if there is none. */
  static int openPath(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      return call(OPEN, arena.allocateFrom(path.toString()).address(), O_PATH_CLOEXEC);
    }
  }

  /** Each is called with five words, of which it reads those that it needs. */
  static MethodHandle function(String name, int fixedArguments, Linker.Option... more) {
    Linker.Option[] options = Arrays.copyOf(more, more.length + 1);
    options[more.length] = Linker.Option.firstVariadicArg(fixedArguments);
    Linker linker = Linker.nativeLinker();
    var type =
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    return linker
        .downcallHandle(type, options)
        .bindTo(linker.defaultLookup().find(name).orElse(MemorySegment.NULL));
  }

  static int call(MethodHandle function, long... given) {
    long[] words = Arrays.copyOf(given, 5);
    try {
      return (int) function.invokeExact(words[0], words[1], words[2], words[3], words[4]);
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
