package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.Release;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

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
  @KnownBug(
      slug = "older_leader_mixes_two_releases",
      rank = Rank.WRONG_ANSWER,
      summary =
          "During an upgrade, a job can commit the tasks of two releases, if a PC of the older one"
              + " comes back or goes back, and at once becomes the leader.",
      failsWith = "work that an older leader would take for its own")
  void anOlderSeatThatComesBackFindsNoWorkOfTheNewerRelease() {
    Scene scene = withOneOlderPc();
    Office office = scene.office;
    Pc away = office.pcs.getLast();
    away.crash();
    long job = scene.submit(scene.generator(10_000, 100));
    office.runFor(180_000);

    assertThat(office.history.seating().getSeatsList())
        .anyMatch(seat -> seat.getName().equals(away.name()));
    assertThat(scene.winners(job, false))
        .as("work that an older leader would take for its own")
        .isEmpty();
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
