package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Test;

/** A job with a reading option that the older of two releases would ignore. */
class NewOptionsTest {
  private final Release older = Upgrade.OLD.toBuilder().setHighestFeatureLevel(1).build();
  private final Scene scene = new Scene(1, new Office.Plan(5, 1, 1, 0, older), 12);
  private final Office office = scene.office;
  private final Pc last = office.pcs.getLast();

  @Test
  void itIsTakenOnceTheNewerPcsWorkAndNoOlderPcRunsIt() {
    office.upgrade.rollOut(1);
    for (Pc pc : List.copyOf(office.pcs.subList(0, 4))) {
      pc.crash();
      pc.start();
      office.runFor(5_000);
    }
    Runnable wake = last.sleep(false);
    office.runFor(5_000);
    wake.run();
    office.runFor(5_000);
    var request =
        Request.newBuilder().setFeatureLevel(2).setJob(JobRequest.newBuilder().setSubmit(job()));
    Reply early = scene.user.await("it is refused", done -> scene.user.ask(request, done));
    assertThat(early.getRefusal().getMessage()).contains("needs feature level 2");

    office.upgrade.rollOut(0);
    last.crash();
    scene.awaitCommit(scene.submit(scene.generator(100, 1)));
    long job = scene.submit(job());
    scene.awaitWinners(job, false, 1);
    last.start();
    for (int second = 0; second < 200; second++) {
      office.runFor(1_000);
      assertThat(scene.running()).noneMatch(attempt -> attempt.pc.equals(last));
    }
    assertThat(scene.status(job).getStall().getObstacle()).contains("reading option", "upgrade");

    office.upgrade.rollOut(1);
    last.crash();
    last.start();
    scene.awaitCommit(job);
  }

  private SubmitJob.Builder job() {
    SubmitJob.Builder job = scene.generator(5_000, 40);
    job.getProgramBuilder().getTextBuilder().setDateFormat("yyyyMMdd").addDateColumns("loss");
    return job;
  }
}
