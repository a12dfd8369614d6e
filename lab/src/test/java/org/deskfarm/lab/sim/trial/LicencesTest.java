package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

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
