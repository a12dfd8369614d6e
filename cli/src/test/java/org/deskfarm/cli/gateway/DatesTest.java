package org.deskfarm.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Naming;
import org.junit.jupiter.api.Test;

class DatesTest {
  @Test
  void onlyADateThatNoEarlierFileCouldHaveHadProvesACopyCurrent() {
    assertThat(unchanged(file(10_500, 9_900), 9)).isFalse();
    assertThat(unchanged(file(10_500, 9_900), 10)).isTrue();
    assertThat(unchanged(file(10_500, 9_900), 11)).isTrue();

    Entry secondOfItsSecond = file(10_500, 10_100);
    assertThat(unchanged(secondOfItsSecond, 10)).isFalse();
    assertThat(unchanged(secondOfItsSecond, 11)).isTrue();

    Entry afterTheClockWasSetBack = file(10_500, 900_000);
    assertThat(unchanged(afterTheClockWasSetBack, 10)).isTrue();
    assertThat(unchanged(afterTheClockWasSetBack, 900)).isFalse();
  }

  @Test
  void twoContentsOfOneMomentHaveDifferentExactTimes() {
    Entry.Builder file = file(10_500, 0).toBuilder();
    assertThat(ModifiedDates.exactTime(file.setStart(1).build()))
        .matches("10\\.\\d{9}")
        .isNotEqualTo(ModifiedDates.exactTime(file.setStart(2).build()));
  }

  private static boolean unchanged(Entry file, long copySeconds) {
    return ModifiedDates.unchangedSince(file, Instant.ofEpochSecond(copySeconds));
  }

  private static Entry file(long named, long predecessor) {
    var naming = Naming.newBuilder().setMillis(named).setPredecessorMillis(predecessor);
    return Entry.newBuilder().setNaming(naming).build();
  }
}
