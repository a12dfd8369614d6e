package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a script's task leaves behind it. */
class ScriptAftermathTest {
  @TempDir Path folder;

  @Test
  void aLeftoverWithNoEnvironmentIsNotWaitedFor() throws IOException {
    Path waitedFor = folder.resolve("ended");
    ScriptJob job =
        new ScriptJob(folder)
            .input("a\n")
            .ship(
                "map.sh",
                "cat\nenv -i /bin/sh -c '/bin/sleep 15; : >%s' &\nsleep 1\n".formatted(waitedFor))
            .mapper("sh map.sh");

    // The task may fail for it.
    var _ = catchThrowable(() -> job.run(0));

    assertThat(waitedFor).doesNotExist();
  }

  @Test
  void aScriptsOutputSaysThatItEndsWithAWholeLine() throws IOException {
    ScriptJob job = new ScriptJob(folder).input("a\t1\nb\t2\n").mapper("cat").reducer("cat");
    Program program = job.program.build();
    TaskOutput map = job.run(job.workloads.maps(program, 1).getFirst());

    TaskOutput part = job.run(job.workloads.reduce(program, 1, 0, map.getRunsList()));

    assertThat(part.getWholeLines()).as("lines known to be whole").isEqualTo(2);
  }
}
