package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;

/** An output that a PC may have cut short counts only if no PC does better. */
class DoubtedOutputsTest {
  private static final List<String> MISSING = List.of("zstd: command not found");

  @EverySeed
  void noOutputCountsFromAPcThatLacksWhatAnotherHas(long seed) {
    var scene = new Scene(seed, 7);
    Pc sound = scene.office.pcs.get((int) (seed % 7));
    for (Pc pc : scene.office.pcs) {
      pc.doubts = _ -> pc.equals(sound) ? List.of() : MISSING;
    }
    sound.slowness = 5;

    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2));
    scene.awaitWinners(job, true, 1);

    assertThat(scene.winners(job, false)).extracting(Winner::getPeer).containsOnly(sound.name());
    scene.awaitCommit(job);
  }

  @EverySeed
  void aJobCommitsIfEveryPcHasTheSameDoubts(long seed) {
    for (int pcs : new int[] {3, 30}) {
      var scene = new Scene(seed, pcs);
      scene.office.pcs.forEach(pc -> pc.doubts = _ -> MISSING);
      assertCommitsUnblamed(scene, scene.generator(500, 1));
      assertCommitsUnblamed(scene, scene.job(Code.Kind.STEADY, 500, 2));

      scene.office.pcs.forEach(
          pc -> pc.doubts = task -> task.getSplitsList().contains(0) ? MISSING : List.of());
      assertCommitsUnblamed(scene, scene.job(Code.Kind.STEADY, 500, 2));
    }
  }

  @EverySeed
  void aPcThatIsBusyWithAnotherJobIsNotAwaitedForEver(long seed) {
    var scene = new Scene(seed, 4);
    long other = scene.submit(scene.generator(3_000_000, 1));
    scene.office.timeline.runFor(5_000);
    scene.office.pcs.forEach(pc -> pc.doubts = _ -> MISSING);

    assertCommitsUnblamed(scene, scene.generator(500, 1));

    assertThat(scene.winners(other, false)).isEmpty();
  }

  @EverySeed
  void norIsOneThatCannotRunTheJob(long seed) {
    var scene = new Scene(seed, 4);
    scene.office.pcs.forEach(pc -> pc.doubts = _ -> MISSING);
    scene.office.pcs.getLast().longestTaskMillis = 0;

    scene.awaitCommit(scene.submit(scene.generator(500, 1)));
  }

  @EverySeed
  void aBusyPcIsAskedSinceItMayHaveWhatTheOthersLack(long seed) {
    var scene = new Scene(seed, 4);
    scene.submit(scene.generator(3_000_000, 1));
    scene.office.timeline.runFor(5_000);
    Pc busy = onlySound(scene, scene.awaitAttempt(_ -> true).pc);

    assertMapsCountOnlyFrom(busy, scene, scene.submit(scene.job(Code.Kind.STEADY, 500, 2)));
  }

  @EverySeed
  void aJobOfHigherPriorityIsAwaitedWithNoNeedlessRuns(long seed) {
    var scene = new Scene(seed, 4);
    scene.submit(scene.generator(200_000, 1));
    scene.office.timeline.runFor(5_000);
    ModelAttempt first = scene.awaitAttempt(_ -> true);
    Pc busy = onlySound(scene, first.pc);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2).setPriority(-1));
    scene.office.timeline.runFor(60_000);

    assertThat(scene.running()).noneMatch(any -> any.task.getJob() == job);
    assertThat(scene.status(job).toString()).containsPattern("is doubted.*" + busy.name());
    assertThat(scene.running()).contains(first);
    scene.awaitCommit(first.task.getJob());
    assertMapsCountOnlyFrom(busy, scene, job);
  }

  @EverySeed
  void aNewLeaderKnowsWhichPcHadNoDoubt(long seed) {
    var scene = new Scene(seed, 9);
    Pc leader = scene.office.leader();
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2));
    Pc sound = onlySound(scene, scene.awaitAttempt(any -> !any.pc.equals(leader)).pc);
    scene.awaitWinners(job, false, 1);

    sound.leave();
    leader.crash();
    scene.office.timeline.runFor(40_000);

    assertNoOtherMapCounts(sound, scene, job);
    sound.start();
    assertMapsCountOnlyFrom(sound, scene, job);
  }

  @EverySeed
  void theOthersAreNotBelievedJustBecauseThatPcHasLeft(long seed) {
    var scene = new Scene(seed, 7);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2));
    Pc sound = onlySound(scene, scene.awaitAttempt(_ -> true).pc);
    scene.awaitWinners(job, false, 1);

    sound.leave();
    scene.office.timeline.runFor(3 * Timing.NAP_MILLIS);

    assertNoOtherMapCounts(sound, scene, job);
    scene.office.pcs.forEach(pc -> pc.doubts = _ -> List.of());
    assertThat(scene.awaitCommit(job).getFailedAttempts()).isZero();
  }

  private static void assertNoOtherMapCounts(Pc sound, Scene scene, long job) {
    assertThat(scene.status(job).getState()).isEqualTo(JobState.RUNNING);
    assertThat(scene.winners(job, false)).extracting(Winner::getPeer).containsOnly(sound.name());
  }

  private static Pc onlySound(Scene scene, Pc sound) {
    scene.office.pcs.forEach(pc -> pc.doubts = _ -> pc.equals(sound) ? List.of() : MISSING);
    return sound;
  }

  private static void assertMapsCountOnlyFrom(Pc sound, Scene scene, long job) {
    scene.awaitWinners(job, true, 1);
    assertThat(scene.winners(job, false)).extracting(Winner::getPeer).containsOnly(sound.name());
    scene.awaitCommit(job);
  }

  @EverySeed
  void aDoubtThatAllShareExcusesNoOther(long seed) {
    var scene = new Scene(seed, 3);
    Pc best = scene.office.pcs.get((int) (seed % 3));
    for (Pc pc : scene.office.pcs) {
      pc.doubts = _ -> pc.equals(best) ? List.of("locale") : List.of("locale", MISSING.getFirst());
    }
    best.slowness = 5;

    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2));

    scene.awaitWinners(job, true, 1);
    assertThat(scene.winners(job, false)).extracting(Winner::getPeer).containsOnly(best.name());
    scene.awaitCommit(job);
  }

  private static void assertCommitsUnblamed(Scene scene, SubmitJob.Builder job) {
    assertThat(scene.awaitCommit(scene.submit(job)).getFailedAttempts()).isZero();
  }

  @EverySeed
  void pcsThatNeverNeededAToolDoNotOutvoteThoseThatHaveIt(long seed) {
    var scene = new Scene(seed, 8);
    List<Pc> lacking = scene.office.pcs.subList(0, 5);
    scene.office.pcs.forEach(pc -> pc.slowness = lacking.contains(pc) ? 1 : 3);
    lacking.forEach(pc -> pc.doubts = task -> task.getSplits(0) % 8 == 7 ? MISSING : List.of());

    long job = scene.submit(scene.generator(500, 64));
    scene.awaitWinners(job, false, 63);

    assertThat(scene.winners(job, false)).allMatch(winner -> winner.getDoubts() == 0);
    scene.awaitCommit(job);
  }

  @EverySeed
  void aPcThatStopsShortDoesNotWinByItsFewerDoubts(long seed) {
    var scene = new Scene(seed, 4);
    for (Pc pc : scene.office.pcs) {
      boolean stopsShort = scene.office.pcs.indexOf(pc) == seed % 4;
      pc.doubts = _ -> stopsShort ? MISSING : List.of("logger (1)", "logger (2)");
      pc.extraRecords = _ -> stopsShort ? 0 : 5;
    }

    long job = scene.submit(scene.generator(500, 8));
    scene.office.ledger.jobs.mayFail.add(job);

    assertThat(scene.awaitEnd(job).toString())
        .contains("FAILED", "different outputs", MISSING.getFirst());
  }

  @EverySeed
  void aPcThatCanNeverRunTheTaskIsNotAwaited(long seed) {
    var scene = new Scene(seed, 7);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2));
    Pc sound = onlySound(scene, scene.awaitAttempt(_ -> true).pc);
    scene.awaitWinners(job, false, 1);

    scene.quarantine(sound.name());

    scene.awaitCommit(job);
  }

  @EverySeed
  void norIsOneThatOnlyHadEasierInput(long seed) {
    var scene = new Scene(seed, 5);
    long job = leaveAfterTheEasyTask(scene);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void norIsThePcThatStoodInForIt(long seed) {
    var scene = new Scene(seed, 7);
    long job = leaveAfterTheEasyTask(scene);
    scene.office.timeline.runFor(Timing.NAP_MILLIS - 10_000);

    ModelAttempt standIn = scene.awaitAttempt(any -> any.name.getSplits(0) == 0);
    scene.office.await("it has ended", 60_000, () -> !standIn.running());
    scene.office.timeline.runFor(500);
    standIn.pc.leave();
    scene.office.timeline.runFor(Timing.NAP_MILLIS);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void aProbeOfAMapWithReducersChangesNoAnswer(long seed) {
    var scene = new Scene(seed, 5);
    scene.office.pcs.forEach(
        pc -> pc.doubts = task -> task.getSplitsList().contains(0) ? List.of() : MISSING);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2));
    scene.awaitWinners(job, false, 1);

    scene.office.named(scene.winners(job, false).getFirst().getPeer()).leave();

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  private static long leaveAfterTheEasyTask(Scene scene) {
    scene.office.pcs.forEach(
        pc -> pc.doubts = task -> task.getSplits(0) == 1 ? MISSING : List.of());
    long job = scene.submit(scene.generator(10_000, 2));
    scene.awaitWinners(job, false, 1);
    scene.office.named(scene.winners(job, false).getFirst().getPeer()).leave();
    return job;
  }

  @EverySeed
  void aHarmlessDoubtDoesNotHandEveryTaskToAPcThatFailsInSilence(long seed) {
    var scene = new Scene(seed, 4);
    Pc silent = scene.office.pcs.get((int) (seed % 4));
    for (Pc pc : scene.office.pcs) {
      pc.doubts = _ -> pc.equals(silent) ? List.of() : List.of("Bad address");
      pc.extraRecords = _ -> pc.equals(silent) ? 0 : 5;
    }
    long job = scene.submit(scene.generator(500, 8));
    scene.office.ledger.jobs.mayFail.add(job);

    assertThat(scene.awaitEnd(job).toString()).contains("FAILED", "different outputs");
  }
}
