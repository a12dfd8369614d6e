package org.deskfarm.core.jobs.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingOutputsTest {
  @ParameterizedTest
  @CsvSource({
    "/risk/today,        /risk/today,  true",
    "/risk/today/,       /risk/today,  true",
    "/risk/today/part-*, /risk/today,  true",
    "/risk/*/part-00000, /risk/today,  true",
    "/risk,              /risk/today,  true",
    "/,                  /risk/today,  true",
    "/risk,              /risk/_draft, false",
    "/risk/2026-*,       /risk/today,  false",
    "/risk/to,           /risk/today,  false",
  })
  void anInputTouchesAnOutputThatItIsInOrWouldTakeIn(String input, String output, boolean touches) {
    assertThat(PendingOutputs.touches(input, output)).isEqualTo(touches);
  }
}
