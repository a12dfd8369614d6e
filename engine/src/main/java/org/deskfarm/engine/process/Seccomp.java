package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A filter that stops chosen system calls of x86-64 for the {@link Tracer}. */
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

    static Match above(int number, int argument, int limit) {
      return new Match(number, argument, IF_AT_LEAST, limit + 1);
    }

    static Match anyBit(int number, int argument, int bits) {
      return new Match(number, argument, IF_ANY_BIT, bits);
    }
  }

  private static final long PR_SET_SECCOMP = 22;
  private static final long MODE_FILTER = 2;
  private static final long X86_64 = 0xC000003EL;

  // Instructions of a filter, and where it finds a call's parts.
  private static final int LOAD = 0x20;
  private static final int IF_EQUAL = 0x15;
  private static final int IF_AT_LEAST = 0x35;
  private static final int IF_ANY_BIT = 0x45;
  private static final int RETURN = 0x06;
  private static final int ALLOW = 0x7fff0000;
  private static final int TRACE = 0x7ff00000;
  private static final int NUMBER_AT = 0;
  private static final int ARCHITECTURE_AT = 4;
  private static final int ARGUMENTS_AT = 16;

  private Seccomp() {}

  /**
   * For good, for this thread and all that it starts. With no tracer those calls would fail. Large
   * writes stop too, since tracing can cut them short.
   */
  static void stopAt(List<Match> matches, boolean wantsResult) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long[] filter =
          filter(
              Stream.concat(matches.stream(), TracedWrite.CALLS.stream()).toList(),
              TRACE | (wantsResult ? 1 : 0));
      long code = arena.allocateFrom(JAVA_LONG, filter).address();
      long program = arena.allocateFrom(JAVA_LONG, filter.length, code).address();
      if (CLibrary.call(CLibrary.PRCTL, PR_SET_SECCOMP, MODE_FILTER, program) < 0) {
        throw new IOException("the system refused a seccomp filter");
      }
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
