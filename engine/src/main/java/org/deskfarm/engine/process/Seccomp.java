package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.deskfarm.engine.process.CLibrary.CLOSE;
import static org.deskfarm.engine.process.CLibrary.SYSCALL;
import static org.deskfarm.engine.process.CLibrary.call;
import static org.deskfarm.engine.process.CheckedCall.IOCTL;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Linux's seccomp notifications, by which a thread answers other threads' system calls in the
 * kernel's place. It has no more rights than they have, so this is no part of their confinement.
 */
final class Seccomp {
  /**
   * The calls of this number in which that argument has any of these bits. With no bits, all.
   *
   * @param argument counted from 0
   */
  record Match(int number, int argument, int bits) {}

  private static final long SET_FILTER = 1;
  private static final long NEW_LISTENER = 1 << 3;

  /** No signal makes a call fail or repeat once it has been received. */
  private static final long WAIT_KILLABLE = 1 << 5;

  // Instructions of a filter, and where it finds a call's parts.
  private static final int LOAD = 0x20;
  private static final int IF_EQUAL = 0x15;
  private static final int IF_AT_LEAST = 0x35;
  private static final int IF_ANY_BIT = 0x45;
  private static final int RETURN = 0x06;
  private static final int ALLOW = 0x7fff0000;
  private static final int NOTIFY = 0x7fc00000;
  private static final int NUMBER_AT = 0;
  private static final int ARCHITECTURE_AT = 4;
  private static final int ARGUMENTS_AT = 16;

  private static final long RECEIVE = 0xC0502100L;
  private static final long SEND = 0xC0182101L;
  private static final long ADD_DESCRIPTOR = 0x40182103L;
  private static final int NOTICE_BYTES = 80;
  private static final int THREAD_AT = 8;
  private static final int CALL_AT = 16;
  private static final int CARRY_ON = 1;
  private static final int AS_RESULT = 2;

  private static final int ENOENT = 2;
  private static final int EINTR = 4;

  private Seccomp() {}

  /**
   * From now on, a new thread gives the handler the matching calls of this thread, and of all that
   * this one starts. A call that the handler doesn't answer goes on to the kernel.
   */
  static void intercept(SystemCalls table, Iterable<Match> matches, Consumer<Call> handler)
      throws IOException {
    var listener = new CompletableFuture<Integer>();
    // It starts first, or it would wait for itself to answer its own calls.
    Thread.ofPlatform().daemon().name("seccomp").start(() -> serve(listener.join(), handler));
    try (Arena arena = Arena.ofConfined()) {
      long[] filter = filter(table, matches);
      long code = arena.allocateFrom(JAVA_LONG, filter).address();
      long program = arena.allocateFrom(JAVA_LONG, filter.length, code).address();
      listener.complete(
          call(SYSCALL, table.seccomp(), SET_FILTER, NEW_LISTENER | WAIT_KILLABLE, program));
    }
    if (listener.join() < 0) {
      throw new IOException("the system refused a seccomp filter");
    }
  }

  private static long[] filter(SystemCalls table, Iterable<Match> matches) {
    LongStream.Builder code = LongStream.builder();
    code.add(instruction(LOAD, ARCHITECTURE_AT, 0, 0));
    code.add(instruction(IF_EQUAL, table.architecture(), 1, 0));
    code.add(instruction(RETURN, ALLOW, 0, 0));
    for (Match match : matches) {
      code.add(instruction(LOAD, NUMBER_AT, 0, 0));
      code.add(instruction(IF_EQUAL, match.number(), 0, 3));
      code.add(instruction(LOAD, ARGUMENTS_AT + Long.BYTES * match.argument(), 0, 0));
      code.add(instruction(match.bits() == 0 ? IF_AT_LEAST : IF_ANY_BIT, match.bits(), 0, 1));
      code.add(instruction(RETURN, NOTIFY, 0, 0));
    }
    return code.add(instruction(RETURN, ALLOW, 0, 0)).build().toArray();
  }

  private static long instruction(int operation, long operand, long skipIfSo, long skipIfNot) {
    return operation | (skipIfSo << 16) | (skipIfNot << 24) | (operand << 32);
  }

  /** Once the listener is closed, the calls fail instead of waiting for ever. */
  private static void serve(int listener, Consumer<Call> handler) {
    try {
      for (int status = 0; status == 0 || status == -EINTR || status == -ENOENT; ) {
        try (Arena arena = Arena.ofConfined()) {
          MemorySegment notice = arena.allocate(NOTICE_BYTES, Long.BYTES);
          status = IOCTL.call(listener, RECEIVE, notice.address());
          if (status == 0) {
            Call call = new Call(listener, notice, arena);
            handler.accept(call);
            call.reply(0, CARRY_ON);
          }
        }
      }
    } finally {
      call(CLOSE, listener);
    }
  }

  /** A system call whose thread is waiting. Only the first answer counts. */
  static final class Call {
    private final int listener;
    private final MemorySegment notice;
    private final Arena arena;
    private boolean answered;

    private Call(int listener, MemorySegment notice, Arena arena) {
      this.listener = listener;
      this.notice = notice;
      this.arena = arena;
    }

    int number() {
      return notice.get(JAVA_INT, CALL_AT + NUMBER_AT);
    }

    long argument(int index) {
      return notice.get(JAVA_LONG, CALL_AT + ARGUMENTS_AT + (long) Long.BYTES * index);
    }

    /** What an argument points to, a character for each byte. Empty if too long or out of reach. */
    String text(int index, int mostBytes) {
      var bytes = ByteBuffer.allocate(mostBytes + 1);
      try (var memory =
          FileChannel.open(Path.of("/proc", notice.get(JAVA_INT, THREAD_AT) + "", "mem"))) {
        memory.read(bytes, argument(index));
      } catch (IOException | IllegalArgumentException outOfReach) {
        return "";
      }
      String read = new String(bytes.array(), 0, bytes.position(), ISO_8859_1);
      return read.substring(0, Math.max(0, read.indexOf(0)));
    }

    /** Takes zero, or an error's number negated. */
    void answer(int status) {
      reply(status, 0);
    }

    /** The call's result is a copy of this descriptor, which is closed here. */
    void answerWithFile(int descriptor, int flags) {
      MemorySegment request = withId(AS_RESULT, descriptor, 0, flags);
      int status = IOCTL.call(listener, ADD_DESCRIPTOR, request.address());
      call(CLOSE, descriptor);
      answered = status >= 0;
      answer(status);
    }

    private void reply(int status, int flags) {
      MemorySegment response = withId(0, 0, status, flags);
      while (!answered) {
        answered = IOCTL.call(listener, SEND, response.address()) != -EINTR;
      }
    }

    private MemorySegment withId(int... fields) {
      MemorySegment message = arena.allocate(Long.BYTES + fields.length * 4L, Long.BYTES);
      message.set(JAVA_LONG, 0, notice.get(JAVA_LONG, 0));
      MemorySegment.copy(fields, 0, message, JAVA_INT, Long.BYTES, fields.length);
      return message;
    }
  }
}
