package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdmittedSettingsTest {
  @TempDir Path folder;

  @Test
  void aTaskRunsWithASettingThatAnEarlierReleaseAdmitted() throws IOException {
    ScriptJob job = new ScriptJob(folder).input("a\t1\n").mapper("cat").set("mapred.my.own", "2");

    assertThat(job.run(0)).containsExactly("a\t1\n");
  }
}
