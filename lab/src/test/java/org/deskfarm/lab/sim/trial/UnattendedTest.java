package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Retries, chains, priorities and forecasts: what lets a job be left alone. */
@Tag("slow")
class UnattendedTest {
  @EverySeed
  void aRetryUnderANewLeaderRunsOnlyWhatHadNotFinished(long seed) {
    var scene = new Scene(seed, 6);
    long job = failed(scene);
    List<Winner> kept = scene.winners(job, false);
    assertThat(kept).isNotEmpty();
    scene.office.leader().crash();

    assertThat(scene.retry(job).hasRefusal()).isFalse();
    scene.awaitWinners(job, true, 1);
    assertThat(scene.winners(job, false)).containsAll(kept);
    JobFigures figures = scene.awaitCommit(job);
    assertThat(figures.getFinishedMapsRerun()).isZero();
    assertThat(figures.getRetries()).isEqualTo(1);
  }

  @EverySeed
  void aRetryRedoesTheWorkOfAPcThatWasSetAside(long seed) {
    var scene = new Scene(seed, 6);
    long job = failed(scene);
    String peer = scene.winners(job, false).getFirst().getPeer();
    var aside =
        AccessRequest.newBuilder().setQuarantine(QuarantineChange.newBuilder().setPeer(peer));
    scene.user.<Reply>await("the PC is set aside", done -> scene.user.change(aside, done));

    assertThat(scene.winners(job, false)).noneMatch(winner -> winner.getPeer().equals(peer));
    scene.retry(job);
    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isPositive();
  }

  @EverySeed
  void aRetryNeverReplacesWhatWasWrittenSinceTheFailure(long seed) {
    var scene = new Scene(seed, 6);
    long job = failed(scene);
    String output = scene.status(job).getOutput();
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 100, 1).setOutput(output)));

    assertThat(scene.retry(job).getRefusal().getMessage()).contains(output + " has changed");
    new Convergence(scene.office).require();
  }

  @EverySeed
  void aFailedJobsWorkIsGivenUpOnceMostDisksAreFull(long seed) {
    var scene = new Scene(seed, 6);
    long job = failed(scene);
    List<Long> runs =
        scene.winners(job, false).stream().flatMap(map -> Books.objects(map).stream()).toList();
    scene.office.pcs.subList(0, 3).forEach(pc -> pc.disk.full = true);
    scene.office.runFor(30_000);
    assertThat(scene.status(job).getRetryUntilMillis()).isPositive();

    scene.office.pcs.get(3).disk.full = true;
    scene.office.runFor(30_000);

    assertThat(scene.retry(job).getRefusal().getMessage()).contains("given up to make room");
    assertThat(scene.office.pcs.stream().flatMap(pc -> pc.disk.objects().stream()))
        .doesNotContainAnyElementsOf(runs);
  }

  @EverySeed
  void aFailedJobsWorkOutlastsAWriteThatLacksOnlyPeers(long seed) {
    var scene = new Scene(seed, 3);
    long job = failed(scene);
    Pc away = scene.office.leader();
    away.crash();
    scene.office.runFor(10_000);
    long other = scene.submit(scene.generator(300, 1));
    scene.office.runFor(30_000);
    away.start();
    scene.awaitCommit(other);

    assertThat(scene.retry(job).getRefusal().getMessage()).isEmpty();
    scene.awaitCommit(job);
  }

  @EverySeed
  void aChainGoesOnWithoutItsClientOrItsLeader(long seed) {
    var scene = new Scene(seed, 6);
    SubmitJob.Builder first = scene.job(Code.Kind.STEADY, 2_000, 2);
    SubmitJob.Builder second = reading(scene, first).addAfter(scene.submit(first));
    long last = scene.submit(reading(scene, second).addAfter(scene.submit(second)));
    assertThat(scene.status(last).getWaiting()).isTrue();
    scene.office.leader().crash();

    JobFigures figures = scene.awaitCommit(last);
    assertThat(figures.getInputRecords()).isEqualTo(scene.status(1).getFigures().getInputRecords());
    assertThat(figures.getAfterMillis()).isGreaterThan(4_000);
  }

  @EverySeed
  void aChainFailsWithItsFirstJob(long seed) {
    var scene = new Scene(seed, 6);
    SubmitJob.Builder first = scene.job(Code.Kind.BROKEN, 2_000, 2);
    SubmitJob.Builder second = reading(scene, first).addAfter(scene.submit(first));
    long last = scene.submit(reading(scene, second).addAfter(scene.submit(second)));

    assertThat(scene.awaitEnd(last).getFailure()).isEqualTo("job 2, which it waited for, failed");
    new Convergence(scene.office).require();
  }

  @EverySeed
  void timeLostToOtherJobsIsReportedAndARaisedPriorityEndsIt(long seed) {
    var scene = new Scene(seed, 4);
    scene.submit(scene.generator(2_000, 400).setPriority(5));
    long job = scene.submit(scene.generator(2_000, 40));
    scene.office.runFor(20_000);
    assertThat(scene.status(job).getFigures().getQueuedMillis()).isGreaterThan(12_000);

    scene.user.<Reply>await("it is raised", done -> scene.user.setPriority(job, 6, done));
    scene.awaitCommit(job);
    assertThat(scene.status(job).getElapsedMillis()).isLessThan(60_000);
  }

  @EverySeed
  void timeLostToAbsentPcsIsReported(long seed) {
    var scene = new Scene(seed, 6);
    assertThat(scene.awaitCommit(scene.submit(scene.generator(2_000, 80))).getAbsentMillis())
        .isZero();
    scene.office.pcs.subList(4, 6).forEach(pc -> pc.crash());
    scene.office.runFor(30_000);

    long job = scene.submit(scene.generator(2_000, 80).setOutput("/second"));
    JobFigures figures = scene.awaitCommit(job);

    long third = scene.status(job).getElapsedMillis() / 3;
    assertThat(figures.getMostAbsentPeers()).isEqualTo(2);
    assertThat(figures.getAbsentMillis()).isBetween(third / 2, third + 250);
  }

  @Test
  void alsoIfItsLastTasksWaitForSlots() {
    timeLostToAbsentPcsIsReported(17);
  }

  @EverySeed
  void aWaitForASlotThatOnlyAbsenceCausedIsLostWhole(long seed) {
    var scene = new Scene(seed, 8);
    for (var pc : scene.office.pcs.subList(3, 8)) {
      pc.crash();
      scene.office.runFor(30_000);
    }

    long job = scene.submit(scene.generator(12_000, 6));
    // With three slots, the sixth task starts when the third has ended.
    scene.awaitWinners(job, false, 3);
    long lastStart = scene.status(job).getElapsedMillis();

    assertThat(scene.awaitCommit(job).getAbsentMillis())
        .isBetween(lastStart * 3 / 4, lastStart + 500);
  }

  @EverySeed
  void aJobThatEndsWhileItWaitsHasOnlyWaited(long seed) {
    var scene = new Scene(seed, 3);
    long first = scene.submit(scene.generator(60_000, 1));
    long second = scene.submit(scene.generator(1_000, 1).setOutput("/second").addAfter(first));
    scene.office.runFor(5_000);

    scene.user.<Reply>await("it is cancelled", done -> scene.user.cancel(first, done));
    scene.office.runFor(2_000);

    var ended = scene.status(second);
    assertThat(ended.getFigures().getAfterMillis())
        .isPositive()
        .isEqualTo(ended.getElapsedMillis());
  }

  @EverySeed
  void everyChangeOfLeaderIsReported(long seed) {
    var scene = new Scene(seed, 9);
    long job = scene.submit(scene.generator(120_000, 1));
    for (int change = 0; change < 3; change++) {
      var leader = scene.office.leader();
      leader.crash();
      scene.office.runFor(3_000);
      leader.start();
    }

    assertThat(scene.awaitCommit(job).getLeaderChanges()).isEqualTo(3);
  }

  @Test
  void aFailureWithADeadlineIsReportedHoweverManyJobsFollow() {
    var scene = new Scene(1, 6);
    long job = scene.submit(scene.job(Code.Kind.BROKEN, 10, 1).setDeadlineMillis(50_000));
    assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.FAILED);
    // Until then, the work that is kept for a retry keeps it too.
    scene.user.<Reply>await("its work is dropped", done -> scene.user.cancel(job, done));
    for (int later = 0; later < 620; later++) {
      long other = scene.submit(scene.generator(10_000, 1));
      scene.user.<Reply>await("it is cancelled", done -> scene.user.cancel(other, done));
    }

    var metrics = Request.newBuilder().setStatus(StatusRequest.newBuilder().setForMetrics(true));
    assertThat(new Rescuer(scene.office).ask(metrics).getStatus().getDeadlineFailureMillis())
        .isPositive();
  }

  @EverySeed
  void aJobThatWillMissItsDeadlineIsLateLongBefore(long seed) {
    var scene = new Scene(seed, 4);
    long job = scene.submit(scene.generator(4_000, 80).setDeadlineMillis(50_000));
    scene.office.runFor(20_000);
    JobStatus early = scene.status(job);
    assertThat(early.getLate()).isTrue();

    JobFigures figures = scene.awaitCommit(job);
    long left = scene.status(job).getElapsedMillis() - early.getElapsedMillis();
    assertThat(early.getMillisLeft()).isCloseTo(left, within(left / 4));
    assertThat(figures.getQueuedMillis()).isZero();
    assertThat(scene.status(job).getLate()).isTrue();
  }

  private static long failed(Scene scene) {
    long job = scene.submit(scene.job(Code.Kind.HUNGRY, 2_000, 12).setReplace(true));
    JobStatus status = scene.awaitEnd(job);
    assertThat(status.getState()).isEqualTo(JobState.FAILED);
    assertThat(status.getRetryUntilMillis()).isPositive();
    return job;
  }

  private static SubmitJob.Builder reading(Scene scene, SubmitJob.Builder earlier) {
    return scene.job(Code.Kind.STEADY, 500, 2).clearInputs().addInputs(earlier.getOutput());
  }
}
