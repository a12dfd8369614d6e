package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;
import org.junit.jupiter.api.Tag;

/** Short queries in an office whose slots all run long tasks. */
@Tag("slow")
class GuestsTest {
  private static final int PCS = 4;

  private Scene scene;
  private QueryUser asker;

  @EverySeed
  void queriesAreAnsweredAndNoLongTaskIsThrownAway(long seed) {
    long job = fillOffice(seed);

    for (int asked = 0; asked < 3; asked++) {
      long query = ask();
      JobStatus answered = scene.user.await("it ends", done -> asker.finish(query, done));
      assertThat(answered.getState()).isEqualTo(JobState.COMMITTED);
    }

    assertThat(scene.winners(job, false)).isEmpty();
    JobFigures figures = scene.awaitCommit(job);
    assertThat(figures.getAttempts()).isEqualTo(PCS);
    assertThat(figures.getWastedTaskMillis()).isZero();
  }

  @EverySeed
  void aGuestThatProvesLongLeaves(long seed) {
    long job = fillOffice(seed);
    ask();
    ModelAttempt guest = scene.awaitAttempt(each -> each.task.getJob() != job);
    guest.slowness = 1_000;
    scene.office.await("it computes", 5_000, () -> guest.stage == Stage.COMPUTING);
    assertThat(computing(guest.pc)).isEqualTo(2);

    scene.office.runFor(35_000);

    assertThat(computing(guest.pc)).isOne();
  }

  private long fillOffice(long seed) {
    scene = new Scene(seed, PCS);
    asker = new QueryUser(scene.office, scene.user);
    long job = scene.submit(scene.generator(120_000, PCS).setNoMapBackups(true));
    scene.office.runFor(1_000);
    return job;
  }

  private long ask() {
    var query = ModelQuery.of(Scene.INPUT, Scene.INPUT, "", 0).setReducers(2).setMaps(2);
    Reply reply = scene.user.await("it is submitted", done -> asker.submit(query, done));
    return reply.getJob().getStatus().getJob();
  }

  private long computing(Pc pc) {
    return scene
        .running()
        .filter(each -> each.pc.equals(pc) && each.stage == Stage.COMPUTING)
        .count();
  }
}
