package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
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

  private static final int CLOSE = 3;
  private static final int EINTR = 4;

  /** As a result, has the kernel make the call again unless a handler runs first. */
  private static final int ERESTARTNOHAND = 514;

  private final BiConsumer<Tracee, long[]> editor;
  private final BiConsumer<Tracee, long[]> observer;

  private final Map<Tracee, TracedWrite> writes = new HashMap<>();

  /** The registers as they were, of threads that are in a changed call. */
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
          writes.remove(tracee);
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
    if (event == EVENT_SECCOMP) {
      beforeCall(tracee);
    } else if (event == EVENT_STOP && signal != SIGTRAP) {
      tracee.leaveStopped();
    } else {
      deliver(tracee, event == 0 ? signal : 0);
    }
  }

  /** Only a signal with a handler ends a write early, or fails a call. */
  private void deliver(Tracee tracee, int signal) {
    TracedWrite write = writes.remove(tracee);
    if (write != null && write.isRewound()) {
      if (signal == 0 || !tracee.catches(signal)) {
        writes.put(tracee, write);
        tracee.resumeToCall(signal);
        return;
      }
      write.finish();
    } else if (signal == SIGCHLD) {
      long[] registers = tracee.registers();
      if (registers[NUMBER] >= 0
          && registers[NUMBER] != CLOSE
          && registers[RESULT] == -EINTR
          && !tracee.catches(signal)) {
        registers[RESULT] = -ERESTARTNOHAND;
        tracee.setRegisters(registers);
      }
    }
    tracee.resume(signal);
  }

  private void beforeCall(Tracee tracee) {
    long[] original = tracee.registers();
    TracedWrite begun = writes.remove(tracee);
    if (TracedWrite.isOne(original)) {
      writes.put(
          tracee,
          begun != null && begun.isAt(original) ? begun : new TracedWrite(tracee, original));
      tracee.resumeToCall(0);
      return;
    }
    long[] edited = original.clone();
    editor.accept(tracee, edited);
    if (Arrays.equals(original, edited) && !tracee.filterWantsResult()) {
      tracee.resume(0);
    } else {
      inCall.put(tracee, original);
      tracee.setRegisters(edited);
      tracee.resumeToCall(0);
    }
  }

  private void atCall(Tracee tracee) {
    TracedWrite write = writes.get(tracee);
    if (write != null && write.advance()) {
      tracee.resumeToCall(0);
      return;
    }
    writes.remove(tracee);
    long[] original = inCall.remove(tracee);
    if (original != null) {
      original[RESULT] = tracee.registers()[RESULT];
      tracee.setRegisters(original);
      observer.accept(tracee, original);
    }
    tracee.resume(0);
  }
}
