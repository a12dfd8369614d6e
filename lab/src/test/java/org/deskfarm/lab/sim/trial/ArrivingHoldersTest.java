package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;

/** A copy on a PC that has called the leader is not lost, though the log has yet to count it. */
@Tag("slow")
class ArrivingHoldersTest {
  private Scene scene;
  private Office office;
  private long job;
  private long run;
  private List<Pc> holders;

  @EverySeed
  void aRescuedCopyThatTheLastLeaderNeverLoggedIsFoundFirst(long seed) {
    for (long syncMillis : List.of(1, 600)) {
      reachTheReduce(seed);
      office.pcs.forEach(pc -> pc.seatDisk.syncsTake(() -> 1_000 * syncMillis));
      holders.subList(1, holders.size()).forEach(Pc::crash);
      office.await(
          "it is rescued", 60_000, () -> !holders.containsAll(office.contents.holders(run)));
      holders.getFirst().crash();
      restart(office.leader());
      restart(scene.awaitAttempt(attempt -> attempt.task.hasReduce()).pc);

      assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
    }
  }

  private void reachTheReduce(long seed) {
    scene = new Scene(seed, 20);
    office = scene.office;
    job = scene.submit(scene.job(Code.Kind.STEADY, 500, 1));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    office.pcs.forEach(pc -> pc.slowness = 50);
    run =
        scene.winners(job, false).stream()
            .map(map -> Books.objects(map).getFirst())
            .filter(id -> !office.contents.holders(id).contains(office.leader()))
            .findFirst()
            .orElseThrow();
    holders = office.contents.holders(run);
  }

  private static void restart(Pc pc) {
    pc.crash();
    pc.start();
  }
}
