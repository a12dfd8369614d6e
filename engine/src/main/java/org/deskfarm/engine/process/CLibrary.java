package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The functions of the C library that the JDK doesn't offer. One that this system lacks throws when
 * called.
 */
final class CLibrary {
  static final int WORDS = 6;

  static final MethodHandle SYSCALL = function("syscall", 1);
  static final MethodHandle PRCTL = function("prctl", 1);
  static final MethodHandle OPEN = function("open", 2);
  static final MethodHandle IOCTL = function("ioctl", 2);
  static final MethodHandle CLOSE = function("close", WORDS);
  static final MethodHandle FADVISE = function("posix_fadvise", WORDS);
  static final MethodHandle PIPE = function("pipe", WORDS);
  static final MethodHandle EXECVP = function("execvp", WORDS);
  static final MethodHandle TRUNCATE = function("truncate", WORDS);
  static final MethodHandle SETPGID = function("setpgid", WORDS);
  static final MethodHandle MOUNT = function("mount", WORDS);
  static final MethodHandle CAPSET = function("capset", WORDS);
  static final MethodHandle STATX = function("statx", WORDS);
  static final MethodHandle SHMCTL = function("shmctl", WORDS);
  static final MethodHandle KILL = function("kill", WORDS);
  static final MethodHandle WAITPID = function("waitpid", WORDS);

  private static final long O_PATH_CLOEXEC = 0x200000 | 0x80000;
  private static final long O_DIRECTORY_NOFOLLOW =
      System.getProperty("os.arch").equals("aarch64") ? 0xC000 : 0x30000;

  private CLibrary() {}

  /** A descriptor that only names a file or folder; negative if there is none. */
  static int openPath(Path path) {
    return open(path, O_PATH_CLOEXEC);
  }

  /** The same, but negative for a link or a file too. */
  static int openFolder(Path path) {
    return open(path, O_PATH_CLOEXEC | O_DIRECTORY_NOFOLLOW);
  }

  private static int open(Path path, long flags) {
    try (Arena arena = Arena.ofConfined()) {
      return call(OPEN, arena.allocateFrom(bytesOf(path), ISO_8859_1).address(), flags);
    }
  }

  /** Each is called with six words, of which it reads those that it needs. */
  static MethodHandle function(String name, int fixedArguments, Linker.Option... more) {
    return function(name, JAVA_INT, fixedArguments, more);
  }

  private static MethodHandle function(
      String name, MemoryLayout result, int fixedArguments, Linker.Option... more) {
    Linker.Option[] options = Arrays.copyOf(more, more.length + 1);
    options[more.length] = Linker.Option.firstVariadicArg(fixedArguments);
    Linker linker = Linker.nativeLinker();
    var type =
        FunctionDescriptor.of(
            result, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    return linker
        .downcallHandle(type, options)
        .bindTo(linker.defaultLookup().find(name).orElse(MemorySegment.NULL));
  }

  static int call(MethodHandle function, long... given) {
    long[] words = Arrays.copyOf(given, WORDS);
    try {
      return (int) function.invokeExact(words[0], words[1], words[2], words[3], words[4], words[5]);
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }

  /** Calls a function that returns an address. It is looked up each time. */
  static long address(String name, long... given) {
    long[] words = Arrays.copyOf(given, WORDS);
    try {
      return (long)
          function(name, JAVA_LONG, WORDS)
              .invokeExact(words[0], words[1], words[2], words[3], words[4], words[5]);
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }

  /** A character for each byte. Only its URI keeps a name that is not valid text. */
  private static String bytesOf(Path path) {
    String escaped = path.toUri().getRawPath().replaceFirst("(?<=.)/$", "");
    return URLDecoder.decode(escaped.replace("+", "%2B"), ISO_8859_1);
  }
}
