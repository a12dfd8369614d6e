package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class OutOfMemoryKillsTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({
    "0::/system.slice/deskfarm.service, system.slice/deskfarm.service/memory.events.local",
    "0::/system.slice/no/controller, system.slice/memory.events.local",
    "4:memory:/farm, memory/farm/memory.oom_control",
    "4:memory:/docker/not-shown, memory/memory.oom_control"
  })
  void killsInOtherControlGroupsDoNotCount(String group, String counter) throws IOException {
    write("proc/self/cgroup", "8:pids:/\n" + group + "\n");
    write("proc/vmstat", "oom_kill 70\n");
    assertThat(new OutOfMemoryKills(root).count()).as("with no group").isEqualTo(70);

    write("sys/fs/cgroup/" + counter, "oom_kill_disable 1\noom 5\noom_kill 2\n");
    assertThat(new OutOfMemoryKills(root).count()).isEqualTo(2);
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), text);
  }
}
