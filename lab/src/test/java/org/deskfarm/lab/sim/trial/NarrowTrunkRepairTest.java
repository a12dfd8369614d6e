package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;

class NarrowTrunkRepairTest {
  /**
   * The seeds allow repair two minutes, and a rare one ends like this. The trunk needs 91 s for 455
   * MB. The chunks' sizes are drawn, so the two minutes are for exactly that much.
   */
  @Test
  void whatOneFloorTookAloneIsProtectedWithinTwoMinutes() {
    var scene = new Scene(1, new Office.Plan(12, 2, 2, 40_000_000), 1);
    List<Pc> farFloor = scene.office.pcs.subList(6, 12);
    farFloor.forEach(pc -> pc.disk.full = true);
    scene.office.runFor(5_000);
    List<Long> chunks = new ArrayList<>();
    for (int file = 0; file < 15; file++) {
      String name = "/day" + file;
      scene.user.<Reply>await("a day is put", done -> scene.user.put(name, 15, chunks, done));
    }

    farFloor.forEach(pc -> pc.disk.full = false);
    long bytes = (long) Contents.RECORD_BYTES * scene.office.contents.records(chunks).size();
    scene.office.runFor(120_000 * bytes / 455_000_000);

    var fsck = StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath("/"));
    FsckReport report =
        scene
            .user
            .<Reply>await("fsck answers", done -> scene.user.ask(fsck, done))
            .getStore()
            .getFsck();
    assertThat(report.getUnprotected()).as("objects that lack protection").isZero();
  }
}
