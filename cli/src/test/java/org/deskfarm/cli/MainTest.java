package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.deskfarm.cli.text.Terminal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What can be told without a cluster: help, wrong usage and local mistakes. */
final class MainTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();

  @TempDir Path folder;

  private int run(String... arguments) {
    return Main.run(new Terminal(out, err, false), arguments);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lss                                                         | Did you mean: deskfarm ls?
          job                                                         | explain
          put a                                                       | REMOTE
          put a b --chunk-size 0                                      | from 1 byte to 256MiB
          put a b --chunk-size 1GB                                    | from 1 byte to 256MiB
          put a b --chunk-size big                                    | is not a size
          put - b --resume                                            | not a stream
          get a b --header h                                          | needs --merge
          get a b --delimiter tab                                     | needs --table
          put a b --quotes single                                     | doubled, backslash or none
          stream --mapper cat --input a --output b --decimal-mark ,   | add --csv
          stream --mapper cat --input a --output-columns a,A          | names A twice
          run risk --input a --output b --param retention=1           | has no parameters
          --timeout soon ls                                           | is not a time
          job status seven                                            | seven
          run --input a --output b                                    | name the job
          stream --mapper cat --input a                               | --output is missing
          stream --mapper cat --input a --output b --reducers -1      | can't be negative
          stream --mapper cat --input a --output b --reducers many    | number or auto
          stream --mapper cat --input a --output b --sample 5         | needs --local
          stream -mapper cat -input a -output b -libjars x.jar        | -libjars is not supported
          stream -mapper cat -input a -output b -Dmapred.reduce.task=2| misspelt
          stream --mapper cat --input a --output b --memory 1MB       | at least 32MB
          stream --mapper cat --input a --output b -D nameless        | NAME=VALUE
          stream --mapper cat --input a --output b --priority top     | low, normal, high
          stream --mapper cat --input a --output b --encoding runes   | character set
          stream --mapper cat --input a --output b --detach --report r| job wait
          gen claims d --size 5                                       | --size must be
          local up d --peers 0                                        | number of peers
          """)
  void wrongUsageExits2AndSaysWhy(String line, String objection) {
    assertThat(run(line.split(" "))).isEqualTo(2);
    assertThat(err.toString(UTF_8)).contains(objection, "--help").doesNotContain("Exception");
    assertThat(out.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"--help", "put -h", "stream --help", "job wait --help", "local up --help"})
  void helpGoesToStandardOutput(String line) {
    assertThat(run(line.split(" "))).isZero();
    assertThat(out.toString(UTF_8)).startsWith("Usage: deskfarm");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--profile @gone ls",
        "--profile=@gone ls",
        "ls --profile @gone",
        "job --profile @gone list"
      })
  void theProfileMayStandAnywhere(String line) {
    assertThat(run(line.split(" "))).isEqualTo(1);
    assertThat(err.toString(UTF_8)).contains("@gone").hasLineCount(1);
  }

  @Test
  void aMissingLocalFileIsNamedWithItsControlCharactersEscaped() {
    assertThat(run("put", "gone\033[2J", "/b")).isEqualTo(1);
    assertThat(err.toString(UTF_8)).startsWith("deskfarm: gone\\u001b[2J: no such file");
  }

  @Test
  void claimsAreNeverGeneratedAmongOtherFiles() throws IOException {
    assertThat(run("gen", "claims", folder.toString(), "--size", "10kB")).isZero();
    Map<String, String> first = Samples.contents(folder);

    assertThat(run("gen", "claims", folder.toString(), "--size", "10kB", "--seed", "2"))
        .isEqualTo(1);
    assertThat(Samples.contents(folder)).hasSizeGreaterThan(1).isEqualTo(first);
  }
}
