package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A loop sends no heartbeat during an action. Allocation stands for an action's work. */
@Tag("slow")
class LongActionsTest {
  @Test
  @KnownBug(
      slug = "large_job_silences_new_seats",
      rank = Rank.OUTAGE,
      summary =
          "During a job of about 200,000 maps, a PC that takes up a seat or the lead is silent for"
              + " seconds. It may count as away, or lose the lead again. The job still commits.",
      failsWith = "bytes allocated by the largest action",
      seconds = 180)
  void noActionOfANewLeaderOrSeatGrowsWithTheFinishedMaps() {
    long few = largestActionAfterAFailover(150);

    assertThat(largestActionAfterAFailover(2_400))
        .as("bytes allocated by the largest action")
        .isLessThan(3 * few);
  }

  private static long largestActionAfterAFailover(int maps) {
    var scene = new Scene(1, new Office.Plan(8, 1, 8, 0), 1);
    // With no reducers, no modelled task reads what all the maps wrote.
    long job = scene.submit(scene.generator(100, 6_000));
    while (scene.status(job).getMapsDone() < maps) {
      scene.office.runFor(200);
    }
    scene.office.leader().crash();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] last = {threads.getCurrentThreadAllocatedBytes()};
    long[] largest = {0};
    long end = scene.office.now() + 1_500;
    scene.office.await(
        "a successor has taken over",
        10_000,
        () -> {
          long allocated = threads.getCurrentThreadAllocatedBytes();
          largest[0] = Math.max(largest[0], allocated - last[0]);
          last[0] = allocated;
          return scene.office.now() >= end;
        });
    return largest[0];
  }
}
