package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Filters that stop chosen system calls of x86-64, for the {@link Tracer} or for a listener. */
final class Seccomp {
  /**
   * The calls of this number in which an argument passes a test.
   *
   * @param argument counted from 0
   */
  record Match(int number, int argument, int test, int operand) {
    static Match all(int number) {
      return new Match(number, 0, IF_AT_LEAST, 0);
    }

    static Match is(int number, int argument, int value) {
      return new Match(number, argument, IF_EQUAL, value);
    }

    static Match above(int number, int argument, int limit) {
      return new Match(number, argument, IF_AT_LEAST, limit + 1);
    }

    static Match anyBit(int number, int argument, int bits) {
      return new Match(number, argument, IF_ANY_BIT, bits);
    }
  }

  /** Before Linux 5.8 a listener isn't told that its work is over. */
  static final boolean CAN_NOTIFY =
      Platform.LINUX
          && System.getProperty("os.arch").equals("amd64")
          && !System.getProperty("os.version").matches("([0-4]|5\\.[0-7])\\D.*");

  private static final long SECCOMP = 317;
  private static final long SET_FILTER = 1;

  /** Or older kernels would slow the programs with a guard against speculation. */
  private static final long FULL_SPEED = 4;

  private static final long NEW_LISTENER = 8;
  private static final long X86_64 = 0xC000003EL;

  // Instructions of a filter, and where it finds a call's parts.
  private static final int LOAD = 0x20;
  private static final int IF_EQUAL = 0x15;
  private static final int IF_AT_LEAST = 0x35;
  private static final int IF_ANY_BIT = 0x45;
  private static final int RETURN = 0x06;
  private static final int ALLOW = 0x7fff0000;
  private static final int TRACE = 0x7ff00000;
  private static final int NOTIFY = 0x7fc00000;
  private static final int NUMBER_AT = 0;
  private static final int ARCHITECTURE_AT = 4;
  private static final int ARGUMENTS_AT = 16;

  private Seccomp() {}

  /**
   * For good, for this thread and all that it starts. With no tracer those calls would fail. Large
   * writes stop too, since tracing can cut them short.
   */
  static void stopAt(List<Match> matches, boolean wantsResult) throws IOException {
    List<Match> all = Stream.concat(matches.stream(), TracedWrite.CALLS.stream()).toList();
    if (install(filter(all, TRACE | (wantsResult ? 1 : 0)), 0) < 0) {
      throw new IOException("the system refused a seccomp filter");
    }
  }

  /**
   * The same, but the calls wait for an answer on the descriptor that is returned. It is negative
   * if the system refuses, as it does for an ordinary account that may still gain rights.
   */
  static int notifyOf(List<Match> matches) {
    return install(filter(matches, NOTIFY), NEW_LISTENER | FULL_SPEED);
  }

  private static int install(long[] filter, long flags) {
    try (Arena arena = Arena.ofConfined()) {
      long code = arena.allocateFrom(JAVA_LONG, filter).address();
      long program = arena.allocateFrom(JAVA_LONG, filter.length, code).address();
      return CLibrary.call(CLibrary.SYSCALL, SECCOMP, SET_FILTER, flags, program);
    }
  }

  private static long[] filter(List<Match> matches, int action) {
    LongStream.Builder code = LongStream.builder();
    code.add(instruction(LOAD, ARCHITECTURE_AT, 0, 0));
    code.add(instruction(IF_EQUAL, X86_64, 1, 0));
    code.add(instruction(RETURN, ALLOW, 0, 0));
    for (Match match : matches) {
      code.add(instruction(LOAD, NUMBER_AT, 0, 0));
      code.add(instruction(IF_EQUAL, match.number(), 0, 3));
      code.add(instruction(LOAD, ARGUMENTS_AT + Long.BYTES * match.argument(), 0, 0));
      code.add(instruction(match.test(), match.operand(), 0, 1));
      code.add(instruction(RETURN, action, 0, 0));
    }
    return code.add(instruction(RETURN, ALLOW, 0, 0)).build().toArray();
  }

  private static long instruction(int operation, long operand, long skipIfSo, long skipIfNot) {
    return operation | (skipIfSo << 16) | (skipIfNot << 24) | (operand << 32);
  }
}
