package org.deskfarm.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class FullDiskTest {
  private static final Path NO_ROOM = Path.of("/proc");

  @Test
  void aFullDiskIsBlamedOnThePcWhoeverMeetsIt() {
    for (TaskFailure failure :
        new TaskFailure[] {
          blamed("It exited with 1.", "echo: write error: No space left on device"),
          blamed("java.io.IOException: Disk quota exceeded", "")
        }) {
      assertThat(failure.getBlame()).isEqualTo(Blame.HOST);
      assertThat(failure.getMessage()).contains("disk is full");
    }
  }

  @Test
  void anotherFailureOnAFullDiskIsStillTheJobs() {
    assertThat(blamed("It exited with 1.", "division by zero").getBlame()).isEqualTo(Blame.PROGRAM);
  }

  private static TaskFailure blamed(String message, String log) {
    TaskResult.Builder result = TaskResult.newBuilder().setLog(log);
    result.getFailureBuilder().setBlame(Blame.PROGRAM).setMessage(message);
    FullDisk.blame(result, NO_ROOM);
    return result.getFailure();
  }
}
