package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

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
}
