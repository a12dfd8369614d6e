package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A thread of x86-64 Linux under ptrace. Only the thread that seized it may call this. */
record Tracee(int thread) {
  static final int OPEN = 2;
  static final int OPEN_AT = 257;

  // Places among the registers.
  static final int RESULT = 10;
  static final int NUMBER = 15;
  static final int INSTRUCTION = 16;
  static final int STACK = 19;
  static final List<Integer> ARGUMENTS = List.of(14, 13, 12, 7, 9, 8);
  private static final int REGISTERS = 27;

  private static final long PTRACE = 101;
  private static final long PEEK = 2;
  private static final long POKE = 5;
  private static final long CONTINUE = 7;
  private static final long GET_REGISTERS = 12;
  private static final long SET_REGISTERS = 13;
  private static final long CONTINUE_TO_CALL = 24;
  private static final long GET_EVENT_MESSAGE = 0x4201;
  private static final long SEIZE = 0x4206;
  private static final long LISTEN = 0x4208;

  /** Mark the stops at calls; follow fork, vfork and clone; obey seccomp; end with the tracer. */
  private static final long OPTIONS = 1 | 2 | 4 | 8 | 0x80 | 0x100000;

  boolean seize() {
    return request(SEIZE, 0, OPTIONS);
  }

  /** Delivers the signal, unless that is 0. */
  void resume(int signal) {
    request(CONTINUE, 0, signal);
  }

  /** The same, but it stops again as it next enters or leaves a call. */
  void resumeToCall(int signal) {
    request(CONTINUE_TO_CALL, 0, signal);
  }

  /** It stays stopped until it gets SIGCONT. */
  void leaveStopped() {
    request(LISTEN, 0, 0);
  }

  /** At a stop by {@link Seccomp}. */
  boolean filterWantsResult() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment message = arena.allocate(JAVA_LONG);
      request(GET_EVENT_MESSAGE, 0, message.address());
      return message.get(JAVA_LONG, 0) != 0;
    }
  }

  /** All zero if it has been killed. */
  long[] registers() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment registers = arena.allocate(JAVA_LONG, REGISTERS);
      request(GET_REGISTERS, 0, registers.address());
      return registers.toArray(JAVA_LONG);
    }
  }

  void setRegisters(long[] registers) {
    try (Arena arena = Arena.ofConfined()) {
      request(SET_REGISTERS, 0, arena.allocateFrom(JAVA_LONG, registers).address());
    }
  }

  /** One of an array; 0 if it can't be read. */
  long word(long array, int index) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment word = arena.allocate(JAVA_LONG);
      request(PEEK, array + (long) Long.BYTES * index, word.address());
      return word.get(JAVA_LONG, 0);
    }
  }

  /** The start of a C string, or as much as can be read, with a character for each byte. */
  String text(long address, int mostBytes) {
    var text = new StringBuilder();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment word = arena.allocate(JAVA_LONG);
      for (long at = address; text.length() < mostBytes; at++) {
        // An aligned word never reaches into the next page.
        long within = at & (Long.BYTES - 1);
        if ((at == address || within == 0) && !request(PEEK, at - within, word.address())) {
          break;
        }
        char next = (char) ((word.get(JAVA_LONG, 0) >>> (Byte.SIZE * within)) & 0xFF);
        if (next == 0) {
          break;
        }
        text.append(next);
      }
    }
    return text.toString();
  }

  /** Writes such a text to end below an address, and returns where it starts. */
  long writeBelow(long address, String text) {
    byte[] padded =
        Arrays.copyOf(text.getBytes(ISO_8859_1), (text.length() + Long.BYTES) & -Long.BYTES);
    ByteBuffer words = ByteBuffer.wrap(padded).order(ByteOrder.LITTLE_ENDIAN);
    long start = address - padded.length;
    for (int at = 0; at < padded.length; at += Long.BYTES) {
      request(POKE, start + at, words.getLong(at));
    }
    return start;
  }

  boolean catches(int signal) {
    String caught = KernelFiles.wordAfter(Path.of("/proc/" + thread + "/status"), "SigCgt:");
    return ((Long.parseUnsignedLong(caught, 16) >>> (signal - 1)) & 1) != 0;
  }

  private boolean request(long request, long address, long data) {
    return CLibrary.call(CLibrary.SYSCALL, PTRACE, request, thread, address, data) == 0;
  }
}
