package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.process.InputPipe;
import org.deskfarm.engine.process.ProcessFamily;
import org.deskfarm.format.wire.Program;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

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
    synchronized (family.output()) {
      Thread.ofPlatform().start(run);
      assertThat(family.head().waitFor(500, MILLISECONDS)).as("it has exited").isFalse();
    }

    run.get();
    assertThat(lines).containsExactly("late");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void whatAChildWritesIsKeptEvenIfTheScriptExitedBeforeAnyoneRead() throws Exception {
    String script = "(sleep 1; echo complaint >&2; echo late) &";
    var context = new TaskContext(MEMORY);
    List<String> lines = new CopyOnWriteArrayList<>();
    LineSplitter.Receiver keep =
        (line, start, end) -> lines.add(new String(line, start, end - start, UTF_8));
    try (var family = new ProcessFamily(new ProcessBuilder("sh", "-c", script))) {
      family.head().waitFor();
      // Time for the JDK to close its own pipes.
      Thread.sleep(200);
      var input = new ScriptInput(new InputPipe() {}, family.head(), Tolerance.NONE, context);
      var settings = new StreamingSettings(Program.getDefaultInstance());
      new ScriptRun("sh", family, settings, MEMORY, context)
          .run(input, _ -> {}, new LineSplitter(keep, 100), new LineSplitter(keep, 100));
    }

    assertThat(lines).containsExactlyInAnyOrder("complaint", "late");
  }
}
