package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** Jobs that must end, and must free what they no longer need, once a fault is over. */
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
    pcs.subList(3, 10).forEach(pc -> quarantine(scene, pc.name()));
    long job = scene.submit(scene.job(Code.Kind.STEADY, 2_000, 3));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    quarantine(scene, pcs.getFirst().name());

    scene.awaitCommit(job);
  }

  @Test
  @KnownBug(
      slug = "voided_work_fills_disks_for_good",
      rank = Rank.HANG_OR_CRASH,
      summary =
          "Work that a running job has thrown away stays on the disks, so a job that fits can wait"
              + " for room for ever.",
      failsWith = "copies of the part that was thrown away")
  void aPartThatWasThrownAwayLeavesTheDisksWhileItsJobRuns() {
    var scene = new Scene(1, 5);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 20));
    scene.awaitWinners(job, true, 3);
    Winner voided = scene.winners(job, true).getFirst();
    scene.office.pcs.forEach(pc -> pc.slowness = 10_000);

    quarantine(scene, voided.getPeer());
    scene.office.runFor(180_000);

    assertThat(scene.winners(job, true)).doesNotContain(voided);
    assertThat(scene.office.contents.holders(Books.objects(voided).getFirst()))
        .as("copies of the part that was thrown away")
        .isEmpty();
  }

  @Test
  @KnownBug(
      slug = "small_pcs_fail_job_that_fits",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "PCs whose memory allowance is too small for a task can fail its job, though a larger PC"
              + " is running it.",
      failsWith = "a sound job failed")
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

  private static void quarantine(Scene scene, String pc) {
    var request =
        AccessRequest.newBuilder()
            .setQuarantine(QuarantineChange.newBuilder().setPeer(pc).setReason("doubted"));
    Reply reply = scene.user.await("it is in quarantine", done -> scene.user.change(request, done));
    assertThat(reply.getRefusal().getMessage()).isEmpty();
  }
}
