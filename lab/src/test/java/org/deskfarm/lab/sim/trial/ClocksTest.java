package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Tag;

/** Pauses and clocks that jump. */
@Tag("slow")
class ClocksTest {
  private static final long MONTH = 31 * 86_400_000L;

  @EverySeed
  void aLeaderThatWasPausedBlamesNobody(long seed) {
    var scene = new Scene(seed, 12);
    Office office = scene.office;
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 24));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    List<Runnable> alarms =
        office.history.seating().getSeatsList().stream()
            .map(seat -> office.named(seat.getName()).sleep(false))
            .toList();

    office.runFor(90_000);
    alarms.forEach(Runnable::run);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
    assertThat(office.history.books().repairBytes).isZero();
  }

  @EverySeed
  void aLeaderThatSleepsIsReplacedAndWakesToAFinishedJob(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.job(Code.Kind.RANDOM, 1_000, 6));
    scene.awaitWinners(job, false, 6);
    Runnable wake = scene.office.leader().sleep(true);
    assertThat(scene.awaitCommit(job).getLeaderChanges()).isPositive();
    JobStatus committed = scene.status(job);

    scene.office.runFor(90_000);
    wake.run();
    scene.office.runFor(10_000);

    assertThat(scene.status(job)).isEqualTo(committed);
    assertThat(scene.running()).isEmpty();
  }

  @EverySeed
  void wallClocksThatJumpByAMonthDisturbNoTaskAndExpireNothing(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 6));
    var remove = Remove.newBuilder().setPath(Scene.INPUT);
    scene.user.<Reply>await(
        "it is in the trash",
        done -> scene.user.change(StoreRequest.newBuilder().setRemove(remove), done));

    for (long jump : List.of(MONTH, -2 * MONTH, 2 * MONTH)) {
      scene.office.runFor(700);
      scene.office.pcs.forEach(pc -> pc.station().loop.shiftWallClock(jump));
    }

    JobFigures figures = scene.awaitCommit(job);
    assertThat(figures.getDepartedAttempts() + figures.getFailedAttempts()).isZero();
    scene.office.runFor(30_000);
    var restore = StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath(Scene.INPUT));
    Reply restored = scene.user.await("it is restored", done -> scene.user.change(restore, done));
    assertThat(restored.hasRefusal()).isFalse();
  }
}
