package org.deskfarm.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.format.wire.TaskResult;

/** What a task wrote, for tests. */
public final class TaskOutputs {
  private TaskOutputs() {}

  /** Fails unless the task succeeded. */
  public static String text(LocalWorkloads workloads, TaskResult result) throws IOException {
    assertThat(result.hasOutput()).as(result.toString()).isTrue();
    var bytes = new ByteArrayOutputStream();
    workloads.copyOutput(result.getOutput(), bytes);
    return bytes.toString(UTF_8);
  }
}
