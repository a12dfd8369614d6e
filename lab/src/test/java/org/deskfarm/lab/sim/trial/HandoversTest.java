package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.Winner;

/** In a storm, a range that its home is late with goes to another PC without any run. */
class HandoversTest {
  @EverySeed
  void anotherPcReducesASlowHomesRangeThoughEveryRunHasGone(long seed) {
    var scene = new Scene(seed, new Office.Plan(40, 1, 1, 0), 12);
    List<Pc> slow = new ArrayList<>();
    scene.office.network.transit(
        (_, to, message) -> {
          if (slow.isEmpty()
              && message.getOrders().getJobsList().stream()
                  .anyMatch(order -> order.getStart().getName().hasRange())) {
            slow.add(scene.office.named(to.name()));
            slow.getFirst().slowness = 40;
          }
          return 250;
        });
    long job = scene.submit(scene.job(Code.Kind.STEADY, 3_000, 4));
    scene.awaitWinners(job, false, 12);
    scene.office.await(
        "every range is whole",
        10_000,
        () -> scene.running().filter(HandoversTest::isReducing).count() == 4);
    List<Pc> homes = scene.running().map(each -> each.pc).toList();
    List<Winner> maps = scene.winners(job, false);
    maps.forEach(map -> Books.objects(map).forEach(scene.office.contents::destroyEverywhere));

    crashBystanders(scene, homes);
    scene.awaitWinners(job, true, 4);

    assertThat(scene.winners(job, false)).as("no map ran again").isEqualTo(maps);
    assertThat(scene.winners(job, true))
        .noneMatch(part -> part.getPeer().equals(slow.getFirst().name()));
    scene.office.pcs.forEach(Pc::start);
    scene.awaitCommit(job);
  }

  private static void crashBystanders(Scene scene, List<Pc> homes) {
    List<Pc> bystanders = new ArrayList<>(scene.office.pcs);
    bystanders.removeAll(homes);
    scene.office.history.seating().getSeatsList().stream()
        .map(seat -> scene.office.named(seat.getName()))
        .forEach(bystanders::remove);
    bystanders.subList(0, 8).forEach(Pc::crash);
  }

  private static boolean isReducing(ModelAttempt attempt) {
    return attempt.task.hasReduce() && attempt.stage == Stage.COMPUTING;
  }
}
