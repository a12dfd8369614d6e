package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these scripts, NAME stands for the variable's name. */
class HeaderVariableTest {
  @TempDir Path shipped;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#!/bin/sh\n# It's in $NAME.\nawk -v h=\"$NAME\" -f sum.awk",
        "[ $# = 0 ] && echo ${#1} ${NAME#*,}",
        "grep -v ' #' | awk -v h=$NAME 1",
        "h=$(printenv NAME)",
        "awk '\nBEGIN { split(ENVIRON[\"NAME\"], h) }'",
        "'''Sums.'''\nh = os.environ['NAME']  # each file's\n'''More.'''",
        "text = \"\"\"\nwords\n\"\"\"\nh = os.getenv(\n  \"NAME\")\n\"\"\"More.\"\"\"",
        "n = size // 2; h = os.environ['NAME']",
        "my @h = split /,/, $ENV{ NAME };",
        "const h = process.env.NAME",
        "const { TZ, NAME } = process.env",
        "case $1 in\n/*) echo $NAME;;\n*/) ;;\nesac",
        "\0ELF # errorNAMEsize"
      })
  void aScriptThatReadsItIsKnown(String script) throws IOException {
    assertThat(reads(script)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cut -d, -f1 # not by $NAME",
        "# It's not needed.\n#h = os.environ['NAME']",
        "awk '\n  # h = ENVIRON[\"NAME\"]\n  { print $1 }'",
        "x <- \"a\"# Sys.getenv(\"NAME\")",
        "def main():\n    \"\"\"Sums.\n\n    To do: read os.environ['NAME'].\n    \"\"\"",
        "sum(); // process.env.NAME",
        "/*\n * process.env.NAME\n */",
        "=pod\n\n$ENV{NAME}\n\n=cut",
        "echo 'This ignores NAME' >&2",
        "echo $old_NAME $NAME_file"
      })
  void oneThatOnlySpeaksOfItIsNot(String script) throws IOException {
    assertThat(reads(script)).isFalse();
  }

  private boolean reads(String template) throws IOException {
    String script = template.replace("NAME", HeaderVariable.NAME);
    Files.writeString(shipped.resolve("map"), script);
    boolean asFile = HeaderVariable.isNamedIn(List.of("./map"), shipped);
    assertThat(HeaderVariable.isNamedIn(List.of("sh", "-c", script), shipped)).isEqualTo(asFile);
    return asFile;
  }
}
