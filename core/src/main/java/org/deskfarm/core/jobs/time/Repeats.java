package org.deskfarm.core.jobs.time;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.deskfarm.format.wire.LatePc;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.TaskName;

/** Which of a job's tasks have had an attempt that came to nothing, why, and who did them again. */
public final class Repeats {
  private record Loss(String peer, boolean departed, long startedAt) {}

  private record Redoer(Phase phase, String peer) {}

  private record Repetition(int bit, long startedAt) {}

  /** Splits have the even bits, and ranges the odd ones. */
  private final BitSet faulted = new BitSet();

  private final BitSet delayed = new BitSet();

  /** By a task's bit, its earliest. */
  private final Map<Integer, Loss> losses = new HashMap<>();

  private final Map<Redoer, Repetition> latest = new HashMap<>();

  /** An attempt on this peer has come to nothing. */
  public void note(TaskName task, Repeat why, String peer, boolean departed, long startedAt) {
    if (!task.getSample()) {
      losses.merge(
          bit(task),
          new Loss(peer, departed, startedAt),
          (one, other) -> other.startedAt < one.startedAt ? other : one);
    }
    BitSet marks = why == Repeat.AFTER_FAULT ? faulted : delayed;
    if (task.hasRange()) {
      marks.set(2 * task.getRange() + 1);
    } else if (!task.getSample()) {
      task.getSplitsList().forEach(split -> marks.set(2 * split));
    }
  }

  /** Why the peer is given this task now. */
  public Repeat begin(
      TaskName task, boolean replacesWinner, boolean hasRival, String peer, long now) {
    Repeat why = why(bit(task), replacesWinner, hasRival);
    if (why != Repeat.FIRST_TRY && !task.getSample()) {
      var redoer = new Redoer(task.hasRange() ? Phase.REDUCE_PHASE : Phase.MAP_PHASE, peer);
      if (replacesWinner) {
        // What was lost before its winner says nothing of this.
        losses.remove(bit(task));
      }
      latest.put(redoer, new Repetition(bit(task), now));
    }
    return why;
  }

  /** Says whose work it did last, if that was a repeat. */
  void explain(Phase phase, LatePc.Builder pc) {
    Repetition repetition = latest.get(new Redoer(phase, pc.getPeer()));
    if (repetition == null || pc.getLastRepeat() == Repeat.FIRST_TRY) {
      return;
    }
    Loss loss = losses.get(repetition.bit);
    if (loss != null && loss.startedAt < repetition.startedAt) {
      pc.getRedidBuilder()
          .setPeer(loss.peer)
          .setDeparted(loss.departed)
          .setMillis(repetition.startedAt - loss.startedAt);
    }
  }

  /** A map goes by its first split. */
  private static int bit(TaskName task) {
    return task.hasRange() ? 2 * task.getRange() + 1 : 2 * task.getSplits(0);
  }

  private Repeat why(int bit, boolean replacesWinner, boolean hasRival) {
    if (hasRival) {
      return Repeat.AFTER_DELAY;
    } else if (replacesWinner || faulted.get(bit)) {
      return Repeat.AFTER_FAULT;
    }
    return delayed.get(bit) ? Repeat.AFTER_DELAY : Repeat.FIRST_TRY;
  }
}
