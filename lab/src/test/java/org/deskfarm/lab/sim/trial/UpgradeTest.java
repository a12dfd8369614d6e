package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Seating;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two neighbouring releases in one office. */
class UpgradeTest {
  @EverySeed
  void noOutputMixesTheWorkOfReleasesWhoseTasksFollowOtherRules(long seed) {
    Release older = Upgrade.OLD.toBuilder().setHighestFeatureLevel(1).build();
    var scene = new Scene(seed, new Office.Plan(8, 1, 1, 0, older), 12);
    Office office = scene.office;
    long job = scene.submit(scene.generator(10_000, 60));
    scene.awaitWinners(job, false, 8);
    List<Long> byOlder =
        scene.winners(job, false).stream().flatMap(map -> Books.objects(map).stream()).toList();
    office.upgrade.rollOut(1);

    for (Pc pc : List.copyOf(office.pcs)) {
      pc.crash();
      pc.start();
      office.runFor(3_000);
    }

    scene.awaitCommit(job);
    assertThat(office.ledger.names.chunks(scene.status(job).getOutput()))
        .doesNotContainAnyElementsOf(byOlder);
  }

  @Test
  void aNapOfTheLastOlderSeatCostsNoFinishedMap() {
    Scene scene = withOneOlderPc();
    long job = scene.submit(scene.generator(5_000, 20));
    scene.awaitWinners(job, false, 3);

    Runnable wake = scene.office.pcs.getLast().sleep(false);
    Pc leader = scene.office.leader();
    leader.crash();
    leader.start();
    scene.office.runFor(90_000);
    wake.run();

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  /** The older release's own leader can't be simulated, so this looks for what it would inherit. */
  @Test
  void noOlderPcHasAVoteWhileAJobHoldsWorkOfTheNewerRelease() {
    Scene scene = withOneOlderPc();
    Office office = scene.office;
    Pc older = office.pcs.getLast();
    office.upgrade.rollOut(0);
    older.crash();
    long job = scene.submit(scene.generator(5_000, 30));
    Runnable check =
        () -> assertThat(isSeat(office, older) && holdsNewerWork(scene, job)).isFalse();

    watch(office, check, () -> holdsNewerWork(scene, job));
    older.start();
    watch(office, check, () -> isSeat(office, older));

    scene.awaitCommit(job);
  }

  @Test
  void anOlderPcIsNotMadeAStandbyAtTheCostOfAJobsWork() {
    Release older = Upgrade.OLD.toBuilder().setHighestFeatureLevel(1).build();
    var scene = new Scene(1, new Office.Plan(8, 1, 1, 0, older), 12);
    Office office = scene.office;
    Seating seating = office.history.seating();
    List<String> members =
        Stream.concat(seating.getSeatsList().stream(), seating.getStandbysList().stream())
            .map(Contact::getName)
            .toList();
    Pc outsider =
        office.pcs.stream().filter(pc -> !members.contains(pc.name())).findAny().orElseThrow();
    outsider.crash();
    office.upgrade.rollOut(1);
    for (Pc pc : office.pcs.stream().filter(pc -> !pc.equals(outsider)).toList()) {
      pc.crash();
      pc.start();
      office.runFor(5_000);
    }
    office.upgrade.rollOut(0);
    outsider.start();
    long job = scene.submit(scene.generator(5_000, 60));
    scene.awaitWinners(job, false, 10);

    String standby = office.history.seating().getStandbys(0).getName();
    office.pcs.stream().filter(pc -> pc.name().equals(standby)).forEach(Pc::crash);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @Test
  void aFailedJobKeepsNoOlderPcFromAnEmptySeat() {
    Scene scene = withOneOlderPc();
    Office office = scene.office;
    Pc older = office.pcs.getLast();
    office.upgrade.rollOut(0);
    older.crash();
    long job = scene.submit(scene.job(Code.Kind.BROKEN, 500, 2));
    scene.awaitEnd(job);
    assertThat(holdsNewerWork(scene, job)).isTrue();

    older.start();
    office.await("it has its seat", 30_000, () -> isSeat(office, older));

    assertThat(holdsNewerWork(scene, job)).isFalse();
  }

  @Test
  void anOlderSeatKeepsItsVoteThroughAnAbsenceThatHoldsUpNoJob() {
    Office office = withOneOlderPc().office;
    Pc older = office.pcs.getLast();
    older.crash();

    office.runFor(180_000);

    assertThat(isSeat(office, older)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"STEADY", "BROKEN"})
  void seatsThatAllGoBackHaveNoMajorityWhileAJobHoldsWorkOfTheNewerRelease(Code.Kind kind) {
    Scene scene = withOneOlderPc();
    Office office = scene.office;
    office.pcs.getLast().crash();
    long job = scene.submit(scene.job(kind, 500, 2));
    Runnable check =
        () -> {
          if (scene.status(job).getState() != JobState.COMMITTED && holdsNewerWork(scene, job)) {
            assertThat(barredSeats(office)).isGreaterThanOrEqualTo(3);
          }
        };

    watch(office, check, () -> holdsNewerWork(scene, job));
    office.leader().crash();
    long later = office.now() + 40_000;
    watch(office, check, () -> office.now() > later);

    // A job that failed can be retried.
    assertThat(barredSeats(office) >= 3).isEqualTo(kind == Code.Kind.BROKEN);
  }

  @Test
  void seatsMayAllGoBackWhileTheOlderPcsDoTheWork() {
    Scene scene = withOneOlderPc();
    long job = scene.submit(scene.generator(5_000, 20));
    scene.awaitWinners(job, false, 3);

    assertThat(barredSeats(scene.office)).isZero();
  }

  @EverySeed
  void aJobRunsThroughARolloutAndTheLevelWaitsForAPcThatIsAway(long seed) {
    var scene = new Scene(seed, 8);
    Office office = scene.office;
    long job = scene.submit(scene.job(Code.Kind.STEADY, 20_000, 3));
    Pc away = office.pcs.getLast();
    away.crash();
    office.upgrade.rollOut(1);
    for (Pc pc : List.copyOf(office.pcs.subList(0, office.pcs.size() - 1))) {
      pc.crash();
      pc.start();
      office.runFor(3_000);
    }
    scene.awaitCommit(job);
    office.runFor(60_000);
    assertThat(office.upgrade.finished()).isFalse();

    away.start();
    office.await("the level rises", 30_000, office.upgrade::finished);
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 500, 3)));
  }

  private static void watch(Office office, Runnable check, BooleanSupplier done) {
    for (int millis = 0; !done.getAsBoolean(); millis += 20) {
      assertThat(millis).isLessThan(200_000);
      office.runFor(20);
      check.run();
    }
  }

  private static long barredSeats(Office office) {
    return office.pcs.stream()
        .filter(pc -> isSeat(office, pc) && pc.seatDisk.barsLastRelease())
        .count();
  }

  private static boolean isSeat(Office office, Pc pc) {
    return office.history.seating().getSeatsList().stream()
        .anyMatch(seat -> seat.getName().equals(pc.name()));
  }

  private static boolean holdsNewerWork(Scene scene, long job) {
    return scene.winners(job, false).stream().anyMatch(map -> map.getOutput().getByLevelTwo());
  }

  /** It is the last of five, and doesn't lead. */
  private static Scene withOneOlderPc() {
    Release older = Upgrade.OLD.toBuilder().setHighestFeatureLevel(1).build();
    var scene = new Scene(1, new Office.Plan(5, 1, 1, 0, older), 12);
    Office office = scene.office;
    office.upgrade.rollOut(1);
    for (Pc pc : List.copyOf(office.pcs.subList(0, 4))) {
      pc.crash();
      pc.start();
      office.runFor(5_000);
    }
    Runnable wake = office.pcs.getLast().sleep(false);
    office.runFor(5_000);
    wake.run();
    office.runFor(5_000);
    assertThat(office.leader()).isNotEqualTo(office.pcs.getLast());
    return scene;
  }
}
