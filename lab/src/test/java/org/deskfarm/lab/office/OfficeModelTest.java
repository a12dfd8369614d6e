package org.deskfarm.lab.office;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.office.OfficeForecast.Day;
import org.deskfarm.lab.office.Scenario.Policy;
import org.deskfarm.lab.office.Scenario.Routine;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class OfficeModelTest {
  private static final int PEERS = 100;
  private static final long DATA = 1_000_000_000_000L;
  private static final long TRUNK = 500_000_000;

  @ParameterizedTest
  @EnumSource(names = {"SAME", "ANY", "BUSY", "CALM"})
  void dataPutAtNoonIsReadEachNightWithinSixCopies(Routine routine) {
    OfficeForecast forecast = run(routine, 2, DATA, TRUNK);
    assertThat(forecast.nightsOnTime()).isEqualTo(2);
    assertThat(forecast.violations()).isZero();
    assertThat(forecast.copies()).isBetween(4.0, 6.0);
  }

  @Test
  void lastCopiesThatAreRescuedBeforeTheJobGoToTheFloorThatLacksThem() {
    int peers = 300;
    var hardware =
        new Hardware(
            peers,
            new Processor(2, 1, 0),
            100_000_000_000L,
            100_000_000,
            1_000_000_000,
            10 * TRUNK);
    var job = new Scenario.Job(DATA, 11, Scenario.Start.COLD, 0, 0);
    List<Evening> evenings = new ArrayList<>();

    OfficeModel.run(
        new Scenario(
            hardware, Routine.ANY, new Trace(List.of()), Policy.DESKFARM, DATA, 800, job, 3, 1),
        (_, evening) -> evenings.add(evening.get()));

    BitSet present = evenings.getLast().presentAt(Evening.JOB_START);
    List<IntList> chunks = evenings.getLast().holders();
    long onOneFloor =
        chunks.stream()
            .filter(
                pcs ->
                    pcs.intStream().filter(present::get).map(hardware::floorOf).distinct().count()
                        < 2)
            .count();
    assertThat((double) onOneFloor / chunks.size()).as("0.37 if none crosses").isLessThan(0.34);
  }

  @Test
  void eachOfThreeSitesMayBeDarkForANight() {
    OfficeForecast forecast = inThreeSites(Routine.SAME, Tier.SITE);

    assertThat(forecast.nightsOnTime()).isEqualTo(3);
    assertThat(forecast.violations()).isZero();
  }

  @Test
  void aCompanyHasAQuarterOfItsPcsByDayAndLosesNothing() {
    OfficeForecast forecast = inThreeSites(Routine.COMPANY, null);

    assertThat(forecast.days().getLast().noon().present()).isBetween(PEERS / 6, PEERS / 4);
    assertThat(forecast.violations()).isZero();
  }

  private static OfficeForecast inThreeSites(Routine routine, @Nullable Tier dark) {
    var premises = new Premises(3, 4, TRUNK, 1, true, dark);
    var hardware =
        new Hardware(
            PEERS,
            new Processor(2, 1, 0),
            100_000_000_000L,
            100_000_000,
            1_000_000_000,
            4 * TRUNK,
            premises);
    var job = new Scenario.Job(DATA, 11, Scenario.Start.COLD, 0, 0);
    return OfficeModel.run(
        new Scenario(
            hardware, routine, new Trace(List.of()), Policy.DESKFARM, DATA, 4 * PEERS, job, 3, 1),
        _ -> {});
  }

  @Test
  void keptStateShortensEveryNightButTheFirst() {
    OfficeForecast kept =
        run(
            Policy.DESKFARM,
            Routine.SAME,
            3,
            TRUNK,
            new Scenario.Job(DATA, 11, Scenario.Start.COLD, 0, 0, true));

    assertThat(kept.nightsOnTime()).isEqualTo(3);
    assertThat(kept.violations()).isZero();
    assertThat(kept.days().getLast().jobHours()).isLessThan(kept.days().getFirst().jobHours() / 3);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(run(Routine.ANY, 1, DATA, TRUNK)).isEqualTo(run(Routine.ANY, 1, DATA, TRUNK));
  }

  @Test
  void aJobTakesAsLongAsItsShuffleNeedsOfTheTrunk() {
    // With 30% away a floor lacks about 9% of the input, whose map output has to cross to it.
    long trunk = TRUNK / 4;
    double hoursOfTrunk = DATA * 0.13 * 0.09 / (trunk / 8.0) / 3_600;
    double hours = run(Routine.SAME, 1, DATA, trunk).jobHours(50);
    assertThat(hours / hoursOfTrunk).isBetween(0.75, 1.25);
    assertThat(run(Routine.SAME, 1, DATA, trunk / 4).jobHours(50) / hours).isBetween(3.5, 4.2);
    assertThat(run(Routine.SAME, 1, DATA / 50, trunk).jobHours(50)).isLessThan(hoursOfTrunk);
  }

  @Test
  void aTrunkThatIsFarTooThinMissesTheNight() {
    assertThat(run(Routine.SAME, 1, DATA, TRUNK / 300).days()).noneMatch(Day::onTime);
  }

  @Test
  void lastNightsOutputCanBeReadAtNoonWithThreeQuartersOfThePcsInUse() {
    Noon noon = run(Routine.BUSY, 3, DATA, TRUNK).days().getLast().noon();
    assertThat(noon.present()).isLessThan(PEERS * 3 / 10);
    assertThat(noon.output()).isEqualTo(1);
  }

  @Test
  @KnownBug(
      slug = "first_morning_misses_output",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "Before the store has learnt which PCs stay by day, part of last night's output may be"
              + " out of reach while three quarters of them are in use: on about one first morning"
              + " of 24 in the office model. It is back when they are.",
      failsWith = "expected: 1.0.*but was: 0",
      seconds = 180)
  void soCanThatOfAFirstNight() {
    for (long seed : new long[] {31, 32}) {
      var job = new Scenario.Job(DATA, 11, Scenario.Start.COLD, 0, 0);
      OfficeForecast forecast = run(Policy.DESKFARM, Routine.BUSY, 1, TRUNK, job, seed);
      assertThat(forecast.days().getFirst().noon().output()).isEqualTo(1);
    }
  }

  @Test
  void copyingAloneMakesAMorningStormOrFillsTheDisks() {
    OfficeForecast product = run(Routine.BUSY, 2, DATA, TRUNK);
    OfficeForecast trimming = run(Policy.HDFS, Routine.BUSY, 2, DATA, TRUNK);
    OfficeForecast keeping = run(Policy.CARBONITE, Routine.BUSY, 2, DATA, TRUNK);

    assertThat(trimming.days().getLast().morningBytes())
        .isGreaterThan(3 * product.days().getLast().morningBytes());
    assertThat(product.days().getLast().morningBytes()).isLessThan(DATA / 5);
    assertThat(keeping.copies()).isGreaterThan(1.25 * product.copies());
  }

  private static OfficeForecast run(Routine routine, int nights, long reads, long trunk) {
    return run(Policy.DESKFARM, routine, nights, reads, trunk);
  }

  private static OfficeForecast run(
      Policy policy, Routine routine, int nights, long reads, long trunk) {
    return run(
        policy, routine, nights, trunk, new Scenario.Job(reads, 11, Scenario.Start.COLD, 0, 0));
  }

  private static OfficeForecast run(
      Policy policy, Routine routine, int nights, long trunk, Scenario.Job job) {
    return run(policy, routine, nights, trunk, job, 1);
  }

  private static OfficeForecast run(
      Policy policy, Routine routine, int nights, long trunk, Scenario.Job job, long seed) {
    var hardware =
        new Hardware(
            PEERS, new Processor(2, 1, 0), 100_000_000_000L, 100_000_000, 1_000_000_000, trunk);

    var scenario =
        new Scenario(
            hardware, routine, new Trace(List.of()), policy, DATA, 8 * PEERS, job, nights, seed);
    return OfficeModel.run(scenario, _ -> {});
  }
}
