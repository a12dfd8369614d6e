package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.format.wire.Stage;

/** {@code --at-once}, judged by what the PCs are computing after every event. */
class LicencesTest {
  private static final int LICENCES = 3;

  private Scene scene;
  private long most;

  @EverySeed
  void shortTasksGetNoLeasesAndUseEveryLicence(long seed) {
    scene = new Scene(seed, 8);
    long job = scene.submit(scene.generator(100, 60).setAtOnce(LICENCES));

    watchUntilCommit(job);

    assertThat(most).isEqualTo(LICENCES);
  }

  @EverySeed
  void aBackupNeedsALicence(long seed) {
    scene = new Scene(seed, 8);
    scene.office.pcs.subList(0, 4).forEach(pc -> pc.slowness = 20);
    long job = scene.submit(scene.generator(1_000, 20).setAtOnce(LICENCES));

    watchUntilCommit(job);
  }

  @EverySeed
  void aNewLeaderLeavesLicencesToAPcThatItHasNotHeardFrom(long seed) {
    scene = new Scene(seed, 8);
    long job = scene.submit(scene.generator(60_000, 8).setAtOnce(LICENCES));
    watchFor(2_000);
    Pc leader = scene.office.leader();

    cutOff(scene.awaitAttempt(each -> !each.pc.equals(leader)).pc);
    leader.crash();

    watchUntilCommit(job);
  }

  @EverySeed
  void aPcThatIsCutOffStopsItsTaskBeforeAnotherStarts(long seed) {
    scene = new Scene(seed, 8);
    long job = scene.submit(scene.generator(90_000, 5).setAtOnce(LICENCES));
    watchFor(2_000);
    Pc leader = scene.office.leader();

    cutOff(scene.awaitAttempt(each -> !each.pc.equals(leader)).pc);

    watchUntilCommit(job);
  }

  @EverySeed
  void reducesThatWaitForALostMapGiveItALicence(long seed) {
    scene = new Scene(seed, 6);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 20).setAtOnce(LICENCES));
    scene.awaitWinners(job, true, 2);

    scene.loseMapOutput(job);

    watchUntilCommit(job);
  }

  @EverySeed
  void aPcThatWakesAfterItsLicenceHasGoneStopsItsTask(long seed) {
    scene = new Scene(seed, 8);
    long job = scene.submit(scene.generator(200_000, 5).setAtOnce(LICENCES));
    watchFor(2_000);
    Pc leader = scene.office.leader();
    Runnable wake = scene.awaitAttempt(each -> !each.pc.equals(leader)).pc.sleep(true);
    scene.office.runFor(50_000);

    wake.run();
    scene.office.runFor(5_000);

    watchUntilCommit(job);
  }

  @EverySeed
  void aTransferThatStandsStillGivesItsLicenceUp(long seed) {
    for (Stage stage : List.of(Stage.FETCHING, Stage.STORING)) {
      scene = new Scene(seed, 8);
      long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 2).setAtOnce(1));
      scene.awaitAttempt(
                  each -> each.stage == stage && (each.task.hasReduce() || stage == Stage.STORING))
              .pc
              .defect =
          Pc.Defect.DROPS_STREAMS;

      scene.awaitCommit(job);
    }
  }

  @EverySeed
  void aLicensedJobLeavesTheOtherSlotsToOneOfLowerPriority(long seed) {
    scene = new Scene(seed, 8);
    scene.submit(scene.generator(30_000, 100).setAtOnce(1));
    scene.office.runFor(2_000);
    long other = scene.submit(scene.generator(30_000, 100).setPriority(-1));
    scene.office.runFor(100_000);

    assertThat(scene.running().filter(each -> each.task.getJob() == other)).hasSizeGreaterThan(5);
  }

  private void cutOff(Pc pc) {
    Set<String> others = new TreeSet<>(scene.office.wiring.desks());
    others.remove(pc.name());
    scene.office.wiring.cut(new Wiring.Cut(Set.of(pc.name()), others, false));
  }

  private void watchFor(long millis) {
    long end = scene.office.now() + millis;
    scene.office.await("time passes", 2 * millis, () -> look() && scene.office.now() >= end);
  }

  private void watchUntilCommit(long job) {
    scene.office.await(
        "the job ends", 1_000_000, () -> look() && scene.office.ledger.outcome(job) != null);
    scene.awaitCommit(job);
  }

  private boolean look() {
    most = Math.max(most, scene.running().filter(each -> each.stage == Stage.COMPUTING).count());
    assertThat(most).isLessThanOrEqualTo(LICENCES);
    return true;
  }
}
