package org.deskfarm.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.ZonedDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlinesTest {
  /** The clocks go forward in this night. */
  private static final ZonedDateTime NOW =
      ZonedDateTime.parse("2026-03-28T18:00+01:00[Europe/Zurich]");

  @ParameterizedTest
  @CsvSource({"90m, PT90M", "30, PT30S", "22:15, PT4H15M", "6:00, PT11H", "18:00:30, PT30S"})
  void aTimeOfDayMeansItsNextOccurrence(String typed, Duration expected) {
    assertThat(Deadlines.until(typed, NOW)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"25:00", "6:7", "dawn", "0", "-5m", ""})
  void anythingElseIsRefused(String typed) {
    assertThatThrownBy(() -> Deadlines.until(typed, NOW)).hasMessageContaining("a d");
  }
}
