package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DemoIT {
  @TempDir Path folder;

  @Test
  void getsTheRightAnswerUnderChurnAndLeavesNothing() throws Exception {
    Deskfarm.Result demo = new Deskfarm(folder, Map.of(), "demo").await().expect(0);

    assertThat(demo.out()).contains("frozen", "killed", "exactly right");
    assertNothingIsLeft(demo.err());
  }

  @Test
  void leavesNothingWhenItIsStoppedHalfWay() throws Exception {
    var demo = new Deskfarm(folder, Map.of(), "demo");
    Farm.eventually("a peer is frozen", () -> demo.err().contains("frozen"));

    demo.process.destroy();

    assertNothingIsLeft(demo.await().err());
  }

  /** Peers and their workers name the demo's folder in their command lines. */
  private static void assertNothingIsLeft(String said) {
    String used =
        said.lines()
            .filter(line -> line.contains(" peers in "))
            .findFirst()
            .orElseThrow()
            .replaceFirst(".* peers in ", "");
    assertThat(Path.of(used)).doesNotExist();
    assertThat(
            ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
        .noneMatch(command -> command.contains(used));
  }
}
