package org.deskfarm.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.format.wire.StampedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SyncUnitTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-05-01/b/2020-01-01.csv",
        "motor/claims_20260501T1200.csv",
        "2026/05/01/a",
        "year=2026/month=5/day=01/a",
        "dt=2026-05-01/a",
        "a 2026.05.01.csv"
      })
  void everySpellingOfADateIsOneDay(String name) {
    assertThat(key(name))
        .isEqualTo(SyncUnit.DAYS.keyOf("/claims/2026-05-01", "a"))
        .matches(SyncUnit::isDay)
        .isLessThan(key("2026-05-02"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"top/2026-13-01", "top/120260501", "top/a/202605012", "top/2026/05"})
  void otherNumbersLeaveAFileWithItsTopFolder(String name) {
    assertThat(SyncUnit.FOLDERS.keyOf("/claims", name)).isEqualTo("top");
    assertThat(key(name)).isEqualTo(key("loose.csv")).matches(SyncUnit::isDay);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 8, 16})
  void eachDayHasOnePartAndThePartsAreNearlyEven(int parts) {
    int days = 1_200;
    int[] counts = new int[parts];
    for (int day = 0; day < days; day++) {
      String key = key(LocalDate.of(2023, 1, 1).plusDays(day).toString());
      int[] takers =
          IntStream.range(0, parts)
              .filter(part -> new SyncOptions.Part(part + 1, parts).has(key))
              .toArray();
      assertThat(takers).hasSize(1);
      counts[takers[0]]++;
    }
    assertThat(0.8 * parts * IntStream.of(counts).max().orElseThrow()).isLessThan(days);
  }

  @Test
  void theLatestDaysAreCommittedAloneAndRemovalsLast() {
    List<SyncStep> steps = new ArrayList<>();
    for (int day = 10; day < 30; day++) {
      steps.add(new SyncStep(key("2026-05-" + day)));
      steps.getLast().due.add(new SourceFile.Regular("a", Path.of("a"), 30_000_000, "", 0));
    }
    steps.getFirst().due.clear();
    steps.getFirst().removed.add(StampedFile.getDefaultInstance());

    List<List<SyncStep>> batches = SyncBatches.of(steps);

    assertThat(batches).map(List::size).containsExactly(2, 7, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2);
    assertThat(batches.getLast()).contains(steps.getFirst());
  }

  private static String key(String name) {
    return SyncUnit.DAYS.keyOf("/claims", name);
  }
}
