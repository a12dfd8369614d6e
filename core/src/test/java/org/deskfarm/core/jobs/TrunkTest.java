package org.deskfarm.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrunkTest {
  private final Trunk trunk = new Trunk(0);
  private long now;

  @Test
  void aTrunkThatStaysFullIsMeasuredAndLaterForgotten() {
    window(10, 20, 480, 750_000);
    assertThat(trunk.bytesPerSecond(now)).isEqualTo(Long.MAX_VALUE);

    window(10, 0, 500, 750_000);
    window(0, 0, 0, 0);
    assertThat(trunk.bytesPerSecond(now)).isEqualTo(15_000_000);
    assertThat(trunk.bytesPerSecond(now + Trunk.MEMORY_MILLIS)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aMeasureThatIsFarExceededIsDropped() {
    window(10, 0, 500, 750_000);
    window(10, 0, 500, 750_000);
    window(10, 100, 100, 5_000_000);

    assertThat(trunk.bytesPerSecond(now)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aBusyFloorThatHoldsAllTheDataIsNotTakenForAFullTrunk() {
    for (int i = 0; i < 5; i++) {
      for (int reader = 0; reader < 10; reader++) {
        trunk.reported(
            "busy" + reader, "downstairs", Reading.newBuilder().setNearMillis(450).build());
      }
      window(10, 0, 500, 750_000);
    }

    assertThat(trunk.bytesPerSecond(now)).isEqualTo(Long.MAX_VALUE);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "busy PCs, 10, 400, 500, 750000",
    "a trunk with room, 10, 20, 100, 750000",
    "a floor that is cut off, 10, 0, 500, 0",
    "one slow port, 1, 0, 500, 750000"
  })
  void nothingElseIsTakenForAFullTrunk(
      String cause, int readers, long nearMillis, long farMillis, long farBytes) {
    for (int i = 0; i < 5; i++) {
      window(readers, nearMillis, farMillis, farBytes);
    }

    assertThat(trunk.bytesPerSecond(now)).as(cause).isEqualTo(Long.MAX_VALUE);
  }

  private void window(int readers, long nearMillis, long farMillis, long farBytes) {
    var reading =
        Reading.newBuilder()
            .setNearMillis(nearMillis)
            .setFarMillis(farMillis)
            .setFarBytes(farBytes);
    for (int reader = 0; reader < readers; reader++) {
      trunk.reported("pc" + reader, "upstairs", reading.build());
    }
    now += Trunk.WINDOW_MILLIS;
    trunk.tick(now, 24);
  }
}
