package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.engine.TaskContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @TempDir Path folder;

  private final TaskContext context = new TaskContext(64 << 20);

  @Test
  void runsToItsEnd() throws IOException {
    WarmUp.run(folder, context);
    assertThat(context.progress()).isEqualTo(1);
  }

  @Test
  void endsQuietlyWhenCancelled() throws IOException {
    context.cancel();
    WarmUp.run(folder, context);
    assertThat(context.progress()).isZero();
  }
}
