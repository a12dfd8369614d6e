package org.deskfarm.engine;

import java.io.IOException;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/**
 * Ends a task, and says whose fault it is. Unchecked, because it has to pass through the job's own
 * code on its way from a reader or a collector to whoever runs the task.
 */
public final class TaskException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final TaskFailure failure;

  public TaskException(TaskFailure failure, @Nullable Throwable cause) {
    super(failure.getMessage(), cause);
    this.failure = failure;
  }

  public TaskException(Blame blame, String message, @Nullable Throwable cause) {
    this(TaskFailure.newBuilder().setBlame(blame).setMessage(message).build(), cause);
  }

  public TaskException(Blame blame, String message) {
    this(blame, message, null);
  }

  /** An input object's bytes failed their check: another copy may be sound. */
  public static TaskException damaged(long object, String message, @Nullable Throwable cause) {
    return new TaskException(
        TaskFailure.newBuilder()
            .setBlame(Blame.NOBODY)
            .setMessage(message)
            .setDamagedObject(object)
            .build(),
        cause);
  }

  /** Trouble with the engine's own files: a damaged object, or else this PC's disk. */
  public static TaskException of(IOException e) {
    return e instanceof DamagedObjectException damage
        ? damaged(damage.object(), String.valueOf(e.getMessage()), e)
        : new TaskException(Blame.HOST, "This PC's disk failed the task: " + e, e);
  }

  public TaskFailure failure() {
    return failure;
  }
}
