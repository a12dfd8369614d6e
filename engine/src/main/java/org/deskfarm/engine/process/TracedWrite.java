package org.deskfarm.engine.process;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.process.Seccomp.Match;

/**
 * A write that is carried on to its end. Linux wakes a traced program for signals that it ignores,
 * and the thread that is woken needn't be the one that takes the signal. So a short write is found
 * as it ends, whatever cut it. {@code python3 -u} would lose the rest.
 */
final class TracedWrite {
  private static final int WRITE = 1;
  private static final int WRITEV = 20;
  private static final int SENDTO = 44;
  private static final int SENDMSG = 46;

  /** A pipe takes so much whole or not at all. */
  private static final int ATOMIC_BYTES = 4096;

  static final List<Match> CALLS =
      List.of(
          Match.above(WRITE, 2, ATOMIC_BYTES),
          Match.above(SENDTO, 2, ATOMIC_BYTES),
          Match.all(WRITEV),
          Match.all(SENDMSG));

  private static final int MOST_PIECES = 1024;
  private static final int ERESTARTSYS = 512;
  private static final int CALL_INSTRUCTION_BYTES = 2;

  private record Piece(long address, long bytes) {}

  private final Tracee tracee;
  private final long[] original;
  private final List<Piece> pieces = new ArrayList<>();
  private long written;
  private boolean rewound;

  /** Takes the registers of one of the {@link #CALLS} that is about to be made. */
  TracedWrite(Tracee tracee, long[] original) {
    this.tracee = tracee;
    this.original = original;
    switch ((int) original[Tracee.NUMBER]) {
      case WRITEV -> addPieces(argument(1), argument(2));
      case SENDMSG -> addPieces(tracee.word(argument(1), 2), tracee.word(argument(1), 3));
      default -> pieces.add(new Piece(argument(1), argument(2)));
    }
  }

  static boolean isOne(long[] registers) {
    return CALLS.stream().anyMatch(call -> call.number() == registers[Tracee.NUMBER]);
  }

  /** Whether the thread is about to make the call for the rest. */
  boolean isRewound() {
    return rewound;
  }

  /** Another thread's exec can put a new program under this thread's id. */
  boolean isAt(long[] registers) {
    return registers[Tracee.STACK] == original[Tracee.STACK]
        && registers[Tracee.INSTRUCTION] == original[Tracee.INSTRUCTION];
  }

  /** As the thread enters or leaves a call. Returns whether the write goes on. */
  boolean advance() {
    if (rewound) {
      rewound = false;
      return true;
    }
    long result = tracee.registers()[Tracee.RESULT];
    written += Math.max(0, result);
    if (written == 0) {
      return false;
    }
    rewound = (result > 0 || result == -ERESTARTSYS) && rewindToRest();
    if (!rewound) {
      finish();
    }
    return rewound;
  }

  /** Has the program's own call return what has been written in all. */
  void finish() {
    original[Tracee.RESULT] = written;
    tracee.setRegisters(original);
  }

  /** One piece at a time, so that the program's own list of them needn't be changed. */
  private boolean rewindToRest() {
    long skipped = written;
    for (Piece piece : pieces) {
      if (skipped < piece.bytes) {
        long number = original[Tracee.NUMBER];
        long flags = argument(number == SENDMSG ? 2 : 3);
        long[] arguments = {
          argument(0), piece.address + skipped, piece.bytes - skipped, flags, 0, 0
        };
        long[] registers = original.clone();
        for (int index = 0; index < arguments.length; index++) {
          registers[Tracee.ARGUMENTS.get(index)] = arguments[index];
        }
        // A call's number is taken from where its result will be.
        registers[Tracee.RESULT] = number == WRITE || number == WRITEV ? WRITE : SENDTO;
        registers[Tracee.INSTRUCTION] -= CALL_INSTRUCTION_BYTES;
        tracee.setRegisters(registers);
        return true;
      }
      skipped -= piece.bytes;
    }
    return false;
  }

  private void addPieces(long list, long count) {
    for (int index = 0; index < Math.min(count, MOST_PIECES); index++) {
      pieces.add(new Piece(tracee.word(list, 2 * index), tracee.word(list, 2 * index + 1)));
    }
  }

  private long argument(int index) {
    return original[Tracee.ARGUMENTS.get(index)];
  }
}
