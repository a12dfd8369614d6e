package org.deskfarm.lab.office;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.lab.office.Forecast.Day;
import org.deskfarm.lab.office.Scenario.Routine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OfficeModelTest {
  private static final int PEERS = 100;
  private static final long DATA = 1_000_000_000_000L;
  private static final long TRUNK = 500_000_000;

  @ParameterizedTest
  @EnumSource(Routine.class)
  void dataPutAtNoonIsReadEachNightWithinSixCopies(Routine routine) {
    Forecast forecast = run(routine, 2, DATA, TRUNK);
    assertThat(forecast.nightsOnTime()).isEqualTo(2);
    assertThat(forecast.violations()).isZero();
    assertThat(forecast.copies()).isBetween(4.0, 6.0);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(run(Routine.ANY, 1, DATA, TRUNK)).isEqualTo(run(Routine.ANY, 1, DATA, TRUNK));
  }

  @Test
  void aJobTakesAsLongAsItsShuffleNeedsOfTheTrunk() {
    double hoursOfTrunk = DATA * 0.138 / 4 / (TRUNK / 8.0) / 3_600;
    assertThat(run(Routine.SAME, 1, DATA, TRUNK).jobHours(50)).isGreaterThan(hoursOfTrunk);
    assertThat(run(Routine.SAME, 1, DATA / 50, TRUNK).jobHours(50)).isLessThan(hoursOfTrunk);
  }

  @Test
  void aTrunkThatIsFarTooThinMissesTheNight() {
    assertThat(run(Routine.SAME, 1, DATA, TRUNK / 100).days()).noneMatch(Day::onTime);
  }

  private static Forecast run(Routine routine, int nights, long reads, long trunk) {
    var scenario = new Scenario(PEERS, DATA, reads, nights, 1, routine, trunk, true, 8 * PEERS);
    return OfficeModel.run(scenario, _ -> {});
  }
}
