package org.deskfarm.engine.input.scan;

import java.io.Closeable;
import java.io.IOException;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.InputRecord;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * Steps through a source's records, and is itself the current one.
 *
 * <p>Opening and reading throw {@link TaskException} if the input is malformed or a stored object
 * is damaged.
 */
public interface RecordInput extends InputRecord, Closeable {
  /** Moves to the next record, and returns false if there is none. */
  boolean next() throws IOException;

  /** About how many bytes of input the current record is. */
  int recordBytes();

  /** How much of the source has been read, from 0 to 1. */
  double progress();

  /** The failure of a task that found the current record malformed. */
  default TaskException blame(BadRecordException cause) {
    return blame(file(), lineNumber(), cause);
  }

  static TaskException blame(String file, long line, BadRecordException cause) {
    return new TaskException(
        Blame.INPUT, file + ", line " + line + ": " + cause.getMessage(), cause);
  }
}
