package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("slow")
class BrokenScriptsTest {
  private static final String LARGE = "key\tvalue\n".repeat(200_000);

  @TempDir Path folder;
  private ScriptJob job;

  @BeforeEach
  void newJob() throws IOException {
    job = new ScriptJob(folder);
  }

  @Test
  void aMapperThatLeavesInputUnreadFailsUnlessItMeansTo() throws IOException {
    job.input(LARGE).mapper("head -n 1");
    assertFails(0, Blame.PROGRAM, "reading /in/data, exited without reading all its input");
    assertThat(job.set(StreamingSettings.UNREAD_INPUT_FAILS, "false").run(0))
        .containsExactly("key\tvalue\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        "head -n 1",
        "head -n 2",
        "sh -c 'read one; read two; sleep 0.2'",
        "sh -c 'exec <&-; sleep 0.2'"
      })
  void evenALastLineThatFitsThePipeAndTheScriptsBufferMustBeRead(String mapper) throws IOException {
    job.input("one\ntwo\nthree\n").mapper(mapper);
    assertFails(0, Blame.PROGRAM, "exited without reading all its input");
  }

  @ParameterizedTest
  @ValueSource(strings = {"head -n 2", "sh -c 'sleep 0.2; cat /dev/stdin /dev/stdin'"})
  void aScriptThatReadsEveryLinePassesHoweverItReads(String mapper) throws IOException {
    assertThat(job.input("a\t1\nb\t2").mapper(mapper).run(0)).containsExactly("a\t1\nb\t2\n");
  }

  @Test
  void onlyAMapperMayIgnoreADummyLine() throws IOException {
    job.input("x".repeat(200_000)).mapper("echo made up");
    assertThat(job.run(0)).containsExactly("made up\t\n");
    job.reducer("true");
    assertFails(1, Blame.PROGRAM, "The reducer exited without reading");
  }

  @Test
  void aReducerThatLeavesInputUnreadFails() throws IOException {
    job.input(LARGE).mapper("cat").reducer("sed 1q");
    assertFails(1, Blame.PROGRAM, "The reducer exited without reading");
  }

  @Test
  void aMapperThatExitsHalfWayFailsWithItsLastWords() throws IOException {
    job.input(LARGE).mapper("sh -c 'head -n 100000; echo no such tariff >&2; exit 1'");
    assertFails(1, Blame.PROGRAM, "reading /in/data, exited with status 1");
    assertThat(job.log.text()).isEqualTo("no such tariff\n");
  }

  @Test
  void aBadExitCanBeAllowed() throws IOException {
    job.input("a\n").mapper("grep b");
    assertFails(0, Blame.PROGRAM, "status 1");
    assertThat(job.set("stream.non.zero.exit.is.failure", "false").run(0)).containsExactly("");
  }

  @Test
  void allowingABadExitExcusesNeitherUnreadInputNorAScriptThatWasKilledOrMissing()
      throws IOException {
    job.input("a\nb\n").set("stream.non.zero.exit.is.failure", "false");
    job.mapper("sh -c 'read one; exit 1'");
    assertFails(0, Blame.PROGRAM, "without reading all its input");
    job.mapper("sh -c 'cat; kill -9 $$'");
    assertFails(0, Blame.PROGRAM, "signal 9");
    job.mapper("sh -c 'cat | python9'");
    assertFails(0, Blame.HOST, "status 127");
  }

  @Test
  void evenOneLineMustBeReadIfTheJobSaysSo() throws IOException {
    job.input("a\t1\n").set(StreamingSettings.UNREAD_INPUT_FAILS, "true").mapper("true");
    assertFails(0, Blame.PROGRAM, "without reading all its input");
    assertThat(job.mapper("cat").run(0)).containsExactly("a\t1\n");
  }

  @Test
  void aBrokenCombinerFailsItsMap() throws IOException {
    job.sortBytes = 1 << 20;
    job.input(LARGE).mapper("cat").combiner("sh -c 'exit 2'");
    assertFails(1, Blame.PROGRAM, "The combiner exited with status 2");
  }

  @Test
  void floodsOnBothPipesBeforeAnyInputIsReadDoNotDeadlock() throws IOException {
    String flood = "yes " + "x".repeat(99) + " | head -c 100000000";
    job.input(LARGE)
        .mapper("sh -c '%1$s >&2; %1$s; %1$s | tr -d \"\\n\" >&2; cat'".formatted(flood));
    TaskOutput output = job.run(job.workloads.maps(job.program.build(), 0).getFirst());

    assertThat(output.getOutputRecords()).isEqualTo(1_000_000 + 200_000);
    assertThat(job.log.text()).hasSize(4096);
  }

  @Test
  void aLineWithNoEndIsRefused() throws IOException {
    job.input("x\n").mapper("cat /dev/zero");
    assertFails(0, Blame.PROGRAM, "wrote a line of over 16 MB");
  }

  @Test
  void theMemoryCapCoversAScriptsChildren() throws IOException {
    job.input("x\n").mapper("sh -c '(head -c 150000000 /dev/zero; sleep 600) | tail -c 150000000'");
    job.program.setMemoryBytes(50_000_000);
    assertFails(0, Blame.PROGRAM, "ran out of memory. Its cap is 50 MB");
  }

  @Test
  void aMissingInterpreterIsThePcsFaultAndAMissingScriptTheJobs() throws IOException {
    job.input("x\n")
        .ship("map", "#!/usr/bin/env python9\n")
        .ship("wrap.sh", "#!/bin/sh\npython9 x\n");
    job.mapper("python9 map");
    assertFails(0, Blame.HOST, "python9 is not installed");
    job.mapper("map");
    assertFails(0, Blame.HOST, "python9, which map needs, is not installed");
    job.mapper("wrap.sh");
    assertFails(0, Blame.HOST, "status 127");
    job.mapper("forgotten.py");
    assertFails(0, Blame.PROGRAM, "--files");
  }

  @Test
  void malformedInputIsBlamedAndNotTheScriptThatLostItsFeed() throws IOException {
    job.input("a,b\n1,2\n3\n").mapper("cat").program.setRecords(RecordKind.CSV_ROWS);
    assertFails(0, Blame.INPUT, "/in/data, line 3");
  }

  @Test
  void lateOutputFromTheBackgroundIsKept() throws IOException {
    job.input("x\n").mapper("sh -c '(sleep 0.5; echo late) & cat'");
    assertThat(job.run(0)).containsExactly("x\t\nlate\t\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(sleep 600; echo late)", "env -i sleep 600", "env -i setsid sleep 600"})
  void anIdleLeftoverThatMayStillWriteFailsTheTask(String leftover) throws IOException {
    job.input("x\n").mapper("sh -c '" + leftover + " & echo $! >&2; cat'");
    assertFails(0, Blame.PROGRAM, "may still write to its output");
    assertThat(ProcessHandle.of(Long.parseLong(job.log.text().strip()))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sleep 600 >/dev/null", "env -i sleep 600 >/dev/null 2>&1"})
  void anIdleLeftoverThatCannotWriteIsEnded(String leftover) throws IOException {
    job.input("x\n").mapper("sh -c '" + leftover + " & read x; sleep 0.2; echo $!'");
    String output = job.run(0).getFirst();
    assertThat(ProcessHandle.of(Long.parseLong(output.strip()))).isEmpty();
  }

  private void assertFails(int reducers, Blame blame, String message) {
    assertThatThrownBy(() -> job.run(reducers))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            TaskException.class, e -> assertThat(e.failure().getBlame()).isEqualTo(blame));
  }
}
