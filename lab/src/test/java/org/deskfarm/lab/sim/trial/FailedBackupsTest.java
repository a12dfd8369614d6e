package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;

/** Some tasks can't run twice at once, as when they take a lock or a licence. */
class FailedBackupsTest {
  @EverySeed
  void aFailedBackupEndsNoJobAndIsTheLast(long seed) {
    assertThat(runWithOneLateTask(seed, false).getFailedAttempts()).isEqualTo(1);
  }

  @EverySeed
  void aJobMayForbidBackups(long seed) {
    assertThat(runWithOneLateTask(seed, true).getBackupAttempts()).isZero();
  }

  @EverySeed
  void laterFailuresCountWhileTheFirstAttemptCannotFetch(long seed) {
    var scene = new Scene(seed, 12);
    long job = scene.submit(scene.job(Code.Kind.BROKEN, 1_000, 0).clearInputs().setMaps(1));
    ModelAttempt first = scene.awaitAttempt(_ -> true);
    first.pc.defect = Pc.Defect.DROPS_STREAMS;

    JobStatus ended = scene.awaitEnd(job);

    assertThat(ended.getState()).isEqualTo(JobState.FAILED);
    assertThat(ended.getFigures().getFailedAttempts()).isBetween(4L, 5L);
  }

  @EverySeed
  void aBackupThatFailsAsTheTaskDidAloneCounts(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.job(Code.Kind.BROKEN, 1_000, 0).clearInputs().setMaps(1));
    Set<ModelAttempt> crawled = new HashSet<>();

    scene.office.await(
        "the job ends",
        3_600_000,
        () -> {
          List<ModelAttempt> running = scene.running().toList();
          if (running.size() == 1 && crawled.add(running.getFirst())) {
            running.getFirst().slowness = 800;
          }
          return scene.office.ledger.outcome(job) != null;
        });

    assertThat(crawled).filteredOn(ModelAttempt::failed).hasSize(1);
  }

  /** Any second attempt at that task fails. */
  private static JobFigures runWithOneLateTask(long seed, boolean noBackups) {
    var scene = new Scene(seed, 6);
    Pc slow = scene.office.pcs.getLast();
    slow.slowness = 100;
    long job = scene.submit(scene.generator(1_000, 12).setNoMapBackups(noBackups));
    ModelAttempt late = scene.awaitAttempt(any -> any.pc.equals(slow));
    scene.office.pcs.forEach(
        pc -> pc.lockedOut = task -> !pc.equals(slow) && task.equals(late.name));
    return scene.awaitCommit(job);
  }
}
