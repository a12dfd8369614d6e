package org.deskfarm.lab.night;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.office.Evening;
import org.deskfarm.lab.office.Hardware;
import org.deskfarm.lab.office.Processor;
import org.deskfarm.lab.office.Scenario;
import org.junit.jupiter.api.Test;

/** A fortieth of the office, with a fifth of each PC's data. It fails on a bad schedule. */
class NightTest {
  private static final int PEERS = 100;
  private static final long DATA = 3_000_000_000L * PEERS;

  @Test
  void theJobStaysNearItsRooflineAfterPeopleHaveGoneHome() {
    NightReport night = Night.play(scenario(0), evening(-60_000, 0), null, 0, _ -> {});

    assertThat(night.committed()).isTrue();
    assertThat(night.seconds() / night.rooflineSeconds()).isBetween(1.0, 1.6);
    assertThat(night.localReadShare()).isGreaterThan(0.9);
    assertThat(night.job().getMapsDone()).isLessThan(25 * PEERS);
    assertThat(night.job().getFigures().getFinishedMapsRerun()).isZero();
    assertThat(night.falseDepartures()).isZero();
  }

  @Test
  void sampledRangesSurviveDeparturesAndASeedReplays() {
    NightReport night = Night.play(scenario(10), evening(10_000, 1_000), null, 1, _ -> {});
    NightReport again = Night.play(scenario(10), evening(10_000, 1_000), null, 1, _ -> {});

    assertThat(night.committed()).isTrue();
    assertThat(night.job().getFigures().getDepartedAttempts()).isPositive();
    assertThat(night.seconds() / night.rooflineSeconds()).isBetween(1.0, 3.0);
    assertThat(night.job().getRanges()).isGreaterThan(PEERS);
    assertThat(night.unevenness()).isLessThan(1.6);
    assertThat(again.job()).isEqualTo(night.job());
  }

  private static Scenario scenario(int reducers) {
    var processor = new Processor(2, 1, 0);
    var hardware =
        new Hardware(PEERS, processor, 100_000_000_000L, 100_000_000, 1_000_000_000, 500_000_000);
    var job = new Scenario.Job(DATA, 9, Scenario.Start.COLD, 0, reducers);
    var trace = new Trace(List.of());
    return new Scenario(
        hardware, Scenario.Routine.CALM, trace, Scenario.Policy.DESKFARM, DATA, PEERS, job, 1, 1);
  }

  /** Each floor has two copies of a chunk, and 30 PCs leave, timed from the job's start. */
  private static Evening evening(long firstLeaves, long gapMillis) {
    var random = new Random(1);
    List<IntList> holders = new ArrayList<>();
    for (int chunk = 0; chunk < 1_000; chunk++) {
      int[] seats = random.ints(0, PEERS / 2).distinct().limit(4).toArray();
      holders.add(IntList.of(2 * seats[0], 2 * seats[1], 2 * seats[2] + 1, 2 * seats[3] + 1));
    }
    List<Evening.Change> changes = new ArrayList<>();
    IntStream.range(0, PEERS).forEach(pc -> changes.add(new Evening.Change(0, pc, true)));
    for (int pc = 0; pc < 30; pc++) {
      changes.add(new Evening.Change(Evening.JOB_START + firstLeaves + pc * gapMillis, pc, false));
    }
    return new Evening(0, holders, changes);
  }
}
