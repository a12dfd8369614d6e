package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChurnGaugeTest {
  @ParameterizedTest
  @CsvSource({
    "1, 100, false",
    "3, 100, true",
    "4, 3300, false",
    "17, 3300, true",
    "17, 10000, false"
  })
  void anExodusIsFastAndAUsualHourIsNot(int departures, int present, boolean fast) {
    assertThat(ChurnGauge.isFast(departures, present)).isEqualTo(fast);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "0, false", "-3, false"})
  void anOfficeIsFillingWhileMoreComeThanGo(int gainPerSecond, boolean filling) {
    var gauge = new ChurnGauge();
    for (int second = 0; second <= 120; second++) {
      var _ = gauge.review(4_000 + gainPerSecond * second, _ -> true, 1_000L * second);
    }
    assertThat(gauge.filling()).isEqualTo(filling);
  }
}
