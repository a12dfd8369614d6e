package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
}
