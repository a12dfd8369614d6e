package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.Release;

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
}
