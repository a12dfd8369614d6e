package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.transfer.EncodedPages;
import org.deskfarm.format.wire.ListedShelf;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy PC misses its heartbeats now and then. That must not make it, or others, busier. */
class FlappingPeersTest {
  private final Scene scene = new Scene(1, new Office.Plan(3, 1, 1, 0), 60);

  /** It is only suspected during the short nap, and loses its session in the long one. */
  @ParameterizedTest
  @ValueSource(longs = {1_300, 4_000})
  void aHolderThatComesAndGoesHasNoRunNamedAgain(long napMillis) {
    long job = afterNaps(napMillis);
    // The next tests have the time that this should take.
    scene.office.runFor(300_000);
    scene.awaitCommit(job);
  }

  @Test
  void afterShortNapsItTakesItsShareOfTheReduces() {
    awaitReduces(afterNaps(1_300));
  }

  @Test
  @KnownBug(
      slug = "nappers_pass_for_slow_pcs",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "PCs that have slept a few times during a job's reduces may get almost no more of them"
              + " for minutes, which costs only time.",
      failsWith = "in vain until tasks have won")
  void soItDoesAfterLongOnes() {
    awaitReduces(afterNaps(4_000));
  }

  private void awaitReduces(long job) {
    scene.awaitWinners(job, true, 70);
    scene.awaitCommit(job);
  }

  private long afterNaps(long napMillis) {
    List<ListedShelf> sent = new ArrayList<>();
    scene.office.network.transit(
        (_, _, message) -> {
          message.getOrders().getJobsList().stream()
              .flatMap(order -> order.getKeep().getPagesList().stream())
              .forEach(page -> sent.addAll(EncodedPages.decode(page).getShelvesList()));
          return 250;
        });
    long job = scene.submit(scene.job(Code.Kind.STEADY, 5_000, 120).setMaps(60));
    scene.awaitWinners(job, true, 1);
    List<Pc> followers =
        scene.office.pcs.stream().filter(pc -> !pc.equals(scene.office.leader())).toList();
    // A stand-in may be sent each list once.
    followers.forEach(pc -> flap(scene, pc, napMillis));
    assertThat(sent).isNotEmpty();
    sent.clear();

    for (int round = 0; round < 3; round++) {
      followers.forEach(pc -> flap(scene, pc, napMillis));
    }

    assertThat(scene.winners(job, true)).hasSizeLessThan(120);
    assertThat(sent).isEmpty();
    return job;
  }

  private static void flap(Scene scene, Pc pc, long napMillis) {
    Runnable alarm = pc.sleep(false);
    scene.office.runFor(napMillis);
    alarm.run();
    scene.office.runFor(2_000);
  }
}
