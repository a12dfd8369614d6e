package org.deskfarm.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.deskfarm.engine.TaskOutputs;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Crashes;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a PC does to a task's programs, a short output is never reported as a sound one. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("slow")
class DisturbancesTest {
  @TempDir Path folder;
  private LocalWorkloads workloads;
  private Workers workers;

  @BeforeEach
  void start() throws IOException {
    workloads = new LocalWorkloads(folder);
    workers = new Workers(Launcher.PLAIN, folder.resolve("workers"), 1);
  }

  @AfterEach
  void stop() {
    workers.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cat <(no-such-tool); seq 9999 >&2",
        "sh -c 'no-such-tool | sort'",
        "echo $(/opt/no-such-tool)",
        "env no-such-tool | cat",
        "timeout 9 no-such-tool | cat",
        "echo a | xargs no-such-tool | cat",
        "nice no-such-tool | cat",
        "python3 /opt/no-such.py | sort",
        "awk -f /opt/no-such.awk | sort",
        "cat /opt/no-such-table | sort",
        "dash -c '/etc/passwd; true'",
        "dash -c \"perl -e 'kill ILL => \\$\\$' | sort\"",
        "dash -c \"perl -e 'kill KILL => \\$\\$' | sort\"",
        "find . -maxdepth 0 -exec no-such-tool ';' | sort",
        "python3 -c 'import subprocess; subprocess.run([\"no-such-tool\"])' | sort",
        "python3 -c 'import no_such_module' | sort",
        "python3 -c 'from os import no_such_name' | sort",
        "python3 -m no_such_module | sort",
        "perl -MNo::Such -e 1 | sort",
        "echo 'Error in library(x) : there is no package called ‘x’' >&2",
        "echo \"t: /lib/libc.so.6: version \\`GLIBC_2.38' not found (required by t)\" >&2",
        "set -o pipefail; exec > >({ cat; sleep 3; false; } | sort)",
        "exec > >(exec perl -e '<>; sleep 3; kill TERM => $$')"
      })
  void whatMayBeThePcsFaultIsDoubted(String script) throws Exception {
    TaskResult result = run(script(script));

    assertThat(result.hasOutput()).isTrue();
    // One complaint. The tool's failure is counted too, and that of a program which starts it.
    assertThat(result.getDoubtsList())
        .hasSizeLessThanOrEqualTo(3)
        .filteredOn(doubt -> !doubt.matches("a program .* \\(\\d\\)"))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sh -c 'no-such-tool | sort'",
        "cat <(/opt/no-such-tool)",
        "env -i timeout 9 no-such-tool | cat",
        "/etc/passwd | cat",
        "python3 /opt/no-such.py | sort",
        "perl /opt/no-such.pl | sort",
        "timeout 0.1 sleep 9 | sort",
        "python3 -c 'import os; os.system(\"no-such-tool\")'"
      })
  void soIsAMissingToolThatNobodyComplainsOf(String script) throws Exception {
    assertThat(run(script("exec 2>/dev/null; " + script)).getDoubtsList()).isNotEmpty();
  }

  @Test
  void eachSuchToolIsCountedForItsOwnTaskAndKeepsItsStatus() throws Exception {
    for (int tools = 3; tools >= 0; tools--) {
      TaskResult result = run(script("no-such-tool 2>&-; printf $?;".repeat(tools) + "echo"));

      assertThat(result.getDoubtsList()).hasSize(tools);
      assertThat(output(result)).isEqualTo("127".repeat(tools));
    }
  }

  @Test
  void aDoubtNamesNoFolderOfOneAttempt() throws Exception {
    String script =
        "echo no-such-tool >map.sh; sh $PWD/map.sh; cat $(mktemp -u);"
            + " cat $(readlink /proc/$PPID/cwd | xargs dirname)/python/table; true";

    assertThat(run(script(script)).getDoubtsList())
        .contains(
            "map.sh: 1: no-such-tool: not found",
            "cat: $TMPDIR: No such file or directory",
            "cat: table: No such file or directory");
  }

  @Test
  void aScriptsOwnComplaintsAreNot() throws Exception {
    TaskResult result =
        run(
            script(
                "echo 'P17: not found' >&2; echo Permission denied for claim 7 >&2; command -v"
                    + " absent; echo 'policy MT7: No data available' >&2; echo 'P8: Invalid"
                    + " argument' >&2; (yes; exit $?) | head -0; echo whole"));

    assertThat(result.getDoubtsList()).isEmpty();
    assertThat(output(result)).isEqualTo("whole");
  }

  @Test
  void aScriptRunsAgainIfItsWorkerWasFrozen() throws Exception {
    String nap =
        "kill -STOP $PPID; for t in /proc/$PPID/task/*/stat; do while read -r s <$t && [[ $s != *')"
            + " T '* ]]; do :; done; done; kill -CONT $PPID; echo short";

    assertThat(
            output(
                run(
                    script(
                        "if mkdir %s/napped; then %s; else echo whole; fi"
                            .formatted(folder, nap)))))
        .isEqualTo("whole");
    assertThat(run(script(nap)).getResultCase()).isEqualTo(TaskResult.ResultCase.RESULT_NOT_SET);
  }

  @Test
  void oneCategoryOfTheLocaleLeavesTheOthers() throws Exception {
    assertThat(output(run(with("LC_COLLATE", "C", "locale charmap")))).isEqualTo("UTF-8");
  }

  @Test
  void aZoneOrLocaleThatThePcLacksIsNoticed() throws Exception {
    assertThat(run(with("TZ", "Nowhere/Town", "date")).getFailure().getBlame())
        .isEqualTo(Blame.HOST);
    assertThat(output(run(with("TZ", "EST5", "date +%z")))).isEqualTo("-0500");
    assertThat(run(with("LC_COLLATE", "xx_XX.UTF-8", "sort")).getDoubtsList()).hasSize(1);
  }

  private Workload with(String variable, String value, String script) throws IOException {
    Workload.Builder workload = script(script).toBuilder();
    workload
        .getTaskBuilder()
        .getProgramBuilder()
        .getStreamingBuilder()
        .putEnvironment(variable, value);
    return workload.build();
  }

  @Test
  void aJavaTasksProgramsInheritWhatScriptsGet() {
    assertThat(WorkerCommand.of(folder, 1, 1 << 30).environment())
        .containsEntry("TZ", "UTC")
        .containsEntry("PYTHONHASHSEED", "0");
  }

  @Test
  void aKillForMemoryOrANapCountsOnlyIfAProgramRan() {
    var counter = new AtomicLong();
    Map<String, Supplier<Object>> pc = new HashMap<>();
    pc.put("outOfMemoryKills", counter::incrementAndGet);
    assertThat(judged(pc, folder, "").getFailure().getBlame()).isEqualTo(Blame.HOST);

    pc.put("watchForFreeze", () -> (BooleanSupplier) () -> true);
    pc.put("endedChildren", () -> OptionalLong.of(0));
    assertThat(judged(pc, folder, "").hasOutput()).isTrue();
  }

  @Test
  void aFullDiskFailsAnOutputAndANearlyFullOneOrAStopIsDoubted() {
    Path noRoom = Path.of("/proc");
    String words = "sort: write failed: No space left on device\n" + "more\n".repeat(9999);

    assertThat(judged(Map.of(), noRoom, words).getFailure().getBlame()).isEqualTo(Blame.HOST);
    assertThat(judged(Map.of(), noRoom, "").getDoubtsList()).hasSize(1);
    assertThat(judged(Map.of(), folder, words).hasOutput()).isTrue();
    assertThat(judged(Map.of("isStopped", () -> true), folder, "").getDoubtsList()).hasSize(1);
  }

  /** An output, on a PC that gives these answers and is otherwise calm. */
  private static TaskResult judged(
      Map<String, Supplier<Object>> answers, Path scratch, String errors) {
    Map<String, Object> calm =
        Map.of(
            "watchForFreeze",
            (BooleanSupplier) () -> false,
            "outOfMemoryKills",
            0L,
            "endedChildren",
            OptionalLong.empty(),
            "taskProcesses",
            List.of(),
            "isStopped",
            false);
    var pc =
        (Platform)
            Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, call, _) ->
                    answers.getOrDefault(call.getName(), () -> calm.get(call.getName())).get());
    var disturbances = new Disturbances(pc, scratch);
    var log = new LogTail();
    log.append(errors);
    var result = TaskResult.newBuilder().setOutput(TaskOutput.getDefaultInstance());
    disturbances.look(List.of(ProcessHandle.current()));
    disturbances.judge(result, log.notices());
    return result.build();
  }

  private Workload script(String script) throws IOException {
    var mapper = StreamingProgram.newBuilder().addAllMapper(List.of("bash", "-c", script));
    return workloads.generator(
        Program.newBuilder().setStreaming(mapper).setMemoryBytes(100_000_000).build(), 0, 0, 100);
  }

  private TaskResult run(Workload workload) throws InterruptedException {
    return workers.run(workload, (_, _) -> {});
  }

  private String output(TaskResult result) throws IOException {
    return TaskOutputs.text(workloads, result).strip();
  }

  @Test
  @KnownBug(
      slug = "sh_hides_silenced_missing_tool",
      rank = Rank.WRONG_ANSWER,
      summary =
          "If one PC lacks a tool or module, and a script discards the complaint and ignores the"
              + " status, that PC's short output may count. This is so for a plain command under"
              + " dash (`/bin/sh`), for a missing module, and on Windows. `stream` warns of it. Use"
              + " `set -e`, or Bash.",
      failsWith = "Expecting actual not to be empty")
  void soIsOneThatShLooksForWithoutStartingAProcess() throws Exception {
    assertThat(run(script("dash -c 'no-such-tool 2>/dev/null; echo short'")).getDoubtsList())
        .isNotEmpty();
  }

  @Test
  void statusOneInMidPipelineFailsAScriptThatAsksForThat() throws Exception {
    assertThat(run(script("set -eo pipefail; python3 -c 'None.total' | sort; echo")).hasFailure())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ILL", "SEGV", "ABRT", "KILL"})
  void soIsACrashThatBashDoesNotMention(String signal) throws Exception {
    assumeTrue(Crashes.CAN_SEE);
    String crash = "ulimit -c 0; perl -e 'kill %s => $$' | sort;".formatted(signal);

    assertThat(run(script(crash)).getDoubtsList()).hasSize(1);
    assertThat(run(script(crash + "seq 300 | xargs -n1 true")).getDoubtsList()).hasSize(1);
  }

  @Test
  void soIsAKilledSubshell() throws Exception {
    assumeTrue(Crashes.CAN_SEE);

    assertThat(run(script("{ sleep 3; kill -9 $BASHPID; } | sort")).getDoubtsList()).hasSize(1);
    assertThat(run(script("sh -c 'sleep 2; kill -9 $$' | sort")).getDoubtsList()).hasSize(1);
    for (int task = 0; task < 2; task++) {
      assertThat(run(script("{ sleep 99; :; } >&- 2>&- & { sleep 1; :; } | sort")).getDoubtsList())
          .isEmpty();
    }
  }

  @Test
  void butNotAnOrdinaryEndNorThatOfALeftover() throws Exception {
    String script =
        "yes | head -1; echo a | grep b | sort; sleep 99 & kill $!; sleep 99 >&- 2>&- & sleep 0.3";

    for (int task = 0; task < 2; task++) {
      assertThat(run(script(script)).getDoubtsList()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cat /absent/$n # cat /opt/no-such-table",
        "cat /absent/$(echo $n | tr 0-9 a-j) # dash -c 'no-such-tool; true'",
        "optional-tool # dash -c 'no-such-tool; true'",
        "ls /absent 2>&- # no-such-tool 2>&-"
      })
  void manyHarmlessDoubtsHideNoOtherSort(String harmlessAndReal) throws Exception {
    String[] parts = harmlessAndReal.split("#", -1);
    String sound = "for n in {1..40}; do %s; done;".formatted(parts[0]);

    assertThat(run(script(sound + parts[1] + "; true")).getDoubtsCount())
        .isGreaterThan(run(script(sound + "true")).getDoubtsCount());
  }
}
