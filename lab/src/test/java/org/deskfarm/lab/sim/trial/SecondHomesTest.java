package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.Winner;

/** While PCs keep leaving, a range outlives its home without any run. */
class SecondHomesTest {
  private static final long TASK_MILLIS = 20_000;

  /** The PCs that have been told to copy a range. */
  private final Set<String> copiers = new HashSet<>();

  @EverySeed
  void aRangeIsReducedThoughItsHomeHasGoneAndSoHasEveryRun(long seed) {
    Scene scene = scene(seed);
    long job = scene.submit(scene.job(Code.Kind.STEADY, TASK_MILLIS, 1));
    ModelAttempt first = scene.awaitAttempt(SecondHomesTest::isReducing);

    crashBystanders(scene, 8, first.pc);
    List<Winner> maps = scene.winners(job, false);
    maps.forEach(map -> Books.objects(map).forEach(scene.office.contents::destroyEverywhere));
    first.pc.crash();
    scene.awaitAttempt(each -> isReducing(each) && each.pc.awake());

    assertThat(scene.winners(job, false)).isEqualTo(maps);
    scene.office.pcs.forEach(Pc::start);
    scene.awaitCommit(job);
  }

  @EverySeed
  void anOddDepartureHasNoRangeCopied(long seed) {
    Scene scene = scene(seed);
    long job = scene.submit(scene.job(Code.Kind.STEADY, TASK_MILLIS, 1));

    crashBystanders(scene, 2, scene.awaitAttempt(SecondHomesTest::isReducing).pc);
    scene.awaitCommit(job);

    assertThat(copiers).isEmpty();
  }

  private Scene scene(long seed) {
    copiers.clear();
    var scene = new Scene(seed, 40);
    scene.office.network.transit(
        (_, to, message) -> {
          if (message.getOrders().getJobsList().stream()
              .anyMatch(order -> order.getGather().getSourcesCount() > 0)) {
            copiers.add(to.name());
          }
          return 250;
        });
    return scene;
  }

  private void crashBystanders(Scene scene, int count, Pc home) {
    List<Pc> bystanders = new ArrayList<>(scene.office.pcs);
    bystanders.remove(home);
    scene.office.history.seating().getSeatsList().stream()
        .map(seat -> scene.office.named(seat.getName()))
        .forEach(bystanders::remove);
    for (int i = 0; i < count; i++) {
      bystanders.removeIf(pc -> copiers.contains(pc.name()));
      bystanders.removeLast().crash();
      scene.office.runFor(700);
    }
  }

  private static boolean isReducing(ModelAttempt attempt) {
    return attempt.task.hasReduce() && attempt.stage == Stage.COMPUTING;
  }
}
