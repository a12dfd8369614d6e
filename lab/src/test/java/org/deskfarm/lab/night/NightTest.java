package org.deskfarm.lab.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListJobs;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.office.Evening;
import org.deskfarm.lab.office.Hardware;
import org.deskfarm.lab.office.Hosting;
import org.deskfarm.lab.office.Premises;
import org.deskfarm.lab.office.Processor;
import org.deskfarm.lab.office.Scenario;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two full switches on each floor, with a small share of the history. It fails on a bad schedule.
 */
@Tag("slow")
class NightTest {
  private static final int PEERS = 192;

  @Test
  void theJobStaysNearItsRooflineAfterPeopleHaveGoneHome() {
    NightReport night = Night.play(scenario(3, 0), evening(PEERS, -60_000, 0), null, 0, _ -> {});

    assertThat(night.committed()).isTrue();
    // Starting and ending take much of so short a job. The full size comes far nearer.
    assertThat(night.seconds() / night.rooflineSeconds()).isBetween(1.0, 2.0);
    assertThat(night.localReadShare()).isGreaterThan(0.9);
    assertThat(night.job().getMapsDone()).isLessThan(25 * PEERS);
    assertThat(night.job().getFigures().getFinishedMapsRerun()).isZero();
    assertThat(night.falseDepartures()).isZero();
  }

  @Test
  void sampledRangesSurviveDeparturesAndASeedReplays() {
    NightReport night = Night.play(scenario(1, 10), evening(PEERS, 5_000, 200), null, 1, _ -> {});
    NightReport again = Night.play(scenario(1, 10), evening(PEERS, 5_000, 200), null, 1, _ -> {});

    assertThat(night.committed()).isTrue();
    assertThat(night.job().getFigures().getDepartedAttempts()).isPositive();
    assertThat(night.job().getRanges()).isGreaterThan(PEERS);
    assertThat(night.unevenness()).isLessThan(1.6);
    assertThat(again.job()).isEqualTo(night.job());
  }

  @Test
  void departuresInMidJobCostLessThanThreeRooflines() {
    long data = 300_000_000_000L;
    var hardware =
        new Hardware(
            100, new Processor(2, 1, 0), 100_000_000_000L, 100_000_000, 1_000_000_000, 500_000_000);
    var job = new Scenario.Job(data, 9, Scenario.Start.COLD, 0, 10);
    Evening evening = evening(100, 10_000, 1_000, leaver -> leaver);

    NightReport night = Night.play(scenario(hardware, job, 100), evening, null, 1, _ -> {});

    assertThat(night.committed()).isTrue();
    assertThat(night.job().getFigures().getDepartedAttempts()).isPositive();
    assertThat(night.seconds() / night.rooflineSeconds()).isBetween(1.0, 3.0);
  }

  @Test
  void aDarkFloorsRerunsDoNotPileUpOnThePcsThatAreLeft() {
    var hardware =
        new Hardware(
            40,
            new Processor(1, 1, 0),
            100_000_000_000L,
            25_000_000,
            1_000_000_000,
            20_000_000_000L);
    var job = new Scenario.Job(120_000_000_000L, 1, Scenario.Start.COLD, 4_000, 80);
    Evening calm = evening(40, 0, 0).calm();
    List<Evening.Change> changes = new ArrayList<>(calm.changes());
    IntStream.range(0, 20)
        .forEach(
            pc ->
                changes.add(
                    new Evening.Change(Evening.JOB_START + 62_000, 2 * pc, Trace.Event.SLEEP)));
    List<String> lines = new ArrayList<>();

    NightReport night =
        Night.play(
            scenario(hardware, job, 100),
            new Evening(0, calm.holders(), changes, List.of()),
            null,
            0,
            lines::add);

    assertThat(night.committed()).isTrue();
    assertThat(night.job().getFigures().getFinishedMapsRerun()).isGreaterThan(1_000);
    Matcher counts =
        Pattern.compile(" 20 PCs.* (\\d+) fetch.* (\\d+) store").matcher(String.join("\n", lines));
    assertThat(
            counts
                .results()
                .map(each -> Integer.parseInt(each.group(1)) + Integer.parseInt(each.group(2))))
        .isNotEmpty()
        .allMatch(underWay -> underWay <= 20 * 20);
  }

  @Test
  void theNextNightReadsItsBaseWhereItLiesAndIsFarShorter() {
    NightReport night =
        Night.play(scenario(3, 0, true), evening(PEERS, -60_000, 0), null, 0, _ -> {});

    JobFigures figures = night.job().getFigures();
    assertThat(night.committed()).isTrue();
    assertThat((double) figures.getReusedInputBytes())
        .isGreaterThan(0.99 * night.job().getInputBytes());
    assertThat(night.seconds() * 1_000).isLessThan(night.firstRunMillis() / 3.0);
  }

  @Test
  void theJobCommitsThoughAThirdOfThePcsFallAsleepAndSomeWakeInItsMiddle() {
    var hardware =
        new Hardware(
            40, new Processor(2, 1, 0), 100_000_000_000L, 100_000_000, 1_000_000_000, 500_000_000);
    var job = new Scenario.Job(120_000_000_000L, 9, Scenario.Start.COLD, 0, 0);
    Evening crashes = evening(40, 5_000, 1_000);
    List<Evening.Change> changes = new ArrayList<>(crashes.changes().subList(0, 40));
    for (Evening.Change crash : crashes.changes().subList(40, 40 + leavers(40))) {
      changes.add(new Evening.Change(crash.millis(), crash.pc(), Trace.Event.SLEEP));
      if (crash.pc() < 20) {
        changes.add(new Evening.Change(crash.millis() + 15_000, crash.pc(), Trace.Event.WAKE));
      }
    }

    NightReport night =
        Night.play(
            scenario(hardware, job, 100),
            new Evening(0, crashes.holders(), changes),
            null,
            0,
            _ -> {});

    assertThat(night.committed()).isTrue();
    assertThat(night.seconds()).isGreaterThan(30);
    assertThat(night.job().getFigures().getDepartedAttempts()).isPositive();
    assertThat(night.falseDepartures()).isZero();
  }

  /** Each leader has a feed of its own, and the second dies as the reduces run. */
  @Test
  void theJobOutlivesItsLeadersAndRunsNoFinishedMapAgain() {
    NightReport calm = nightOfForty(2, List.of());
    long mapped = (long) (1_000 * calm.phases().getFirst().last());
    NightReport night =
        nightOfForty(2, List.of(Duration.ofMillis(mapped / 2), Duration.ofMillis(mapped + 3_000)));

    assertThat(night.committed()).isTrue();
    assertThat(night.leader().changes()).isEqualTo(2);
    assertThat(night.job().getFigures().getFinishedMapsRerun()).isZero();
  }

  @Test
  void theLeaderIsChargedAlikeEachTimeAndForMoreThanItsMessages() {
    NightReport night = nightOfForty(2, List.of());
    NightReport again = nightOfForty(2, List.of());

    assertThat(again.leader().steps()).isEqualTo(night.leader().steps());
    assertThat(night.leader().busy() * night.seconds())
        .isGreaterThan(1e-9 * night.leader().steps());
    assertThat(nightOfForty(4, List.of()).leader().steps()).isGreaterThan(night.leader().steps());
  }

  @Test
  void allOfTheSlotsTimeIsAccountedForAndEachRunIsWrittenThreeTimes() {
    NightReport night = nightOfForty(2, List.of());

    assertThat(night.phases()).extracting(Phase::name).containsExactly("maps", "reduces");
    for (Phase phase : night.phases()) {
      assertThat(List.of(phase.half(), phase.most(), phase.last(), night.seconds())).isSorted();
      assertThat(
              EnumSet.range(Phase.Share.COMPUTING, Phase.Share.IDLE).stream()
                  .mapToDouble(phase.shares()::get)
                  .sum())
          .isCloseTo(1, within(0.05));
    }
    Phase maps = night.phases().getFirst();
    double written = maps.shares().get(Phase.Share.DISKS) * maps.most() * 40 * 100e6;
    assertThat(written / (0.12 * night.job().getInputBytes())).isBetween(2.7, 3.3);
  }

  /** Its disks' gauge shows only writes. */
  private static NightReport nightOfForty(int gigabytesPerPc, List<Duration> leaderKills) {
    var hardware =
        new Hardware(
            40,
            new Processor(2, 1, 0),
            100_000_000_000L,
            100_000_000,
            1_000_000_000,
            20_000_000_000L,
            Premises.TWO_FLOORS,
            new Hosting(1, 100_000_000));
    var job =
        new Scenario.Job(
            40_000_000_000L * gigabytesPerPc,
            9,
            Scenario.Start.WARM,
            0,
            0,
            false,
            true,
            leaderKills);
    return Night.play(scenario(hardware, job, 100), evening(40, 0, 0).calm(), null, 0, _ -> {});
  }

  /** Commit 77e8e0d, whose workers took 5.7 CPU s for a GB, did this in 94 s on real machines. */
  @Test
  void theEveningOnDesksTakesAboutAsLongAsItDid() {
    long data = 384_000_000_000L;
    var hardware =
        new Hardware(
            64, new Processor(2, 1, 0), 100_000_000_000L, 100_000_000, 1_000_000_000, 320_000_000);
    var job = new Scenario.Job(data, 5.7, Scenario.Start.COLD, 0, 0);

    NightReport night =
        Night.play(scenario(hardware, job, PEERS), evening(64, -60_000, 0), null, 0, _ -> {});

    assertThat(night.seconds()).isBetween(0.75 * 94, 1.25 * 94);
  }

  @Test
  void inTwoSitesTheirLinkIsPacedAndNobodyIsTakenForGone() {
    Hardware hardware = twoSites(32, 100_000_000, 100_000_000_000L);
    var job = new Scenario.Job(64_000_000_000L, 9, Scenario.Start.COLD, 0, 0);

    NightReport night =
        Night.play(scenario(hardware, job, PEERS), evening(32, -60_000, 0), null, 0, _ -> {});

    assertThat(night.committed()).isTrue();
    assertThat(night.seconds()).isGreaterThan(night.rooflineSeconds());
    assertThat(night.falseDepartures()).isZero();
  }

  /** The modelled seat throws if the leader doesn't come to rest. Half a minute shows that. */
  @Test
  void peersThatHoldMuchAndWaitForALinkDoNotKeepTheLeaderLooking() {
    var job = new Scenario.Job(2_000_000_000_000L, 9, Scenario.Start.COLD, 0, 0, false, false);
    Scenario scenario = scenario(twoSites(40, 100_000_000, 1_000_000_000_000L), job, PEERS);
    Consumer<String> stop =
        progress -> {
          throw new CancellationException(progress);
        };

    assertThatThrownBy(() -> Night.play(scenario, evening(40, 60_000, 0), null, 0, stop))
        .isInstanceOf(CancellationException.class)
        .hasMessageContaining(" s: 40 PCs")
        .hasMessageNotContaining(" in 0 maps");
  }

  /** At first the two look much alike. A band in the second would need its link for 20 minutes. */
  @Test
  void theKeysGoToTheBuildingWhosePcsWakeAndNotToTheOneWhosePcsAreInUse() {
    NightReport night = nightWithOneBuildingDozing(12);

    assertThat(night.committed()).isTrue();
    assertThat(night.seconds()).isLessThan(300);
  }

  @Test
  void andAlsoIfBothHaveAsManyPcsAtFirst() {
    NightReport night = nightWithOneBuildingDozing(8);

    assertThat(night.committed()).isTrue();
    assertThat(night.seconds()).isLessThan(300);
  }

  /** Its PCs have the even numbers. */
  private static NightReport nightWithOneBuildingDozing(int firstDozer) {
    Hardware hardware = twoSites(24, 5_000_000, 100_000_000_000L);
    var policy = Policy.newBuilder();
    policy.addSettingsBuilder().setKey("wake").setValue("true");
    long data = 30_000_000_000L;
    var job = new Scenario.Job(data, 9, Scenario.Start.COLD, 0, 0);
    var scenario =
        new Scenario(
            hardware,
            Scenario.Routine.CALM,
            new Trace(List.of()),
            Scenario.Policy.DESKFARM,
            data,
            PEERS,
            job,
            1,
            1,
            new OfficePolicy(policy.build()));
    List<Evening.Change> present = new ArrayList<>();
    List<Evening.Change> dozing = new ArrayList<>();
    for (int pc = 0; pc < hardware.peers(); pc++) {
      if (pc < (pc % 2 == 0 ? firstDozer : 8)) {
        present.add(new Evening.Change(0, pc, true));
      } else if (pc % 2 == 0) {
        dozing.add(new Evening.Change(0, pc, true));
      }
    }
    var evening = new Evening(0, evening(24, 0, 0).holders(), present, dozing);
    return Night.play(scenario, evening, null, 0, _ -> {});
  }

  /** The heartbeats alone would take from two to nine times all that the leader can do. */
  @ParameterizedTest
  @ValueSource(ints = {250, 500, 1_000})
  void aLeaderThatCannotKeepUpWithTheHeartbeatsCatchesUp(int slowness) {
    var site = new Site(scenario(1, 0), 1);
    new StoredHistory(site, evening(PEERS, 0, 0).calm(), Evening.JOB_START).load(null);
    site.seat.lead();
    site.pcs.forEach(NightPc::start);
    site.timeline.runFor(30_000);

    site.seat.slowness = slowness;
    site.timeline.runFor(600_000);

    for (int question = 0; question < 10; question++) {
      long askedAt = site.timeline.millis();
      var _ = site.seat.ask(JobRequest.newBuilder().setList(ListJobs.getDefaultInstance()));
      assertThat(site.timeline.millis() - askedAt).isLessThan(60_000);
      site.timeline.runFor(20_000);
    }
    assertThat(site.falseDepartures).isZero();
  }

  private static Hardware twoSites(int peers, long linkBits, long diskBytes) {
    return new Hardware(
        peers,
        new Processor(2, 1, 0),
        diskBytes,
        100_000_000,
        1_000_000_000,
        20_000_000_000L,
        new Premises(2, 1, linkBits, 5, false, null));
  }

  private static Scenario scenario(int gigabytesPerPc, int reducers) {
    return scenario(gigabytesPerPc, reducers, false);
  }

  private static Scenario scenario(int gigabytesPerPc, int reducers, boolean incremental) {
    long data = 1_000_000_000L * gigabytesPerPc * PEERS;
    var processor = new Processor(2, 1, 0);
    var hardware =
        new Hardware(PEERS, processor, 100_000_000_000L, 100_000_000, 1_000_000_000, 960_000_000);
    var job = new Scenario.Job(data, 9, Scenario.Start.COLD, 0, reducers, incremental);
    return scenario(hardware, job, PEERS);
  }

  private static Scenario scenario(Hardware hardware, Scenario.Job job, int chunks) {
    long data = job.readBytes();
    var trace = new Trace(List.of());
    return new Scenario(
        hardware, Scenario.Routine.CALM, trace, Scenario.Policy.DESKFARM, data, chunks, job, 1, 1);
  }

  /** Each floor has two copies of a chunk, and 30% of the PCs leave, timed from the job's start. */
  private static Evening evening(int peers, long firstLeaves, long gapMillis) {
    return evening(peers, firstLeaves, gapMillis, leaver -> leaver * peers / leavers(peers));
  }

  private static int leavers(int peers) {
    return Math.round(0.3f * peers);
  }

  private static Evening evening(
      int peers, long firstLeaves, long gapMillis, IntUnaryOperator pcOfLeaver) {
    var random = new Random(1);
    List<IntList> holders = new ArrayList<>();
    for (int chunk = 0; chunk < 1_000; chunk++) {
      int[] seats = random.ints(0, peers / 2).distinct().limit(4).toArray();
      holders.add(IntList.of(2 * seats[0], 2 * seats[1], 2 * seats[2] + 1, 2 * seats[3] + 1));
    }
    List<Evening.Change> changes = new ArrayList<>();
    IntStream.range(0, peers).forEach(pc -> changes.add(new Evening.Change(0, pc, true)));
    for (int pc = 0; pc < leavers(peers); pc++) {
      changes.add(
          new Evening.Change(
              Evening.JOB_START + firstLeaves + pc * gapMillis, pcOfLeaver.applyAsInt(pc), false));
    }
    return new Evening(0, holders, changes);
  }
}
