package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a running job has stored in vain leaves the disks, and can then never count. */
@Tag("slow")
class VoidWorkTest {
  @EverySeed
  void aPartThatWasThrownAwayLeavesTheDisksWhileItsJobRuns(long seed) {
    var scene = new Scene(seed, 5);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 20));
    scene.awaitWinners(job, true, 3);
    Winner voided = scene.winners(job, true).getFirst();
    scene.office.pcs.forEach(pc -> pc.slowness = 10_000);

    scene.quarantine(voided.getPeer());
    scene.office.runFor(180_000);

    assertThat(scene.winners(job, true)).doesNotContain(voided);
    assertThat(holders(scene, voided)).isEmpty();
  }

  @EverySeed
  void aSleepersWordForAPartThatWasDeletedIsRefused(long seed) {
    var scene = new Scene(seed, 8);
    Pc sleeper = scene.office.pcs.getLast();
    scene.office.pcs.subList(0, 7).forEach(pc -> pc.slowness = 10_000);
    long job = scene.submit(scene.generator(1_000, 8));
    scene.awaitWinners(job, false, 1);
    // It has yet to be told that its result counted.
    Runnable wake = sleeper.sleep(false);
    Winner voided = scene.winners(job, false).getFirst();
    assertThat(voided.getPeer()).isEqualTo(sleeper.name());
    scene.quarantine(sleeper.name());
    scene.clear(sleeper.name());
    scene.office.runFor(30_000);
    assertThat(holders(scene, voided)).isSubsetOf(sleeper);

    wake.run();
    scene.office.runFor(5_000);

    assertThat(scene.winners(job, false))
        .extracting(Winner::getAttempt)
        .doesNotContain(voided.getAttempt());
    scene.office.pcs.forEach(pc -> pc.slowness = 1);
    scene.running().toList().forEach(ModelAttempt::giveUp);
    scene.awaitCommit(job);
  }

  @EverySeed
  void anAttemptThatNapsThroughARenewalStillWins(long seed) {
    var scene = new Scene(seed, 8);
    long job = scene.submit(scene.generator(60_000, 1));
    ModelAttempt first = scene.awaitAttempt(attempt -> attempt.stage == Stage.COMPUTING);
    scene.office.pcs.forEach(pc -> pc.slowness = 10_000);

    Runnable wake = first.pc.sleep(true);
    scene.office.runFor(90_000);
    wake.run();

    scene.awaitCommit(job);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  /** The disks have a third more room than the input, the shuffle and the output take. */
  @ParameterizedTest
  @MethodSource("seeds")
  void withAllPcsWellAJobThatFitsAdvancesOrNamesItsStallAndEnds(long seed) {
    var random = new SplittableRandom(seed);
    var scene =
        new Scene(seed, new Office.Plan(4 + random.nextInt(4), 1, 1 + random.nextInt(2), 0), 60);
    List<Pc> pcs = scene.office.pcs;
    long input =
        (long) Contents.RECORD_BYTES
            * scene.office.contents.records(scene.office.ledger.names.chunks(Scene.INPUT)).size();
    pcs.forEach(pc -> pc.disk.capacity = 12 * input / pcs.size());
    Code.Kind kind = random.nextBoolean() ? Code.Kind.STEADY : Code.Kind.RANDOM;
    long job = scene.submit(scene.job(kind, 3_000, 20));

    for (int fault = 0; fault < 3 && scene.office.ledger.outcome(job) == null; fault++) {
      int parts = 5 + random.nextInt(10);
      scene.office.await(
          "parts are done",
          300_000,
          () ->
              scene.office.ledger.outcome(job) != null
                  || (scene.office.now() % 50 == 0 && scene.winners(job, true).size() >= parts));
      Pc victim = pcs.get(random.nextInt(pcs.size()));
      scene.quarantine(victim.name());
      if (random.nextBoolean()) {
        Runnable wake = pcs.get(random.nextInt(pcs.size())).sleep(false);
        scene.office.runFor(random.nextInt(20_000));
        wake.run();
      }
      scene.clear(victim.name());
    }

    for (int look = 0; look < 20 && scene.office.ledger.outcome(job) == null; look++) {
      List<Winner> before = scene.office.history.books().winners(job);
      scene.office.runFor(15_000);
      if (scene.office.ledger.outcome(job) == null && !scene.status(job).hasStall()) {
        assertThat(scene.office.history.books().winners(job)).isNotEqualTo(before);
      }
    }
    scene.awaitCommit(job);
  }

  private static List<Pc> holders(Scene scene, Winner winner) {
    return scene.office.contents.holders(Books.objects(winner).getFirst());
  }
}
