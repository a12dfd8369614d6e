package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.process.InputPipe;
import org.deskfarm.engine.process.ProcessFamily;
import org.deskfarm.format.wire.Program;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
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

  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @CsvSource({
    "sh -c \"echo half; sleep 3; kill -9 \\$\\$\" &, status 137",
    "echo half | perl -pe \"END { sleep 3; exit 1 }\" &, status 1",
    "echo half | { cat; sleep 3; exit 2; } | cat | sort &, status 2"
  })
  void aWriterThatFailsAfterItsScriptHasEndedFailsTheAttempt(String script, String status) {
    assertThatThrownBy(() -> linesOf(script))
        .hasMessageContaining("left a process writing its output, which exited with " + status);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aScriptMayStopWhatItStartedAndLeaveWhatWritesElsewhere() throws Exception {
    String script =
        """
        sh -c 'trap "sleep 0.5; exit 143" TERM; while :; do sleep 0.1; done' & server=$!
        sh -c 'sleep 0.7; exit 1' >/dev/null &
        (sleep 0.7; exit 1) &
        sleep 600 >/dev/null &
        sleep 0.3; echo whole; kill $server
        """;

    assertThat(linesOf(script)).containsExactly("whole");
  }

  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @ValueSource(
      strings = {
        "(sleep 1; exit 1) & seq 30000",
        "(sleep 1; exit 1) & (sleep 0.5; seq 30000) &",
        "seq 30000 | { sleep 2; cat; } & (sleep 1; exit 1) &"
      })
  void aHeartbeatIsNotBlamedForWhatOthersWrote(String script) throws Exception {
    assertThat(linesOf(script)).hasSize(30_000);
  }

  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @ValueSource(strings = {"sleep 1 | grep ERROR | cat &", "sleep 1 | grep ERROR &"})
  void aGrepThatFindsNothingHasNotFailed(String monitor) throws Exception {
    assertThat(linesOf(monitor + " echo whole")).containsExactly("whole");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aGrepThatHoldsLinesBackFailsTheAttempt(@TempDir Path folder) throws Exception {
    byte[] towns = "Bern,motor\nZ\u00fcrich,motor\n".getBytes(ISO_8859_1);
    var job = new ScriptJob(folder).input("/in/towns", towns, 1 << 20);

    assertThatThrownBy(() -> job.mapper("grep motor").run(0))
        .hasMessageContainingAll("--encoding", "grep -a");
    assertThat(job.mapper("grep -a motor").run(0).getFirst()).hasLineCount(2);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void whatIsStillOnItsWayToStandardErrorIsRead() throws Exception {
    assertThat(linesOf("(sleep 0.1; echo counter >&2) >/dev/null &")).containsExactly("counter");
  }

  private static List<String> linesOf(String script) throws Exception {
    var context = new TaskContext(MEMORY);
    List<String> lines = new CopyOnWriteArrayList<>();
    LineSplitter.Receiver keep =
        (line, start, end) -> lines.add(new String(line, start, end - start, UTF_8));
    try (var family = new ProcessFamily(new ProcessBuilder("sh", "-c", script))) {
      var input = new ScriptInput(new InputPipe() {}, family.head(), Tolerance.NONE, context);
      var settings = new StreamingSettings(Program.getDefaultInstance());
      new ScriptRun("sh", family, settings, MEMORY, context)
          .run(input, _ -> {}, new LineSplitter(keep, 100), new LineSplitter(keep, 100));
    }
    return lines;
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void eachLineThatAScriptTakesFromItsPipeIsASignOfLife(@TempDir Path folder) throws Exception {
    String await = "until [ -e %s/%s ]; do sleep 0.05; done; ";
    var job = new ScriptJob(folder).input("one\ntwo\nthree\n");
    job.mapper(
        "sh -c 'read one; : >%s/begun; ".formatted(folder)
            + await.formatted(folder, "more")
            + "read two; "
            + await.formatted(folder, "end")
            + "cat'");
    var run = new FutureTask<>(() -> job.run(0));
    Thread.ofPlatform().start(run);
    try {
      while (!Files.exists(folder.resolve("begun"))) {
        Thread.sleep(20);
      }
      while (job.context.takeSignOfLife()) {
        Thread.sleep(500);
      }
      Files.createFile(folder.resolve("more"));
      while (!job.context.takeSignOfLife()) {
        Thread.sleep(20);
      }
    } finally {
      Files.createFile(folder.resolve("end"));
    }
    assertThat(run.get()).containsExactly("three\t\n");
  }
}
