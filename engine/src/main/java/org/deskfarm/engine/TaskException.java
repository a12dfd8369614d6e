package org.deskfarm.engine;

import java.io.IOException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.column.MalformedException;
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

  /** A message reaches the coordinator's log, and an exception may quote a whole record. */
  private static final int MAX_MESSAGE_LENGTH = 8000;

  private final TaskFailure failure;

  public TaskException(TaskFailure failure, @Nullable Throwable cause) {
    super(shortened(failure.getMessage(), MAX_MESSAGE_LENGTH), cause);
    this.failure = failure.toBuilder().setMessage(String.valueOf(getMessage())).build();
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

  /** A piece of a map's output has its checksums right, and yet contradicts itself. */
  public static TaskException writtenWrong(long object, int section, MalformedException cause) {
    String message =
        "Piece %d of map output %s was written wrong: %s."
            .formatted(section, ObjectIds.name(object), cause.getMessage());
    return new TaskException(
        TaskFailure.newBuilder()
            .setBlame(Blame.CORRUPTION)
            .setMessage(message)
            .setDamagedObject(object)
            .build(),
        cause);
  }

  public static TaskException outOfMemory(String subject, long capBytes) {
    return new TaskException(
        Blame.PROGRAM,
        "%s ran out of memory. Its cap is %d MB; --memory raises it."
            .formatted(subject, capBytes / 1_000_000));
  }

  /** Decoded input failed its check. */
  public static TaskException rowsChanged(String file) {
    return new TaskException(
        Blame.CORRUPTION, "Rows of " + file + " changed in this PC's memory, which may be faulty.");
  }

  /** Trouble with the engine's own files: a damaged object, or else this PC's disk. */
  public static TaskException of(IOException e) {
    return e instanceof DamagedObjectException damage
        ? damaged(damage.object(), String.valueOf(e.getMessage()), e)
        : new TaskException(Blame.HOST, "This PC's disk failed the task: " + e, e);
  }

  /** Leaves out the middle of a text that is longer than {@code length}. */
  public static String shortened(String text, int length) {
    if (text.length() <= length) {
      return text;
    }
    String gap = " [" + (text.length() - length) + " characters left out] ";
    return text.substring(0, length / 2) + gap + text.substring(text.length() - length / 2);
  }

  public TaskFailure failure() {
    return failure;
  }
}
