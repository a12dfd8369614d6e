package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script that names no shell gets {@code sh}, which on Debian is not its author's Bash. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class ShellsTest {
  @TempDir Path folder;

  @BeforeEach
  void shIsDash() throws IOException {
    assumeTrue(Path.of("/bin/sh").toRealPath().endsWith("dash"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if [[ $line = x ]]; then echo $line; fi",
        "n=0; let n=n+1; echo $n",
        "n=0; ((n++)); echo $n",
        "declare -i n=1; echo $n",
        "all+=$line; echo $all",
        "echo 'rate=2' >settings; source ./settings; echo $rate"
      })
  void whatDashPassesOverFailsTheTask(String body) throws IOException {
    ScriptJob job = job(body);
    assertThatThrownBy(() -> job.run(0)).hasMessageContaining("#!/bin/bash");
  }

  @Test
  void aScriptForDashRunsAsItDoesOutside() throws IOException {
    ScriptJob job = job("optional-tool || true # [[ x ]]; source is the input\necho \"$line\\t1\"");
    assertThat(job.run(0)).containsExactly("x\t1\n");
  }

  @Test
  @KnownBug(
      slug = "bash_script_run_by_sh",
      rank = Rank.WRONG_ANSWER,
      summary =
          "A `.sh` with no `#!` line runs under `sh`. Where that is dash, Bash's `==`, `echo -e`"
              + " and the like give other lines, and the job commits them.",
      failsWith = "-e x")
  void aScriptForBashGivesWhatBashGives() throws IOException {
    assertThat(job("echo -e \"$line\\t1\"").run(0)).containsExactly("x\t1\n");
  }

  @Test
  @KnownBug(
      slug = "bash_read_joins_lines",
      rank = Rank.WRONG_ANSWER,
      summary =
          "Bash's `read` joins two lines if the first ends with an accented letter that isn't"
              + " UTF-8. It takes a file in windows-1252 that is read without `--encoding`.",
      failsWith = "\"1\t1")
  void bashReadsEveryLineOfAFileThatIsNotUtf8() throws IOException {
    ScriptJob job =
        new ScriptJob(folder)
            .input("/in/data", "café\nthe\n".getBytes(ISO_8859_1), 1 << 24)
            .ship("map.sh", "#!/bin/bash\nwhile read -r _; do n=$((n + 1)); done\necho \"$n\t1\"\n")
            .mapper("map.sh");
    assertThat(job.run(0)).containsExactly("2\t1\n");
  }

  private ScriptJob job(String body) throws IOException {
    return new ScriptJob(folder)
        .input("x\n")
        .ship("map.sh", "read line\n" + body + "\n")
        .mapper("map.sh");
  }
}
