package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a script's task leaves behind it. */
class ScriptAftermathTest {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "cleared_environment_hangs_task",
      rank = Rank.HANG_OR_CRASH,
      summary =
          "A process that a script leaves behind with `env -i` holds its task up until the"
              + " time-out.",
      failsWith = "not to exist")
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
  @KnownBug(
      slug = "script_ranges_part_read_by_one_map",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A part that a script wrote with `--independent-keys` is read by one map, however large"
              + " it is.",
      failsWith = "lines known to be whole")
  void aScriptsOutputSaysThatItEndsWithAWholeLine() throws IOException {
    ScriptJob job = new ScriptJob(folder).input("a\t1\nb\t2\n").mapper("cat").reducer("cat");
    Program program = job.program.build();
    TaskOutput map = job.run(job.workloads.maps(program, 1).getFirst());

    TaskOutput part = job.run(job.workloads.reduce(program, 1, 0, map.getRunsList()));

    assertThat(part.getWholeLines()).as("lines known to be whole").isEqualTo(2);
  }
}
