package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdmittedSettingsTest {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "upgrade_fails_job_with_rejected_setting",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A running job fails after an upgrade if the new release would refuse one of its settings"
              + " at a submit.",
      failsWith = "misspelt or not supported")
  void aTaskRunsWithASettingThatAnEarlierReleaseAdmitted() throws IOException {
    ScriptJob job = new ScriptJob(folder).input("a\t1\n").mapper("cat").set("mapred.my.own", "2");

    assertThat(job.run(0)).containsExactly("a\t1\n");
  }
}
