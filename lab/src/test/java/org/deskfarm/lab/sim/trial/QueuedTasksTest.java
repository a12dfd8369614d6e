package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job of short maps keeps several queued for each slot. */
class QueuedTasksTest {
  private static final int PCS = 4;
  private static final int MAPS = 400;

  @EverySeed
  void aSmallJobOvertakesThemAndTheQueuesStayFull(long seed) {
    var scene = new Scene(seed, new Office.Plan(PCS, 1, 1, 0), MAPS);
    long big = startShortMaps(scene);

    long small = scene.submit(scene.generator(100, 2));
    scene.awaitAttempt(attempt -> attempt.task.getJob() == small);

    assertThat(scene.running()).hasSizeGreaterThan(2 * PCS);
    assertThat(scene.awaitEnd(small).getElapsedMillis()).isLessThan(1_000);
    assertThat(scene.status(big).getFigures().getWastedTaskMillis()).isZero();
    scene.awaitCommit(big);
  }

  @ParameterizedTest
  @CsvSource({"300, 2", "600000, 1"})
  void aSmallJobsTaskIsClonedOnlyWhereThatKillsNone(long othersMillis, int attempts) {
    var scene = new Scene(1, new Office.Plan(16, 1, 1, 0), 1);
    scene.submit(scene.generator(othersMillis, 600).setMapPerSplit(true));
    scene.office.runFor(5_500);

    long small = scene.submit(scene.job(Code.Kind.STEADY, 800, 0).setMaps(1));

    assertThat(scene.awaitCommit(small).getAttempts()).isEqualTo(attempts);
  }

  @EverySeed
  void thoseBehindAnotherJobsLongTaskGoElsewhere(long seed) {
    var scene = new Scene(seed, new Office.Plan(PCS, 1, 1, 0), MAPS);
    long big = startShortMaps(scene);

    long slow = scene.submit(scene.generator(6_000_000, 1));
    Pc held = scene.awaitAttempt(attempt -> attempt.task.getJob() == slow).pc;
    scene.office.runFor(4_000);

    assertThat(scene.office.ledger.outcome(big)).isNull();
    assertThat(scene.running()).filteredOn(attempt -> attempt.pc.equals(held)).hasSize(1);
    scene.awaitCommit(big);
  }

  @EverySeed
  void aSmallJobIsNotQueuedBehindOneThatHasProvedLong(long seed) {
    assertThat(commitBesideLongMaps(seed, 4_000).getWastedTaskMillis()).isZero();
  }

  @EverySeed
  void norLeftBehindOneThatProvesLongLater(long seed) {
    assertThat(commitBesideLongMaps(seed, 500).getWastedTaskMillis()).isPositive();
  }

  @EverySeed
  void aSmallJobInAFullOfficeTakesTheSlotsAtItsInput(long seed) {
    assertMappedAtHolders(seed, 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5})
  void soDoesOneOfTwoChunks(long seed) {
    assertMappedAtHolders(seed, 2);
  }

  @Test
  @KnownBug(
      slug = "small_job_fetches_short_chunk",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "In a full office, a small job may map a short chunk on a PC that must fetch it, which"
              + " costs only time.",
      failsWith = "but was: 2800000L")
  void evenIfOneOfThemIsShort() {
    assertMappedAtHolders(1, 2);
  }

  private static void assertMappedAtHolders(long seed, int chunks) {
    var scene = new Scene(seed, new Office.Plan(20, 1, 1, 0), chunks);
    scene.submit(scene.generator(600_000, 40));
    scene.office.runFor(6_000);

    long small = scene.submit(scene.job(Code.Kind.STEADY, 100, 1).clearMaps());

    JobStatus ended = scene.awaitEnd(small);
    assertThat(ended.getFigures().getLocalInputBytes()).isEqualTo(ended.getInputBytes());
  }

  /** The job has one map and one reduce, so none of its tasks shows that another is late. */
  private static JobFigures commitBesideLongMaps(long seed, long headStartMillis) {
    var scene = new Scene(seed, new Office.Plan(PCS, 1, 1, 0), MAPS);
    scene.user.<Reply>await("more is put", done -> scene.user.put("/small", 1, done));
    startShortMaps(scene);
    scene.running().forEach(attempt -> attempt.slowness = 1_000);
    scene.office.runFor(headStartMillis);
    List<ModelAttempt> slow = scene.running().filter(attempt -> attempt.slowness > 1).toList();

    var job = scene.job(Code.Kind.STEADY, 100, 1).setInputs(0, "/small").setMaps(1);
    JobFigures figures = scene.awaitCommit(scene.submit(job));

    assertThat(scene.winners(slow.getFirst().task.getJob(), false))
        .extracting(Winner::getAttempt)
        .doesNotContainAnyElementsOf(slow.stream().map(each -> each.task.getAttempt()).toList());
    return figures;
  }

  private static long startShortMaps(Scene scene) {
    long job = scene.submit(scene.job(Code.Kind.STEADY, 140, 2).setMaps(MAPS));
    scene.office.runFor(6_000);
    return job;
  }
}
