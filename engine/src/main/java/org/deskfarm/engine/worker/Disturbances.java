package org.deskfarm.engine.worker;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.deskfarm.engine.process.Notices;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;

/**
 * What a PC does to a task's programs that their statuses needn't show. There is one verdict for
 * scripts, Java and Python. See journal/disturbed-tasks.md.
 */
final class Disturbances {
  private final Platform platform;
  private final Path scratch;
  private final BooleanSupplier frozen;
  private final long killsBefore;
  private final OptionalLong childrenBefore;
  private volatile boolean stopped;
  private volatile boolean littleRoom;

  /** Starts to watch. {@link #judge} must follow, once. */
  Disturbances(Platform platform, Path scratch) {
    this.platform = platform;
    this.scratch = scratch;
    frozen = platform.watchForFreeze();
    killsBefore = platform.outOfMemoryKills();
    childrenBefore = platform.endedChildren();
  }

  /** For what leaves no trace: a program that finds the disk full deletes what it wrote. */
  void look(List<ProcessHandle> programs) {
    if (programs.stream().anyMatch(platform::isStopped)) {
      stopped = true;
    }
    if (FullDisk.isNear(scratch)) {
      littleRoom = true;
    }
  }

  /** Leaves the result as it is, doubts it, makes it the PC's failure, or voids it. */
  void judge(TaskResult.Builder result, Notices notices) {
    boolean slept = frozen.getAsBoolean();
    if (!ranPrograms() || result.getFailure().getBlame() == Blame.CORRUPTION) {
      return;
    }
    look(List.of());
    if (slept) {
      result.clearResult();
    } else if (result.hasOutput()) {
      judgeOutput(result, notices);
    }
  }

  private void judgeOutput(TaskResult.Builder result, Notices notices) {
    if (platform.outOfMemoryKills() != killsBefore) {
      blamePc(result, "This PC killed a process for lack of memory, perhaps one of the task's.");
    } else if (notices.noRoom() && (littleRoom || !FullDisk.hasRoom(scratch))) {
      blamePc(result, "This PC's disk is full, so one of the task's programs could not write.");
    } else {
      // Python's folders lie beside the worker's working folder.
      result.addAllDoubts(notices.missing(scratch, Path.of("..")));
      if (littleRoom) {
        result.addDoubts("the disk was nearly full");
      }
      if (stopped) {
        result.addDoubts("a program was stopped");
      }
    }
  }

  private boolean ranPrograms() {
    return childrenBefore.isEmpty()
        || !platform.taskProcesses().isEmpty()
        || !platform.endedChildren().equals(childrenBefore);
  }

  private static void blamePc(TaskResult.Builder result, String message) {
    result.setFailure(TaskFailure.newBuilder().setBlame(Blame.HOST).setMessage(message));
  }
}
