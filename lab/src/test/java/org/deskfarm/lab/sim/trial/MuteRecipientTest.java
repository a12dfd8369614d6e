package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A small file's fifth copy can go only to a PC that answers the leader, and takes no data. */
@Tag("slow")
class MuteRecipientTest {
  @Test
  void fsckStopsWaitingForItInTheTimeThatSeedsAllowForRepair() {
    var scene = new Scene(1, 5);
    scene.office.pcs.getLast().defect = Pc.Defect.DROPS_STREAMS;
    // Each of these may lengthen its suspicion, but is gone before its copy counts as failed.
    for (int file = 0; file < 40; file++) {
      Salvaging.put(scene, "/brief", 1);
      scene.office.runFor(3_000);
      Salvaging.remove(scene.user, "/brief", true);
    }
    Salvaging.put(scene, "/small", 1);
    scene.office.runFor(120_000);
    var fsck = StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath("/small"));
    Reply reply = scene.user.await("fsck answers", done -> scene.user.ask(fsck, done));
    assertThat(reply.getStore().getFsck().getUnprotected()).isZero();
  }
}
