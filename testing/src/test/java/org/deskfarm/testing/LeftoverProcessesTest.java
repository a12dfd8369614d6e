package org.deskfarm.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.testkit.engine.EngineTestKit;

@Tag("slow")
@EnabledOnOs(OS.LINUX)
class LeftoverProcessesTest {
  private static final List<Path> folders = new ArrayList<>();

  @Disabled("It is run by the test below")
  static class Untidy {
    @Test
    void leavesAnOrphan(@TempDir Path folder) throws Exception {
      var parent = new ProcessBuilder("sh", "-c", "sleep 600 &").directory(folder.toFile());
      LeftoverProcesses.mark(parent).start().waitFor();
      // A process shows no environment in the midst of starting a program.
      while (LeftoverProcesses.startedIn(folder).stream()
          .noneMatch(process -> process.info().command().orElse("").endsWith("sleep"))) {
        Thread.sleep(20);
      }
      folders.add(folder);
    }
  }

  @Test
  void anOrphanIsKilledAndFailsItsTestButAnotherFoldersProcessIsSpared(@TempDir Path other)
      throws Exception {
    Process bystander =
        LeftoverProcesses.mark(new ProcessBuilder("sleep", "600").directory(other.toFile()))
            .start();
    EngineTestKit.engine("junit-jupiter")
        .enableImplicitConfigurationParameters(true)
        .configurationParameter("junit.jupiter.conditions.deactivate", "*DisabledCondition")
        .configurationParameter("junit.jupiter.execution.timeout.default", "2 m")
        .selectors(selectClass(Untidy.class))
        .execute()
        .testEvents()
        .assertStatistics(tests -> tests.failed(1));
    assertThat(LeftoverProcesses.startedIn(folders.get(0))).isEmpty();
    assertThat(folders.get(0)).doesNotExist();
    assertThat(bystander.isAlive()).isTrue();
    bystander.destroyForcibly().waitFor();
  }
}
