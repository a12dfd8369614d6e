package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Reply;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An ordinary user's job while the disks' room changes. */
@Tag("slow")
class DefaultQuotaTest {
  private final Scene scene = new Scene(1, 5);

  @Test
  void aNewLeaderThatSeesOnlyFullDisksEndsNoJob() {
    long job = startJob();

    scene.office.pcs.forEach(pc -> pc.disk.full = true);
    scene.office.leader().crash();
    scene.office.runFor(20_000);
    scene.office.pcs.forEach(pc -> pc.disk.full = false);

    scene.awaitCommit(job);
  }

  @Test
  void aPassingShortageEndsNoJob() {
    long job = startJob();
    long capacity = scene.office.pcs.getFirst().disk.capacity;

    leaveLittleRoom();
    scene.office.runFor(20_000);
    scene.office.pcs.forEach(pc -> pc.disk.capacity = capacity);

    scene.awaitCommit(job);
  }

  @Test
  void aLastingShortageDoes() {
    long job = startJob();
    scene.office.ledger.jobs.mayFail.add(job);

    leaveLittleRoom();
    scene.office.runFor(600_000);

    assertThat(scene.awaitEnd(job).getFailure()).contains("default quota");
  }

  private void leaveLittleRoom() {
    scene.office.pcs.forEach(pc -> pc.disk.capacity = pc.disk.usedBytes() + 1_000);
  }

  private long startJob() {
    // One who has stopped adds the users, and grants them no priority.
    var _ = new Administrator(scene.office, () -> true);
    scene.office.runFor(2_000);
    var analyst = new User(scene.office);
    var spec = scene.job(Code.Kind.STEADY, 2_000, 2);
    Reply reply = analyst.await("the job is submitted", done -> analyst.submit(spec, done));
    long job = reply.getJob().getStatus().getJob();
    scene.awaitWinners(job, false, 1);
    return job;
  }
}
