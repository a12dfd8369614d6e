package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.process.InputPipe;
import org.deskfarm.engine.process.ProcessFamily;
import org.deskfarm.format.wire.Program;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ScriptRunTest {
  private static final int MEMORY = 256 << 20;

  @Test
  void aScriptIsNotFedUntilItsOutputIsBeingRead() throws Exception {
    var family = new ProcessFamily(new ProcessBuilder("cat"));
    var settings = new StreamingSettings(Program.getDefaultInstance());
    var script = new ScriptRun("cat", family, settings, MEMORY, new TaskContext(MEMORY));
    List<String> lines = new ArrayList<>();
    var output =
        new LineSplitter(
            (line, start, end) -> lines.add(new String(line, start, end - start, UTF_8)), 100);
    var errors = new LineSplitter((_, _, _) -> {}, 100);
    var input =
        new ScriptInput(new InputPipe() {}, family.head(), Tolerance.NONE, new TaskContext(MEMORY));
    var run =
        new FutureTask<>(
            () -> script.run(input, feed -> feed.write("late".getBytes(UTF_8)), output, errors));

    // Holds the reader up, as a busy PC may.
    synchronized (family.head().getInputStream()) {
      Thread.ofPlatform().start(run);
      assertThat(family.head().waitFor(500, MILLISECONDS)).as("it has exited").isFalse();
    }

    run.get();
    assertThat(lines).containsExactly("late");
  }
}
