package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;

/** An output that a PC may have cut short never counts, unless the job allows errors. */
class DoubtedOutputsTest {
  private static final List<String> MISSING = List.of("zstd: command not found");

  @EverySeed
  void aFewFaultyPcsLeaveTheJobThoughTheyEndFirst(long seed) {
    var scene = new Scene(seed, 9);
    List<Pc> faulty = scene.office.pcs.subList((int) (seed % 7), (int) (seed % 7) + 2);
    scene.office.pcs.forEach(pc -> pc.slowness = faulty.contains(pc) ? 1 : 5);
    faulty.forEach(pc -> pc.doubts = _ -> MISSING);

    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 4));
    scene.awaitWinners(job, true, 1);

    assertThat(scene.winners(job, false))
        .extracting(Winner::getPeer)
        .doesNotContainAnyElementsOf(faulty.stream().map(Pc::name).toList());
    assertThat(scene.awaitCommit(job).getFailedAttempts()).isZero();
  }

  @EverySeed
  void onePcDoesNotEndAJobOfOneTask(long seed) {
    for (int pcs : new int[] {3, 8}) {
      var scene = new Scene(seed, pcs);
      long job = scene.submit(scene.generator(5_000, 1));
      cutShort(scene.awaitAttempt(_ -> true).pc);

      assertThat(scene.awaitCommit(job).getOutputRecords()).isEqualTo(1);
    }
  }

  @EverySeed
  void anErrorOnEveryPcFailsTheJobUnlessItIsAllowed(long seed) {
    for (int pcs : new int[] {3, 30}) {
      var scene = new Scene(seed, pcs);
      scene.office.pcs.forEach(pc -> pc.doubts = _ -> MISSING);
      assertFails(scene, scene.generator(500, 1));
      assertFails(scene, scene.job(Code.Kind.STEADY, 500, 2));

      SubmitJob.Builder allowed = scene.job(Code.Kind.STEADY, 500, 2);
      allowed.getProgramBuilder().setAllowErrors(true);
      assertThat(scene.awaitCommit(scene.submit(allowed)).getFailedAttempts()).isZero();
    }
  }

  @EverySeed
  void soDoesOneInItsReducesAlone(long seed) {
    var scene = new Scene(seed, 12);
    scene.office.pcs.forEach(pc -> pc.doubts = task -> task.hasRange() ? MISSING : List.of());

    assertFails(scene, scene.job(Code.Kind.STEADY, 500, 2));
  }

  @EverySeed
  void oneBadRecordDoesNotEvictAnOffice(long seed) {
    var scene = new Scene(seed, 30);
    scene.office.pcs.forEach(
        pc -> pc.doubts = task -> task.getSplitsList().contains(0) ? MISSING : List.of());

    assertThat(assertFails(scene, scene.generator(500, 60))).contains("on 3 PCs");
  }

  @EverySeed
  void aBusyPcIsAwaited(long seed) {
    var scene = new Scene(seed, 3);
    scene.submit(scene.generator(200_000, 2));
    scene.office.timeline.runFor(5_000);
    long job = scene.submit(scene.generator(5_000, 1).setPriority(-1));
    cutShort(scene.awaitAttempt(any -> any.task.getJob() == job).pc);
    scene.office.timeline.runFor(60_000);

    assertThat(scene.running()).noneMatch(any -> any.task.getJob() == job);
    assertThat(scene.status(job).toString()).containsPattern("may be short.*zstd");
    assertThat(scene.awaitCommit(job).getOutputRecords()).isEqualTo(1);
  }

  @EverySeed
  void aFaultyPcIsNotBelievedBecauseTheOthersHaveLeft(long seed) {
    var scene = new Scene(seed, 7);
    long job = scene.submit(scene.generator(20_000, 14));
    Pc faulty = scene.awaitAttempt(_ -> true).pc;
    cutShort(faulty);
    scene.office.timeline.runFor(5_000);
    List<Pc> sound = scene.office.pcs.stream().filter(pc -> !pc.equals(faulty)).toList();

    sound.forEach(Pc::crash);
    scene.office.timeline.runFor(3 * Timing.NAP_MILLIS);
    sound.forEach(Pc::start);

    assertThat(scene.awaitCommit(job).getOutputRecords()).isEqualTo(14);
  }

  @EverySeed
  void aHarmlessDoubtDoesNotHandEveryTaskToAPcThatFailsInSilence(long seed) {
    for (int lost = 0; lost <= 5; lost += 5) {
      var scene = new Scene(seed, 4);
      Pc silent = scene.office.pcs.get((int) (seed % 4));
      int records = lost;
      for (Pc pc : scene.office.pcs) {
        pc.doubts = _ -> pc.equals(silent) ? List.of() : MISSING;
        pc.extraRecords = _ -> pc.equals(silent) ? 0 : records;
      }

      assertFails(scene, scene.generator(500, 8));
    }
  }

  @EverySeed
  void aShorterOutputWithNoDoubtNeedsASecondPc(long seed) {
    var scene = new Scene(seed, 5);
    long job = scene.submit(scene.generator(5_000, 1));
    Pc first = scene.awaitAttempt(_ -> true).pc;
    first.doubts = _ -> MISSING;
    scene.office.await(
        "it is doubted", 60_000, () -> scene.running().noneMatch(any -> any.pc.equals(first)));
    scene.office.pcs.forEach(pc -> pc.slowness = 5);
    ModelAttempt second = scene.awaitAttempt(_ -> true);
    second.pc.extraRecords = _ -> -1;

    JobFigures figures = scene.awaitCommit(job);

    assertThat(figures.getOutputRecords()).isEqualTo(1);
  }

  @EverySeed
  void soItDoesUnderTheNextLeader(long seed) {
    var scene = new Scene(seed, 7);
    scene.office.runFor(30_000);
    long job = scene.submit(scene.generator(5_000, 1).setNoMapBackups(true));
    Pc first = scene.awaitAttempt(_ -> true).pc;
    first.doubts = _ -> MISSING;
    scene.office.pcs.stream().filter(pc -> !pc.equals(first)).forEach(pc -> pc.slowness = 5);
    Pc second = scene.awaitAttempt(any -> !any.pc.equals(first)).pc;
    second.extraRecords = _ -> -1;

    Pc leader = scene.office.leader();
    leader.crash();
    scene.office.runFor(3_000);
    leader.start();

    assertThat(scene.awaitCommit(job).getOutputRecords()).isEqualTo(1);
  }

  @EverySeed
  void aJobThatFailedForDoubtsIsRetriedWithItsMapsOnTheSamePcs(long seed) {
    var scene = new Scene(seed, 3);
    scene.office.pcs.forEach(pc -> pc.doubts = task -> task.hasRange() ? MISSING : List.of());
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2));
    scene.office.ledger.jobs.mayFail.add(job);
    assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.FAILED);
    scene.office.pcs.forEach(pc -> pc.doubts = _ -> List.of());
    scene.office.attempts.clear();

    assertThat(scene.retry(job).getRefusal().getMessage()).isEmpty();

    scene.awaitCommit(job);
    assertThat(scene.office.attempts).allMatch(attempt -> attempt.task.hasReduce());
  }

  @EverySeed
  void aDoubtedMapIsStillComparedAfterThePcThatRepeatsItHasLeft(long seed) {
    var scene = new Scene(seed, new Office.Plan(9, 1, 1, 0), 24);
    long whole = scene.awaitCommit(scene.submit(largeMaps(scene))).getOutputRecords();
    long job = scene.submit(largeMaps(scene));
    ModelAttempt first = scene.awaitAttempt(any -> any.name.getSplitsCount() > 1);
    first.pc.doubts = task -> task.equals(first.name) ? MISSING : List.of();
    ModelAttempt second = awaitRepeat(scene, first);

    second.pc.leave();
    ModelAttempt third = awaitRepeat(scene, second);
    third.pc.extraRecords = task -> task.equals(third.name) ? -1 : 0;

    assertThat(scene.awaitCommit(job).getOutputRecords()).isEqualTo(whole);
  }

  @EverySeed
  void aJobThatFailedForDoubtsIsRetriedThoughAPcLeftMeanwhile(long seed) {
    var scene = new Scene(seed, new Office.Plan(9, 1, 1, 0), 24);
    long job = scene.submit(largeMaps(scene));
    scene.office.ledger.jobs.mayFail.add(job);
    ModelAttempt first = scene.awaitAttempt(any -> any.name.getSplitsCount() > 1);
    scene.office.pcs.forEach(
        pc -> pc.doubts = task -> Tasks.overlap(task, first.name) ? MISSING : List.of());
    awaitRepeat(scene, first).pc.leave();
    assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.FAILED);
    scene.office.pcs.forEach(pc -> pc.doubts = _ -> List.of());

    assertThat(scene.retry(job).getRefusal().getMessage()).isEmpty();

    scene.awaitCommit(job);
  }

  /** Each is made of the splits that its PC holds, so no two PCs would cut the same. */
  private static SubmitJob.Builder largeMaps(Scene scene) {
    return scene.job(Code.Kind.STEADY, 5_000, 0).clearMaps().setNoMapBackups(true);
  }

  /** The next attempt at any of its splits. */
  private static ModelAttempt awaitRepeat(Scene scene, ModelAttempt last) {
    return scene.awaitAttempt(
        any -> any.startedAt > last.startedAt && Tasks.overlap(any.name, last.name));
  }

  private static void cutShort(Pc pc) {
    pc.doubts = _ -> MISSING;
    pc.extraRecords = _ -> -1;
  }

  private static String assertFails(Scene scene, SubmitJob.Builder spec) {
    long job = scene.submit(spec);
    scene.office.ledger.jobs.mayFail.add(job);
    var end = scene.awaitEnd(job);
    assertThat(end.getState()).isEqualTo(JobState.FAILED);
    assertThat(end.toString()).contains(MISSING.getFirst(), "--allow errors");
    return end.toString();
  }
}
