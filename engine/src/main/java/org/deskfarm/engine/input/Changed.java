package org.deskfarm.engine.input;

import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** The failures of a task whose decoded input changed in memory while it was being read. */
final class Changed {
  private Changed() {}

  /** A job can reach these bytes, so this says nothing sure about the PC. */
  static TaskException text() {
    return new TaskException(
        Blame.PROGRAM,
        "The input's text changed while it was read. Either the job wrote into what peekText gave"
            + " it, or this PC's memory is faulty.");
  }
}
