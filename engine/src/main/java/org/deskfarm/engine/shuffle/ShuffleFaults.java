package org.deskfarm.engine.shuffle;

import java.io.IOException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/**
 * Says whose fault a failure of the shuffle is, and remembers it. The job's code lies between a
 * failure and the task's end, and might swallow it.
 */
final class ShuffleFaults {
  interface Step {
    void run() throws IOException;
  }

  private volatile @Nullable RuntimeException failure;

  /** Runs a step, unless an earlier one has failed; either failure is thrown. */
  void guard(Step step) {
    try {
      if (failure == null) {
        step.run();
      }
    } catch (IOException e) {
      failure = of(e);
    } catch (MalformedException e) {
      failure = corruption("Sorted records can't be decoded, as " + e.getMessage());
    } catch (RuntimeException e) {
      failure = e;
    }
    RuntimeException first = failure;
    if (first != null) {
      throw first;
    }
  }

  static TaskException of(IOException e) {
    if (!(e instanceof DamagedObjectException damage)) {
      return new TaskException(Blame.HOST, "The task's sorted records failed on disk: " + e, e);
    }
    String what = damage.object() == Spills.ID ? "A spill file" : "A map's output";
    return TaskException.damaged(damage.object(), what + " can't be read: " + e.getMessage(), e);
  }

  /** A check failed on data that this process held. */
  static TaskException corruption(String what) {
    return new TaskException(Blame.CORRUPTION, what + ". This PC's memory may be faulty.");
  }
}
