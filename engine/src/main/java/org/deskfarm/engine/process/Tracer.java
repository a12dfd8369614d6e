package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.deskfarm.engine.process.Tracee.ARGUMENTS;
import static org.deskfarm.engine.process.Tracee.NUMBER;
import static org.deskfarm.engine.process.Tracee.RESULT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Changes the arguments of the calls that {@link Seccomp} stops, in a way that the programs can't
 * notice. Unlike a wait for seccomp's own notifications, no signal can fail a stop for a tracer.
 */
final class Tracer {
  private static final long OWN_TRACEES = 0x40000000 | 0x20000000;
  private static final int STOPPED = 0x7F;
  private static final int SIGTRAP = 5;
  private static final int SIGCHLD = 17;
  private static final int AT_CALL = SIGTRAP | 0x80;
  private static final int EVENT_SECCOMP = 7;
  private static final int EVENT_STOP = 128;

  private static final int WRITE = 1;
  private static final int CLOSE = 3;
  private static final int EINTR = 4;

  /** As a result, has the kernel make the call again unless a handler runs first. */
  private static final int ERESTARTNOHAND = 514;

  private final BiConsumer<Tracee, long[]> editor;
  private final BiConsumer<Tracee, long[]> observer;

  /** The registers as they were, of threads that have yet to enter a changed call. */
  private final Map<Tracee, long[]> beforeCall = new HashMap<>();

  /** The same of those that are in one. */
  private final Map<Tracee, long[]> inCall = new HashMap<>();

  /**
   * The editor may change the registers that it is given, for that call alone. The observer gets
   * them with the result, if the filter asked for that.
   */
  Tracer(BiConsumer<Tracee, long[]> editor, BiConsumer<Tracee, long[]> observer) {
    this.observer = observer;
    this.editor = editor;
  }

  /** Returns once all that this thread has seized, and all that those started, have ended. */
  void serve() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment word = arena.allocate(JAVA_INT);
      for (int id; (id = CLibrary.call(CLibrary.WAITPID, -1, word.address(), OWN_TRACEES)) > 0; ) {
        var tracee = new Tracee(id);
        int status = word.get(JAVA_INT, 0);
        if ((status & 0xFF) != STOPPED) {
          beforeCall.remove(tracee);
          inCall.remove(tracee);
        } else if (status >> 8 == AT_CALL) {
          atCall(tracee);
        } else {
          atEvent(tracee, status >> 16, (status >> 8) & 0xFF);
        }
      }
    }
  }

  private void atEvent(Tracee tracee, int event, int signal) {
    long[] overtaken = beforeCall.remove(tracee);
    if (overtaken != null) {
      tracee.setRegisters(overtaken);
    }
    if (event == EVENT_SECCOMP) {
      edit(tracee);
    } else if (event == EVENT_STOP && signal != SIGTRAP) {
      tracee.leaveStopped();
    } else if (event != 0) {
      tracee.resume(0);
    } else if (signal == SIGCHLD) {
      childEnded(tracee);
    } else {
      tracee.resume(signal);
    }
  }

  private void edit(Tracee tracee) {
    long[] original = tracee.registers();
    long[] edited = original.clone();
    editor.accept(tracee, edited);
    if (Arrays.equals(original, edited) && !tracee.filterWantsResult()) {
      tracee.resume(0);
    } else {
      inCall.put(tracee, original);
      tracee.setRegisters(edited);
      tracee.resumeToCall();
    }
  }

  /**
   * Linux wakes a traced program for a SIGCHLD that it doesn't catch, and so cuts short a call that
   * would have gone on. {@code python3 -u} would lose the rest of what it was writing.
   */
  private void childEnded(Tracee tracee) {
    long[] registers = tracee.registers();
    long number = registers[NUMBER];
    long result = registers[RESULT];
    boolean partly = number == WRITE && result > 0 && result < registers[ARGUMENTS.get(2)];
    boolean failed = number >= 0 && number != CLOSE && result == -EINTR;
    if (!(partly || failed) || tracee.catches(SIGCHLD)) {
      tracee.resume(SIGCHLD);
      return;
    }
    beforeCall.put(tracee, registers.clone());
    if (partly) {
      registers[ARGUMENTS.get(1)] += result;
      registers[ARGUMENTS.get(2)] -= result;
    }
    registers[RESULT] = -ERESTARTNOHAND;
    tracee.setRegisters(registers);
    tracee.resumeToCall();
  }

  private void atCall(Tracee tracee) {
    long[] entering = beforeCall.remove(tracee);
    if (entering != null) {
      inCall.put(tracee, entering);
      tracee.resumeToCall();
      return;
    }
    long[] original = inCall.remove(tracee);
    if (original != null) {
      long written = original[RESULT];
      long result = tracee.registers()[RESULT];
      original[RESULT] = written > 0 ? written + Math.max(0, result) : result;
      tracee.setRegisters(original);
      observer.accept(tracee, original);
    }
    tracee.resume(0);
  }
}
