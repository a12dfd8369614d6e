package org.deskfarm.core.jobs.time;

import java.util.BitSet;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.TaskName;

/** Which of a job's tasks have had an attempt that came to nothing, and why. */
public final class Repeats {
  /** Splits have the even bits, and ranges the odd ones. */
  private final BitSet faulted = new BitSet();

  private final BitSet delayed = new BitSet();

  public void note(TaskName task, Repeat why) {
    BitSet marks = why == Repeat.AFTER_FAULT ? faulted : delayed;
    if (task.hasRange()) {
      marks.set(2 * task.getRange() + 1);
    } else if (!task.getSample()) {
      task.getSplitsList().forEach(split -> marks.set(2 * split));
    }
  }

  /** A map goes by its first split. */
  public Repeat of(TaskName task, boolean replacesWinner, boolean hasRival) {
    int bit = task.hasRange() ? 2 * task.getRange() + 1 : 2 * task.getSplits(0);
    if (hasRival) {
      return Repeat.AFTER_DELAY;
    } else if (replacesWinner || faulted.get(bit)) {
      return Repeat.AFTER_FAULT;
    }
    return delayed.get(bit) ? Repeat.AFTER_DELAY : Repeat.FIRST_TRY;
  }
}
