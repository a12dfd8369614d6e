package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.lab.sim.trial.Salvaging.CALM_MILLIS;
import static org.deskfarm.lab.sim.trial.Salvaging.PCS;
import static org.deskfarm.lab.sim.trial.Salvaging.put;

import java.util.List;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Request;

class TagHandoverTest {
  private static final long POLL_MILLIS = 500;

  @EverySeed
  void aDrainWaitsUntilThreeOtherHoldersHaveTheTag(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    office.runFor(CALM_MILLIS);
    List<Pc> holders = office.contents.holders(chunk);
    List<Pc> untagged = holders.subList(3, holders.size());
    for (Pc pc : untagged) {
      pc.disk.failsTags = true;
      pc.disk.tags.remove(chunk);
    }
    var admin = new Rescuer(office);

    assertThat(mayGo(office, admin, holders.getFirst())).isFalse();

    untagged.forEach(pc -> pc.disk.failsTags = false);
    assertThat(mayGo(office, admin, holders.getFirst())).isTrue();
    assertThat(untagged).anyMatch(pc -> Receipts.tagged(pc, chunk));
  }

  private static boolean mayGo(Office office, Rescuer admin, Pc pc) {
    var question = AccessRequest.newBuilder().setRelianceOn(pc.name());
    for (long end = office.now() + 2 * CALM_MILLIS; office.now() < end; ) {
      var answer = admin.ask(Request.newBuilder().setAccess(question)).getAccess();
      if (answer.getReliance().getShortOfCopies() == 0) {
        return true;
      }
      office.runFor(POLL_MILLIS);
    }
    return false;
  }
}
