package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.deskfarm.format.wire.Stage;
import org.junit.jupiter.api.Tag;

/** Finished tasks whose holders go before the job commits. */
@Tag("slow")
class LostOutputsTest {
  @EverySeed
  void aPartWhoseHoldersHaveAllGoneIsMadeAgainBeforeTheCommit(long seed) {
    var scene = new Scene(seed, 24);
    scene.office.runFor(60_000);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 20_000, 6));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce() && attempt.stage == Stage.COMPUTING);
    scene.awaitWinners(job, true, 1);
    long chunk = Books.objects(scene.winners(job, true).getFirst()).getFirst();

    scene.office.contents.holders(chunk).forEach(Pc::crash);
    scene.awaitCommit(job);

    assertThat(scene.office.ledger.names.chunks(scene.status(job).getOutput()))
        .doesNotContain(chunk);
  }

  @EverySeed
  void soIsAMapsKeptFileButNotARunThatHasBeenRead(long seed) {
    assertThat(rerunsAfterLosing(seed, List::getLast)).isPositive();
    assertThat(rerunsAfterLosing(seed, List::getFirst)).isZero();
  }

  /** Loses one of a map's objects, of which its runs come first, while the only reduce computes. */
  private static long rerunsAfterLosing(long seed, Function<List<Long>, Long> which) {
    var scene = new Scene(seed, 24);
    scene.office.runFor(60_000);
    long job =
        scene.submit(
            Restrictions.keepFiles(
                scene.job(Code.Kind.STEADY, 20_000, 1).setNoReduceBackups(true)));
    Pc reducer = scene.awaitAttempt(any -> any.task.hasReduce() && any.stage == Stage.COMPUTING).pc;

    scene.winners(job, false).stream()
        .map(map -> scene.office.contents.holders(which.apply(Books.objects(map))))
        .filter(holders -> !holders.contains(reducer) && !holders.contains(scene.office.leader()))
        .findFirst()
        .orElseThrow()
        .forEach(Pc::crash);

    return scene.awaitCommit(job).getFinishedMapsRerun();
  }
}
