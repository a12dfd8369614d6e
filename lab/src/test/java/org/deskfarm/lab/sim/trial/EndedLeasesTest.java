package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Winner;

/** The maps that a peer holds end with their job, or with its part in it, and hold no other up. */
class EndedLeasesTest {
  private static final int MAPS = 240;

  /** For an order to reach a peer. */
  private static final long NOTICE_MILLIS = 1_000;

  @EverySeed
  void aCancelledJobsMapsStopThoughAPeerSleptThroughIt(long seed) {
    var scene = scene(seed);
    long job = startMaps(scene);
    scene.office.ledger.jobs.mayFail.add(job);
    Runnable wake = follower(scene).sleep(true);

    scene.user.<Reply>await("it is cancelled", done -> scene.user.cancel(job, done));
    assertNoneBegins(scene, map -> map.pc.awake());
    wake.run();

    assertNoneBegins(scene, _ -> true);
    assertEveryPcGetsItsShare(scene);
  }

  @EverySeed
  void aQuarantinedPcWinsNoneOfThem(long seed) {
    var scene = scene(seed);
    long job = startMaps(scene);
    Pc doubted = follower(scene);

    scene.quarantine(doubted.name());

    assertNoneBegins(scene, map -> map.pc.equals(doubted));
    scene.awaitWinners(job, true, 1);
    assertThat(scene.winners(job, false))
        .extracting(Winner::getPeer)
        .doesNotContain(doubted.name());
    scene.awaitCommit(job);
    scene.clear(doubted.name());
    assertEveryPcGetsItsShare(scene);
  }

  @EverySeed
  void norDoesOneThatLosesATool(long seed) {
    var scene = scene(seed);
    long job = scene.submit(scene.generator(500, MAPS));
    scene.awaitWinners(job, false, MAPS / 8);
    Pc faulty = follower(scene);

    faulty.doubts = _ -> List.of("zstd: command not found");
    faulty.extraRecords = _ -> -1;
    scene.office.runFor(NOTICE_MILLIS);

    assertNoneBegins(scene, map -> map.pc.equals(faulty));
    assertThat(scene.awaitCommit(job).getOutputRecords()).isEqualTo(MAPS);
    faulty.doubts = _ -> List.of();
    faulty.extraRecords = _ -> 0;
    assertEveryPcGetsItsShare(scene);
  }

  @EverySeed
  void aPeerWhoseSlotsAreResetAgainAndAgainStillTakesLeases(long seed) {
    var scene = scene(seed);
    long job = startMaps(scene);
    Pc restless = follower(scene);

    for (int change = 1; change <= 8; change++) {
      restless.allowMemory(Code.AMPLE_MEMORY + change);
      scene.office.runFor(1_300);
    }

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
    assertEveryPcGetsItsShare(scene);
  }

  private static void assertNoneBegins(Scene scene, Predicate<ModelAttempt> ended) {
    scene.office.runFor(NOTICE_MILLIS);
    long since = scene.office.now();
    assertThat(scene.running().filter(ended)).isEmpty();
    scene.office.runFor(5_000);
    assertThat(scene.office.attempts).filteredOn(ended).noneMatch(map -> map.startedAt > since);
  }

  private static void assertEveryPcGetsItsShare(Scene scene) {
    long job = scene.submit(scene.generator(500, MAPS));
    scene.awaitCommit(job);
    for (Pc pc : scene.office.pcs) {
      assertThat(scene.office.attempts)
          .as("the maps of PC %s", pc.name())
          .filteredOn(map -> map.pc.equals(pc) && map.task.getJob() == job)
          .hasSizeGreaterThan(MAPS / scene.office.pcs.size() / 2);
    }
  }

  private static Scene scene(long seed) {
    return new Scene(seed, new Office.Plan(6, 1, 1, 0), 24);
  }

  private static long startMaps(Scene scene) {
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2).setMaps(MAPS));
    scene.awaitWinners(job, false, MAPS / 8);
    return job;
  }

  private static Pc follower(Scene scene) {
    Pc leader = scene.office.leader();
    return scene.office.pcs.stream().filter(pc -> !pc.equals(leader)).findFirst().orElseThrow();
  }
}
