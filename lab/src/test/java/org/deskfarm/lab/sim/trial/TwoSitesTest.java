package org.deskfarm.lab.sim.trial;

import java.util.List;
import org.junit.jupiter.api.Tag;

/** Two sites of two floors, where a PC that has no input left helps one of its floor. */
@Tag("slow")
class TwoSitesTest {
  @EverySeed
  void noneIsSentToHelpAPcThatHasJustLeft(long seed) {
    var scene = new Scene(seed, new Office.Plan(12, 2, 2, 40_000_000).inSites(2), 150);
    List<Pc> pcs = scene.office.pcs;
    List<Pc> slow = pcs.stream().filter(pc -> pcs.indexOf(pc) % 3 > 0).toList();
    slow.forEach(pc -> pc.slowness = 100);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 40, 0).setMaps(600));

    for (int turn = 0; turn < 200 && scene.office.ledger.outcome(job) == null; turn++) {
      List<Pc> followers = slow.stream().filter(pc -> !pc.equals(scene.office.leader())).toList();
      Pc leaver = followers.get(turn % followers.size());
      leaver.crash();
      scene.office.runFor(150);
      leaver.start();
    }

    scene.awaitCommit(job);
  }
}
