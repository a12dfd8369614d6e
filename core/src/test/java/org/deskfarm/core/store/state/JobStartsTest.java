package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.deskfarm.format.wire.HabitsFact;
import org.junit.jupiter.api.Test;

class JobStartsTest {
  private static final long MINUTE = 60_000;
  private static final int MINUTES_A_DAY = 1_440;
  private static final int NONE = -1;

  @Test
  void aTimersJobIsExpectedFromItsThirdNightAndUntilItBegins() {
    List<Integer> expected = minutesExpected(4, 1, _ -> 1_120);

    assertThat(expected)
        .containsExactly(
            at(2, 1_117), at(2, 1_118), at(2, 1_119), at(3, 1_117), at(3, 1_118), at(3, 1_119));
  }

  @Test
  void alsoAcrossMidnightAndAfterAWeekend() {
    assertThat(minutesExpected(8, 1, day -> day % 7 < 5 ? 1 : NONE)).contains(at(7, -2), at(7, 0));
  }

  @Test
  void aJobThatHasBeenGivenUpIsAwaitedForMinutesOnAFewMoreNights() {
    List<Integer> expected = minutesExpected(20, 1, day -> day < 3 ? 600 : NONE);

    assertThat(expected).filteredOn(minute -> minute > at(3, 0)).hasSizeBetween(10, 40);
    assertThat(expected.getLast()).isLessThan(at(7, 0));
  }

  @Test
  void neitherASmallJobNorOneAtNoFixedTimeIsExpected() {
    assertThat(minutesExpected(10, 100, _ -> 600)).isEmpty();
    assertThat(minutesExpected(10, 1, day -> 600 + 17 * day)).isEmpty();
  }

  /** Each job runs for two minutes, and the record is saved and loaded after every minute. */
  private static List<Integer> minutesExpected(int days, int peers, IntUnaryOperator startOfDay) {
    var starts = new JobStarts();
    List<Integer> expected = new ArrayList<>();
    for (int minute = 0; minute < days * MINUTES_A_DAY; minute++) {
      int start = startOfDay.applyAsInt(minute / MINUTES_A_DAY);
      int since = minute % MINUTES_A_DAY - start;
      boolean runs = start != NONE && since >= 0 && since < 2;
      starts.note(minute * MINUTE, runs ? 10_000_000_000L : 0, peers, true);
      if (starts.isNear(minute * MINUTE, 3 * MINUTE)) {
        expected.add(minute);
      }
      var fact = HabitsFact.newBuilder();
      starts.save(fact);
      starts = new JobStarts();
      starts.load(fact.build());
    }
    return expected;
  }

  private static int at(int day, int minute) {
    return day * MINUTES_A_DAY + minute;
  }
}
