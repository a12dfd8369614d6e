package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Winner;

/** Finished maps that are taken back, because their PC or their result is doubted. */
class RevokedMapsTest {
  @EverySeed
  void waitingReducesDoNotKeepOutTheBackupOfAMapThatRunsAgain(long seed) {
    var scene = new Scene(seed, 4);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 60));
    scene.awaitWinners(job, true, 2);
    scene.office.pcs.forEach(pc -> pc.slowness = 10_000);
    scene.loseMapOutput(job);
    ModelAttempt stuck = scene.awaitAttempt(attempt -> attempt.task.hasMap());
    scene.office.pcs.stream().filter(pc -> !pc.equals(stuck.pc)).forEach(pc -> pc.slowness = 1);

    scene.awaitCommit(job);
  }

  @EverySeed
  void waitingReducersNeverStarveTheMapsOfAQuarantinedPc(long seed) {
    var scene = new Scene(seed, 4);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 100));
    scene.awaitWinners(job, true, 1);

    scene.loseMapOutput(job);
    ModelAttempt rerun = scene.awaitAttempt(attempt -> attempt.task.hasMap());
    assertThat(scene.winners(job, false)).extracting(Winner::getPeer).contains(rerun.pc.name());
    rerun.flip = BitFlip.STUCK;

    scene.awaitCommit(job);
  }

  @EverySeed
  void waitingReducersNeverStarveADisputedSplit(long seed) {
    Scene scene = twoFloors(seed);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 50, 400).setMaps(96).setPureMap(true));
    scene.awaitWinners(job, true, 1);
    for (int band = 1; band <= 2; band++) {
      int mask = band;
      scene.winners(job, false).stream()
          .filter(map -> map.getTask().getBands() == mask)
          .limit(1)
          .forEach(map -> Books.objects(map).forEach(scene.office.contents::destroyEverywhere));
    }
    scene.office.pcs.forEach(Pc::crash);
    scene.office.pcs.forEach(Pc::start);

    scene.awaitAttempt(attempt -> attempt.task.hasMap()).flip = BitFlip.UNSEEN;

    scene.awaitCommit(job);
  }

  @EverySeed
  void oneWrongMapIsThrownOutWithoutTheJobBeingTakenForImpure(long seed) {
    Scene scene = twoFloors(seed);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 50, 12).setMaps(96).setPureMap(true));

    scene.awaitAttempt(attempt -> attempt.name.getBands() != 0).flip = BitFlip.UNSEEN;
    scene.awaitWinners(job, true, 1);

    assertThat(scene.office.history.books().jobs.get(job).getShuffle().getMapsOnce()).isFalse();
    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isOne();
  }

  @EverySeed
  void aPcWhoseEveryMapIsWrongLeavesNoTraceInTheAnswer(long seed) {
    Scene scene = twoFloors(seed);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 50, 12).setMaps(96).setPureMap(true));
    Pc bad = scene.awaitAttempt(attempt -> attempt.name.getBands() != 0).pc;

    scene.office.await(
        "the job ends",
        300_000,
        () -> {
          scene
              .running()
              .filter(each -> each.pc.equals(bad))
              .forEach(each -> each.flip = BitFlip.UNSEEN);
          return scene.office.ledger.outcome(job) != null;
        });

    scene.awaitCommit(job);
  }

  @EverySeed
  void aFailedJobLosesAQuarantinedPcsMapsAndThenItsPurgedInput(long seed) {
    var scene = new Scene(seed, new Office.Plan(5, 1, 1, 0), 60);
    long job = scene.submit(scene.job(Code.Kind.HUNGRY, 2_000, 5).setMaps(60));
    int mapsDone = scene.awaitEnd(job).getMapsDone();

    scene.quarantine(scene.winners(job, false).getFirst().getPeer());
    var purge =
        StoreRequest.newBuilder()
            .setRemove(Remove.newBuilder().setPath(Scene.INPUT).setPurge(true));
    scene.user.<Reply>await("the input is purged", done -> scene.user.change(purge, done));

    JobStatus status = scene.status(job);
    assertThat(status.getMapsDone()).isLessThan(mapsDone);
    assertThat(status.getFailure()).contains("erased");
  }

  private static Scene twoFloors(long seed) {
    var scene = new Scene(seed, new Office.Plan(12, 2, 1, 40_000_000), 96);
    scene.office.runFor(120_000);
    return scene;
  }
}
