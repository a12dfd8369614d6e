package org.deskfarm.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainShellTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | map.sh                 | '#!/bin/sh~rate'
          true  | ./map.sh               | '#!/usr/bin/env dash~# set -e~set -u; grep -e x'
          true  | sh,map.sh              | rate
          true  | /bin/sh,-c,rate 2>&-;: | rate
          false | map.sh                 | '#!/bin/sh~set -eu~rate'
          false | map.sh                 | '#!/bin/sh~set -u -o errexit~rate'
          false | map.sh                 | '#!/bin/sh -e~rate'
          false | map.sh                 | '#!/bin/bash~rate'
          false | sh,-e,map.sh           | rate
          false | sh,-c,rate;:           | rate
          false | bash,map.sh            | '#!/bin/sh~rate'
          """)
  void aScriptThatCouldMissAToolInSilenceIsWarnedOf(boolean warned, String command, String script)
      throws IOException {
    Path file = Files.writeString(folder.resolve("map.sh"), script.replace('~', '\n'));
    var job = SubmitJob.newBuilder();
    job.addShippedBuilder().setName("map.sh").setPath(file.toString());
    job.getProgramBuilder().getStreamingBuilder().addAllReducer(List.of(command.split(",", -1)));

    assertThat(PlainShell.warnings(job.build())).hasSize(warned ? 1 : 0);
  }
}
