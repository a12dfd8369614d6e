package org.deskfarm.engine.stage;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.sql.block.RowBlock;

/** Where a task's rows go. Its objects are numbered from the workload's attempt. */
interface BlockSink {
  /** Takes at least one row, from the map fragment at this place or from the reduce. */
  void add(int map, RowBlock block) throws IOException;

  /** Writes what is left, and describes the objects. */
  TaskOutput.Builder finish() throws IOException;

  static Path fileOf(Workload workload, long object) {
    return Path.of(workload.getScratch()).resolve(ObjectIds.name(object));
  }

  /** A task that runs a second time in its attempt takes the next quarter of the ids. */
  static long nextId(Workload workload, int written) {
    if (written == ObjectIds.PER_ATTEMPT / 16) {
      throw new TaskException(
          TaskFailure.newBuilder()
              .setBlame(Blame.INPUT)
              .setMessage(
                  "One task of the query gives too many rows. Is a join's condition missing?")
              .setGoStepwise(!workload.getTask().getProgram().getStage().getSql().getStepwise())
              .build(),
          null);
    }
    return workload.getTask().getAttempt() + written;
  }
}
