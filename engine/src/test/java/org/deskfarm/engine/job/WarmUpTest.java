package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.deskfarm.engine.TaskContext;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private final TaskContext context = new TaskContext(64 << 20);

  @Test
  void runsToItsEnd() throws IOException {
    WarmUp.run(context);
    assertThat(context.progress()).isEqualTo(1);
  }

  @Test
  void endsQuietlyWhenCancelled() throws IOException {
    context.cancel();
    WarmUp.run(context);
    assertThat(context.progress()).isZero();
  }
}
