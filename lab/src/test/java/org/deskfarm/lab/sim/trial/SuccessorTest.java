package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;

/** A new leader takes the last one's word for the peers' disks, unless there is cause not to. */
class SuccessorTest {
  private static final int MAPS = 120;

  @EverySeed
  void aJobGoesOnUnderItThoughNoPeerSendsAnInventory(long seed) {
    var scene = new Scene(seed, new Office.Plan(7, 1, 1, 0), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2).setMaps(MAPS));
    scene.awaitWinners(job, false, MAPS / 8);
    withholdInventories(scene);
    scene.office.leader().crash();

    scene.awaitCommit(job);
  }

  @EverySeed
  void aPeerThatFoundDamageWhileNobodyListenedIsCheckedFirst(long seed) {
    var scene = new Scene(seed, new Office.Plan(7, 1, 1, 0), 24);
    scene.office.runFor(3_000);
    Pc leader = scene.office.leader();
    Pc damaged =
        scene.office.pcs.stream()
            .filter(pc -> !pc.equals(leader) && !pc.disk.objects().isEmpty())
            .findFirst()
            .orElseThrow();
    var _ = leader.sleep(true);
    long object = damaged.disk.objects().getFirst();
    damaged.disk.rot(object);
    var _ = damaged.station().storage.read(object);
    withholdInventories(scene);
    scene.office.runFor(10_000);

    Reply reply =
        scene.user.await(
            "the status",
            done ->
                scene.user.ask(
                    Request.newBuilder().setStatus(StatusRequest.getDefaultInstance()), done));
    assertThat(reply.getStatus().getPeersList())
        .filteredOn(peer -> peer.getPresence() != Presence.PRESENT)
        .extracting(peer -> peer.getInfo().getContact().getName())
        .containsExactlyInAnyOrder(leader.name(), damaged.name());
  }

  private static void withholdInventories(Scene scene) {
    scene.office.pcs.forEach(pc -> pc.disk.unlistable = true);
  }
}
