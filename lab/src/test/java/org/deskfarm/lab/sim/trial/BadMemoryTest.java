package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** PCs whose memory gives wrong bytes. The ledger checks every committed answer. */
@Tag("slow")
class BadMemoryTest {
  @Test
  void aTokenDoesNotJoinTheWorkOfAPcThatWasPutInQuarantine() {
    var scene = new Scene(1, 5);
    SubmitJob.Builder night = scene.job(Code.Kind.STEADY, 500, 2).setToken("may").setReplace(true);
    long first = scene.submit(night.clone());
    scene.awaitWinners(first, false, 1);
    String mapper = scene.winners(first, false).getFirst().getPeer();
    scene.awaitCommit(first);

    scene.quarantine(mapper);
    scene.clear(mapper);

    assertThat(scene.submit(night)).isGreaterThan(first);
  }

  @EverySeed
  void whatAPcGotWrongBeforeItWasCaughtIsDoneAgain(long seed) {
    var scene = new Scene(seed, 4);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 24));
    ModelAttempt wrong =
        scene.awaitAttempt(attempt -> attempt.task.hasMap() && !attempt.name.getSample());
    wrong.flip = BitFlip.UNSEEN;
    scene.awaitWinners(job, true, 4);
    assertThat(scene.winners(job, false))
        .extracting(Winner::getAttempt)
        .contains(wrong.task.getAttempt());

    scene.awaitAttempt(attempt -> attempt.pc.equals(wrong.pc) && attempt.stage == Stage.COMPUTING)
            .flip =
        BitFlip.STUCK;
    scene.awaitCommit(job);

    wrong.pc.crash();
    wrong.pc.start();
    scene.office.leader().crash();
    long since = scene.office.now();
    scene.office.pcs.forEach(Pc::start);
    scene.awaitCommit(scene.submit(scene.generator(1_000, 12)));
    assertThat(scene.office.attempts)
        .noneMatch(attempt -> attempt.pc.equals(wrong.pc) && attempt.startedAt >= since);
  }

  @EverySeed
  void aStuckBitThatASmallQueryFindsCountsAlsoWhileThereIsNoLeader(long seed) {
    var scene = new Scene(seed, 4);
    scene.awaitCommit(scene.submit(scene.generator(100, 2)));
    Pc leader = scene.office.leader();
    Pc bad = scene.office.pcs.stream().filter(pc -> !pc.equals(leader)).findFirst().orElseThrow();
    leader.crash();
    bad.findStuckBit();
    leader.start();
    scene.office.runFor(30_000);

    long since = scene.office.now();
    scene.awaitCommit(scene.submit(scene.generator(1_000, 12)));
    assertThat(scene.office.attempts)
        .noneMatch(attempt -> attempt.pc.equals(bad) && attempt.startedAt >= since);
  }

  @EverySeed
  void onePcsWordThatTheInputIsMalformedEndsNoJob(long seed) {
    var scene = new Scene(seed, 4);
    long job = scene.submit(scene.generator(1_000, 1));
    scene.awaitAttempt(_ -> true).flip = BitFlip.LOOKS_MALFORMED;

    assertThat(scene.awaitCommit(job).getFailedAttempts()).isEqualTo(1);
  }

  @EverySeed
  void aSecondPcsWordDoes(long seed) {
    var scene = new Scene(seed, 4);
    long job = scene.submit(scene.job(Code.Kind.BROKEN, 1_000, 0).clearInputs().setMaps(1));
    ModelAttempt first = scene.awaitAttempt(_ -> true);
    first.flip = BitFlip.LOOKS_MALFORMED;
    scene.awaitAttempt(attempt -> !attempt.pc.equals(first.pc)).flip = BitFlip.LOOKS_MALFORMED;

    JobStatus status = scene.awaitEnd(job);
    assertThat(status.getState()).isEqualTo(JobState.FAILED);
    assertThat(status.getFigures().getFailedAttempts()).isEqualTo(2);
  }
}
