package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What macOS is given, run on Linux. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class OtherPlatformTest {
  private final Platform platform = new OtherPlatform();

  @Test
  void whatAScriptLeavesInItsPipeIsSeen() throws Exception {
    var builder = new ProcessBuilder("sh", "-c", "read -r line");
    try (InputPipe pipe = platform.pipeInto(builder)) {
      Process script = builder.start();
      pipe.into(script).write("read\nleft\n".getBytes(UTF_8));
      pipe.into(script).flush();

      assertThat(script.waitFor()).isZero();
      assertThat(pipe.unread()).isEqualTo("left\n".length());
    }
  }

  @Test
  void aScriptLeadsAProcessGroupOfItsOwn() throws IOException {
    Process script =
        start("python3", "-c", "import os, sys; print(os.getpgrp(), sys.argv[1])", "$a; b");

    assertThat(script.inputReader().readLine()).isEqualTo(script.pid() + " $a; b");
  }

  @Test
  void aMissingProgramGivesTheShellsStatus() throws Exception {
    assertThat(start("no-such-program; true").waitFor()).isEqualTo(127);
  }

  private Process start(String... command) throws IOException {
    return new ProcessBuilder(platform.inOwnSession(List.of(command))).start();
  }
}
