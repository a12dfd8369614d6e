package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shell script gives the lines that it gives in a plain pipeline, which each test runs too. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("slow")
class ShellsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if [[ $line = x ]]; then echo $line; fi",
        "n=0; let n=n+1; echo $n",
        "n=0; ((n++)); echo $n",
        "declare -i n=1; echo $n",
        "all+=$line; echo $all",
        "echo 'rate=2' >settings; source ./settings; echo $rate",
        "echo -e \"$line\\t1\"",
        "optional-tool || true # [[ x ]]; source is the input\necho \"$line\\t1\""
      })
  void aScriptRunsUnderTheShellThatItNamesAndIsRefusedIfItNamesNone(String body) throws Exception {
    String script = "read line\n" + body + "\necho end\n";
    assertAsOnOnePc("/bin/sh", script, "x\n");
    assertAsOnOnePc("/bin/bash", script, "x\n");
    for (String name : new String[] {"map.sh", "map"}) {
      ScriptJob job = new ScriptJob(folder).input("x\n").ship(name, script).mapper(name);
      assertThatThrownBy(() -> job.run(0)).hasMessageContainingAll("#!/bin/bash", "bash " + name);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum.sh", "./sum.sh", "lib/deep/sum.sh"})
  void thatRefusalComesAtSubmit(String reducer) throws IOException {
    ShippedScripts.check(submit(reducer, "\uFEFF#!/bin/sh\r\ncat\r\n"));
    ShippedScripts.check(submit("sh " + reducer, "cat\n"));
    SubmitJob job = submit(reducer, "cat\n");

    assertThatThrownBy(() -> ShippedScripts.check(job)).hasMessageContaining("sum.sh has no #!");
  }

  @Test
  void bashReadsAFileThatIsNotUtf8AsItDoesOnOnePc() throws Exception {
    String count = "while read -r _; do n=$((n + 1)); done\necho \"$n\t1\"\n";
    assertAsOnOnePc("/bin/bash", count, "café\nthe\n");
    assertThat(assertAsOnOnePc("/bin/bash", "LC_ALL=C\n" + count, "café\nthe\n"))
        .isEqualTo("2\t1\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(echo half; exit 1) & sleep 1",
        "(sleep 3; echo half; exit 3) &",
        "echo half | { cat; sleep 3; exit 1; } &",
        "cat >rows; { sleep 1; echo errors; grep -c ERROR rows; } &",
        "cat | { sleep 1; echo errors; grep -c ERROR; } &"
      })
  void aStatusInTheBackgroundCountsForAsLittleAsOnOnePc(String script) throws Exception {
    assertAsOnOnePc("/bin/sh", script, "x\n");
    assertAsOnOnePc("/bin/bash", script, "x\n");
  }

  private SubmitJob submit(String reducer, String script) throws IOException {
    Path file = Files.writeString(folder.resolve("sum.sh"), script);
    Path zip = folder.resolve("lib.zip");
    try (var out = new ZipOutputStream(Files.newOutputStream(zip))) {
      out.putNextEntry(new ZipEntry("deep/sum.sh"));
      Files.copy(file, out);
    }
    return SubmitJob.newBuilder()
        .setProgram(new ScriptJob(folder).mapper("cat").reducer(reducer).program)
        .addShipped(ShippedFile.newBuilder().setName("sum.sh").setPath(file.toString()))
        .addShipped(
            ShippedFile.newBuilder().setName("lib").setPath(zip.toString()).setArchive(true))
        .build();
  }

  /** Returns the lines. The input is saved in Latin-1, and the locale is the manual's. */
  private String assertAsOnOnePc(String shell, String body, String input) throws Exception {
    String script = "#!" + shell + "\n" + body;
    byte[] records = input.getBytes(ISO_8859_1);
    Path desk = Files.createTempDirectory(folder, "desk");
    Files.write(desk.resolve("data"), records);
    Files.writeString(desk.resolve("map.sh"), script);
    var pipeline =
        new ProcessBuilder("bash", "-o", "pipefail", "-c", "<data " + shell + " map.sh | cat");
    pipeline.environment().put("LC_ALL", "C.UTF-8");
    Process plain = pipeline.directory(desk.toFile()).redirectError(Redirect.DISCARD).start();
    String lines = new String(plain.getInputStream().readAllBytes(), UTF_8);
    assertThat(plain.waitFor()).isZero();
    assertThat(lines).isNotEmpty();

    ScriptJob job = new ScriptJob(folder).input("/in/data", records, 1 << 24);
    job.ship("map.sh", script).mapper("map.sh").set(StreamingSettings.PLAIN_OUTPUT, "true");
    assertThat(job.run(0)).containsExactly(lines);
    return lines;
  }
}
