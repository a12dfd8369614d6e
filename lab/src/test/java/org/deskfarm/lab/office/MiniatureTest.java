package org.deskfarm.lab.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.office.OfficeForecast.Day;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MiniatureTest {
  private static final long DATA = 10_000_000_000_000L;
  private static final Hardware HARDWARE =
      new Hardware(
          1_000,
          new Processor(2, 1, 0),
          100_000_000_000L,
          100_000_000,
          1_000_000_000,
          5_000_000_000L);

  @Test
  void aSampleOfThePcsEndsItsDayAsTheWholeOfficeDoes() {
    var job = new Scenario.Job(DATA, 9, Scenario.Start.COLD, 0, 0);
    var scenario =
        new Scenario(
            HARDWARE,
            Scenario.Routine.SAME,
            new Trace(List.of()),
            Scenario.Policy.DESKFARM,
            DATA,
            2_000,
            job,
            1,
            1);
    List<Evening> evenings = new ArrayList<>();

    OfficeForecast whole = OfficeModel.run(scenario, (_, evening) -> evenings.add(evening.get()));
    OfficeForecast sample = Miniature.run(scenario, (_, evening) -> evenings.add(evening.get()));

    assertThat(evenings.getLast().holders()).hasSize(evenings.getFirst().holders().size() / 2);
    assertThat(evenings.getLast().presentAt(Evening.JOB_START))
        .isEqualTo(evenings.getFirst().presentAt(Evening.JOB_START));
    assertThat(onBothFloors(evenings.getLast()))
        .isCloseTo(onBothFloors(evenings.getFirst()), within(0.05));
    assertThat(sample.copies()).isCloseTo(whole.copies(), withinPercentage(5));
    assertThat(sample.perDay(Day::backgroundBytes))
        .isCloseTo(whole.perDay(Day::backgroundBytes), withinPercentage(10));
  }

  /** The share of the chunks that both floors have in reach as the job starts. */
  private static double onBothFloors(Evening evening) {
    BitSet present = evening.presentAt(Evening.JOB_START);
    return evening.holders().stream()
        .mapToLong(
            pcs ->
                pcs.intStream().filter(present::get).map(HARDWARE::floorOf).distinct().count() / 2)
        .average()
        .orElseThrow();
  }
}
