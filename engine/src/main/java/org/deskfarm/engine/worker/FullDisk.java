package org.deskfarm.engine.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.engine.process.Notices;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;

/**
 * A full disk reaches us through scripts, libraries and the job's code, each in a form of its own.
 * They have in common only the system's words for it. A job may merely quote those, so the disk
 * must bear them out.
 */
final class FullDisk {
  /** Well above nothing, because a program that fails may delete what it wrote. */
  private static final long LITTLE_ROOM_BYTES = 1_000_000_000;

  private static final int PROBE_BYTES = 1 << 20;

  private FullDisk() {}

  /** Makes a failure the PC's if the disk that holds the task's scratch folder explains it. */
  static void blame(TaskResult.Builder result, Path scratch) {
    Blame blame = result.getFailure().getBlame();
    String message = result.getFailure().getMessage();
    if (result.hasFailure()
        && (blame == Blame.PROGRAM || blame == Blame.INPUT)
        && Notices.tellsOfNoRoom(message + result.getLog())
        && !hasRoom(scratch)) {
      result
          .getFailureBuilder()
          .setBlame(Blame.HOST)
          .setMessage("This PC's disk is full. " + message);
    }
  }

  static boolean isNear(Path scratch) {
    return scratch.toFile().getUsableSpace() < LITTLE_ROOM_BYTES;
  }

  static boolean hasRoom(Path scratch) {
    if (isNear(scratch)) {
      return false;
    }
    try {
      // A quota, or a lack of inodes, shows only in a write.
      Files.delete(Files.write(Files.createTempFile(scratch, "room", ""), new byte[PROBE_BYTES]));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
