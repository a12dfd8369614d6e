package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Tag;

/** Split groups under faults. The scene holds each output to its input, record for record. */
@Tag("slow")
class BusyKeysTest {
  @EverySeed
  void aMergeOutlivesItsPcAndTheLeaderWithNoSegmentRunAgain(long seed) {
    Scene scene = scene(seed);
    long job = scene.submit(job(scene, Code.Kind.STEADY));

    restart(awaitMerge(scene).pc);
    awaitMerge(scene);
    restart(scene.office.leader());

    JobFigures figures = scene.awaitCommit(job);
    assertThat(figures.getFinishedReducesRerun() + figures.getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void aSlowSegmentAndASlowMergeGetBackups(long seed) {
    Scene scene = scene(seed);
    long job = scene.submit(job(scene, Code.Kind.STEADY));

    ModelAttempt segment =
        scene.awaitAttempt(attempt -> attempt.task.getReduce().getSplitGroupsCount() > 0);
    Runnable wake = segment.pc.sleep(false);
    ModelAttempt merge = awaitMerge(scene);
    wake.run();
    var _ = merge.pc.sleep(false);

    scene.awaitCommit(job);
  }

  @EverySeed
  void aMergeOfSummariesThatWerePutOutIsDoneAgain(long seed) {
    Scene scene = scene(seed);
    long job = scene.submit(job(scene, Code.Kind.RANDOM));
    ModelAttempt merge = awaitMerge(scene);
    // The other merges keep the job from its commit.
    scene.office.pcs.forEach(pc -> pc.slowness = 20);
    scene.office.await(
        "the merge has won", 120_000, () -> won(scene, job).contains(merge.task.getAttempt()));

    // Its maps draw other keys when they run again.
    scene.quarantine(scene.winners(job, false).getFirst().getPeer());

    scene.office.await(
        "it is put out", 10_000, () -> !won(scene, job).contains(merge.task.getAttempt()));
    scene.office.pcs.forEach(pc -> pc.slowness = 1);
    assertThat(scene.awaitCommit(job).getFinishedReducesRerun()).isPositive();
  }

  @EverySeed
  void theNextNightSplitsTheGroupsOfItsState(long seed) {
    Scene scene = scene(seed);
    for (int night = 0; night < 2; night++) {
      SubmitJob.Builder spec = job(scene, Code.Kind.NAMED).setPureMap(true);
      spec.getIncrementalBuilder()
          .setState(StateChecks.PATHS.getFirst())
          .setKey(User.KEY)
          .setFolds(true);
      long job = scene.submit(spec);

      awaitMerge(scene);

      assertThat(scene.awaitCommit(job).getReusedInputBytes() > 0).isEqualTo(night > 0);
    }
  }

  private static Scene scene(long seed) {
    return new Scene(seed, new Office.Plan(8, 1, 1, 0), 60);
  }

  private static SubmitJob.Builder job(Scene scene, Code.Kind kind) {
    return scene
        .job(kind, 0, 2)
        .setProgram(new Code(kind, 1_000, true).toProgram())
        .setIndependentKeys(true);
  }

  private static ModelAttempt awaitMerge(Scene scene) {
    return scene.awaitAttempt(
        attempt ->
            attempt.task.getReduce().getSummariesCount() > 1 && attempt.stage == Stage.COMPUTING);
  }

  private static List<Long> won(Scene scene, long job) {
    return scene.winners(job, true).stream().map(Winner::getAttempt).toList();
  }

  private static void restart(Pc pc) {
    pc.crash();
    pc.start();
  }
}
