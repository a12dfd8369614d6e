package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.lab.sim.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks that run twice, and hosts and leaders that go at the worst moment. */
@Tag("slow")
class RetriesTest {
  @EverySeed
  void aRandomMapThatRunsAgainVoidsTheReducesThatReadItsFirstOutput(long seed) {
    var scene = new Scene(seed, 5);
    long job = scene.submit(scene.job(Code.Kind.RANDOM, 1_000, 12));
    scene.awaitWinners(job, true, 6);

    scene.loseMapOutput(job);

    JobFigures figures = scene.awaitCommit(job);
    assertThat(figures.getFinishedMapsRerun()).isEqualTo(1);
    assertThat(figures.getFinishedReducesRerun()).isGreaterThanOrEqualTo(6);
  }

  @EverySeed
  void aSteadyMapThatRunsAgainLeavesFinishedReducesAlone(long seed) {
    var scene = new Scene(seed, 5);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 12));
    scene.awaitWinners(job, true, 6);

    scene.loseMapOutput(job);

    JobFigures figures = scene.awaitCommit(job);
    assertThat(figures.getFinishedMapsRerun()).isEqualTo(1);
    assertThat(figures.getFinishedReducesRerun()).isZero();
  }

  @EverySeed
  void aFinishedReduceRunsAgainIfItsOutputIsLostBeforeTheCommit(long seed) {
    var scene = new Scene(seed, 5);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 5_000, 20));
    scene.awaitWinners(job, true, 3);

    Books.objects(scene.winners(job, true).getFirst())
        .forEach(scene.office.contents::destroyEverywhere);

    assertThat(scene.awaitCommit(job).getFinishedReducesRerun()).isEqualTo(1);
  }

  @EverySeed
  void waitingReducersNeverStarveARerun(long seed) {
    var scene = new Scene(seed, 4);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 100));
    scene.awaitWinners(job, true, 1);

    scene.loseMapOutput(job);
    ModelAttempt rerun = scene.awaitAttempt(attempt -> attempt.task.hasMap());

    assertThat(scene.running().filter(other -> other.pc.equals(rerun.pc) && other.task.hasReduce()))
        .hasSizeGreaterThan(rerun.pc.info.getSlots());
    scene.awaitCommit(job);
  }

  @EverySeed
  void noFinishedMapRunsAgainWhenItsHostsLeaveForGood(long seed) {
    var scene = new Scene(seed, 10);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 20));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    for (Pc pc : scene.office.pcs.subList(4, 10)) {
      pc.cutPower();
      scene.office.runFor(pc.name().matches("pc[579]") ? 5_000 : 0);
    }

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void aMapIsNotRunAgainWhileItsRescuedCopyAwaitsTheLog(long seed) {
    var scene = new Scene(seed, 20);
    Office office = scene.office;
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 200));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    long output =
        scene.winners(job, false).stream()
            .map(winner -> Books.objects(winner).getFirst())
            .filter(object -> !office.contents.holders(object).contains(office.leader()))
            .findFirst()
            .orElseThrow();
    List<Pc> holders = office.contents.holders(output);
    long stallEnd = office.timeline.micros() + 4_000_000;
    for (Pc pc : office.pcs) {
      pc.seatDisk.syncsTake(() -> Math.max(1_000, stallEnd - office.timeline.micros()));
    }

    holders.subList(1, holders.size()).forEach(Pc::crash);
    office.await("it is rescued", 1_000, () -> office.contents.copies(output) > holders.size());
    office.runFor(200);
    holders.getFirst().crash();

    assertThat(office.history.books().holders.get(output)).hasSameSizeAs(holders);
    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void aSleepingReducerThatWakesBeforeTheCommitChangesNothing(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.job(Code.Kind.RANDOM, 2_000, 30));
    ModelAttempt sleeper = scene.awaitAttempt(RetriesTest::aboutToReport);
    Runnable wake = sleeper.pc.sleep(false);
    Supplier<Optional<Winner>> winner =
        () ->
            scene.winners(job, true).stream()
                .filter(won -> won.getTask().equals(sleeper.name))
                .findAny();
    scene.office.await("another attempt wins", 60_000, () -> winner.get().isPresent());
    List<Long> written = Books.objects(winner.get().orElseThrow());

    wake.run();

    scene.awaitCommit(job);
    assertThat(scene.office.ledger.names.chunks("/output0"))
        .containsAll(written)
        .doesNotContain(sleeper.task.getAttempt());
  }

  @EverySeed
  void aSleepingReducerThatWakesAfterTheCommitChangesNothing(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.job(Code.Kind.RANDOM, 500, 3));
    ModelAttempt sleeper = scene.awaitAttempt(RetriesTest::aboutToReport);
    Runnable wake = sleeper.pc.sleep(true);
    scene.awaitCommit(job);
    OpenedFiles output = scene.read("/output0").getStore().getOpened();

    scene.office.runFor(90_000);
    wake.run();
    scene.office.runFor(10_000);

    assertThat(scene.read("/output0").getStore().getOpened()).isEqualTo(output);
    assertThat(scene.office.contents.holders(sleeper.task.getAttempt())).isEmpty();
  }

  /** The last result is on its way to the leader, into the log and to the client in these 3 ms. */
  @ParameterizedTest
  @ValueSource(longs = {0, 250, 500, 750, 1_000, 1_500, 2_000, 2_500, 3_000})
  void losingTheLeaderAroundTheCommitLeavesOneJobWithOneOutcome(long micros) {
    var scene = new Scene(1, 6);
    Timeline timeline = scene.office.timeline;
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 1));
    ModelAttempt last = scene.awaitAttempt(RetriesTest::aboutToReport);
    scene.office.await("it reports", 1_000, () -> !last.running());

    timeline.atMicros(timeline.micros() + micros, scene.office.leader()::cutPower);
    scene.status(job);

    scene.awaitCommit(job);
    assertThat(scene.office.history.books().jobs).containsOnlyKeys(job);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 250, 500, 750, 1_000, 1_500, 2_000, 2_500, 3_000})
  void losingTheLeaderAroundTheSubmitStartsOneJob(long micros) {
    var scene = new Scene(1, 6);
    Timeline timeline = scene.office.timeline;

    timeline.atMicros(timeline.micros() + micros, scene.office.leader()::crash);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 2));

    scene.awaitCommit(job);
    assertThat(scene.office.history.books().jobs).containsOnlyKeys(job);
  }

  @EverySeed
  void tenEvictionsOfOneTaskDontFailItsJob(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.generator(20_000, 1));

    for (int eviction = 0; eviction < 10; eviction++) {
      Pc host = scene.awaitAttempt(attempt -> attempt.stage == Stage.COMPUTING).pc;
      host.crash();
      scene.office.runFor(1_000);
      host.start();
      scene.office.runFor(2_000);
    }

    assertThat(scene.awaitCommit(job).getFailedAttempts()).isZero();
    assertThat(scene.office.attempts).hasSizeGreaterThan(10);
  }

  @EverySeed
  void aMapThatAlwaysThrowsFailsItsJobAfterFourTries(long seed) {
    var scene = new Scene(seed, 6);

    JobStatus status = scene.awaitEnd(scene.submit(scene.job(Code.Kind.BROKEN, 500, 2)));

    assertThat(status.getFailure()).contains("the code is broken", "map 0");
    assertThat(status.getFigures().getFailedAttempts()).isEqualTo(4);
    assertThat(scene.read("/output0").hasRefusal()).isTrue();
  }

  private static boolean aboutToReport(ModelAttempt attempt) {
    return attempt.task.hasReduce() && attempt.stage == Stage.STORING;
  }
}
