package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Jobs that must end, and must free what they no longer need, once a fault is over. */
@Tag("slow")
class StuckJobsTest {
  @Test
  void aRetriedJobEndsThoughAPcSleptThroughItsFailure() {
    for (long seed = 1; seed <= 5; seed++) {
      var scene = new Scene(seed, new Office.Plan(5, 1, 1, 0), 60);
      long job = scene.submit(scene.job(Code.Kind.HUNGRY, 2_000, 5).setMaps(60));
      scene.awaitWinners(job, false, 8);
      List<Pc> followers =
          scene.office.pcs.stream().filter(pc -> !pc.equals(scene.office.leader())).toList();
      Runnable wake = followers.getFirst().sleep(false);
      assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.FAILED);

      assertThat(scene.retry(job).hasRefusal()).isFalse();
      wake.run();
      scene.office.runFor(1_000);
      // The sleeper is given this one's range.
      followers.getLast().crash();

      scene.awaitCommit(job);
    }
  }

  @Test
  void aQuarantinedPcsMapsRunAgainWhileLargeReducesWaitForThem() {
    var scene = new Scene(1, new Office.Plan(10, 1, 1, 0), 400);
    List<Pc> pcs = scene.office.pcs;
    // So that some of the input is only on PCs that take no task.
    pcs.subList(3, 10).forEach(pc -> scene.quarantine(pc.name()));
    long job = scene.submit(scene.job(Code.Kind.STEADY, 2_000, 3));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    scene.quarantine(pcs.getFirst().name());

    scene.awaitCommit(job);
  }

  @Test
  void pcsThatCannotHostATaskDoNotFailTheJobWhileAnotherRunsIt() {
    var scene = new Scene(1, 11);
    scene.office.pcs.forEach(pc -> pc.slowness = 600);
    long job = scene.submit(scene.generator(300, 1));
    Pc able = scene.awaitAttempt(attempt -> attempt.stage == Stage.COMPUTING).pc;

    for (Pc pc : scene.office.pcs) {
      pc.slowness = 1;
      pc.defect = pc.equals(able) ? Pc.Defect.NONE : Pc.Defect.LACKS_INTERPRETER;
    }

    scene.awaitCommit(job);
  }

  @EverySeed
  void aJobOutlastsANapOfTheOnlyPcThatCanHostIt(long seed) {
    var scene = new Scene(seed, 7);
    Pc able = scene.office.pcs.getLast();
    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.LACKS_INTERPRETER);
    able.defect = Pc.Defect.NONE;
    scene.office.pcs.subList(0, 6).forEach(pc -> pc.slowness = 20);
    long job = scene.submit(scene.generator(1_000, 20));
    scene.awaitWinners(job, false, 1);

    able.leave();
    scene.office.runFor(90_000);

    assertThat(scene.status(job).getFigures().getFailedAttempts()).isLessThan(40);
    able.start();
    scene.awaitCommit(job);
  }

  @EverySeed
  void aJobThatNoPcCanHostFailsThoughOthersOnceRanIt(long seed) {
    for (boolean reducing : List.of(true, false)) {
      var scene = new Scene(seed, 7);
      SubmitJob.Builder spec = scene.job(Code.Kind.STEADY, 2_000, 1).setMaps(reducing ? 1 : 12);
      long job = scene.submit(spec);
      scene.office.ledger.jobs.mayFail.add(job);
      scene.awaitWinners(job, false, 1);

      scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.LACKS_INTERPRETER);
      var left = scene.winners(job, false);
      left.forEach(map -> scene.office.named(map.getPeer()).leave());
      // A PC that stays may yet finish its map. It then shows that the interpreter has gone.
      if (!reducing && !winsSoon(scene, job, left.stream().map(Winner::getPeer).toList())) {
        // Nothing shows yet that those have lost the interpreter too.
        scene.office.runFor(230_000);
        assertThat(scene.status(job).getStall().getObstacle())
            .contains("away", scene.winners(job, false).getFirst().getPeer(), "no interpreter");
        scene.office.pcs.forEach(Pc::start);
      }

      scene.office.await(
          "it ends", reducing ? 30_000 : 240_000, () -> scene.office.ledger.outcome(job) != null);
      assertThat(scene.status(job).getFailure()).contains("no interpreter");
    }
  }

  private static boolean winsSoon(Scene scene, long job, List<String> except) {
    scene.office.runFor(10_000);
    return scene.winners(job, false).stream().anyMatch(map -> !except.contains(map.getPeer()));
  }

  @EverySeed
  void theOnePcThatCanHostItsReducesRunsThemThoughAllCanMap(long seed) {
    var scene = new Scene(seed, new Office.Plan(24, 1, 1, 0), 48);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 2_000, 2).setMaps(48));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    Pc able = scene.office.pcs.get(7);
    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.LACKS_INTERPRETER);
    able.defect = Pc.Defect.NONE;
    able.slowness = 30;

    scene.awaitCommit(job);
  }

  @EverySeed
  void norDoesTheJobFailIfThatPcNapsDuringItsFirstReduce(long seed) {
    var scene = new Scene(seed, new Office.Plan(24, 1, 1, 0), 48);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 2_000, 2).setMaps(48));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    Pc able = scene.office.pcs.get(7);
    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.LACKS_INTERPRETER);
    able.defect = Pc.Defect.NONE;
    able.slowness = 100;
    scene.awaitAttempt(attempt -> attempt.task.hasReduce() && attempt.pc.equals(able));
    // It is away when the others get their second chance.
    scene.office.runFor(30_000);
    able.slowness = 1;
    able.crash();
    scene.office.runFor(70_000);
    able.start();

    scene.awaitCommit(job);
  }

  @EverySeed
  void aRetryDoesNotWaitLongForAPcThatAnotherJobOccupies(long seed) {
    var scene = new Scene(seed, 3);
    scene.submit(scene.generator(200_000, 1));
    Pc busy = scene.awaitAttempt(attempt -> attempt.stage == Stage.COMPUTING).pc;
    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.CRASHES_TASKS);
    busy.defect = Pc.Defect.NONE;
    long job = scene.submit(scene.generator(2_000, 1));
    scene.office.await("it is tried a third time", 15_000, () -> scene.office.attempts.size() == 4);
    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.NONE);

    assertThat(scene.awaitCommit(job).getFailedAttempts()).isEqualTo(2);
  }

  @EverySeed
  void aJobFailsSoonIfItsReducesFitNoHost(long seed) {
    var scene = new Scene(seed, 20);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 1).setMaps(2));
    scene.office.ledger.jobs.mayFail.add(job);
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.LACKS_INTERPRETER);

    scene.office.await("it ends", 30_000, () -> scene.office.ledger.outcome(job) != null);
    assertThat(scene.status(job).getFailure()).contains("no interpreter");
  }

  @Test
  void oneFullDiskDoesNotCostAFailedJobItsWork() {
    var scene = new Scene(1, 5);
    long job = scene.submit(scene.job(Code.Kind.HUNGRY, 500, 2));
    assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.FAILED);
    List<Pc> followers =
        scene.office.pcs.stream().filter(pc -> !pc.equals(scene.office.leader())).toList();
    followers.getLast().disk.full = true;
    followers.subList(0, 2).forEach(Pc::crash);
    scene.office.runFor(5_000);
    var place = StoreRequest.newBuilder().setPlace(Place.newBuilder().setCount(1).setSize(500_000));
    assertThat(
            scene
                .user
                .<Reply>await("a write is refused", done -> scene.user.ask(place, done))
                .hasRefusal())
        .isTrue();
    followers.forEach(Pc::start);
    scene.office.runFor(15_000);

    assertThat(scene.retry(job).getRefusal().getMessage()).isEmpty();
    scene.awaitCommit(job);
  }
}
