package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.Stall;
import org.junit.jupiter.api.Test;

/** Who gets the slots, and what a job does about PCs that are bad, slow or away. */
class SchedulingTest {
  @EverySeed
  void jobsOfEqualPriorityShareTheSlotsEvenly(long seed) {
    var scene = new Scene(seed, 8);
    long first = scene.submit(scene.generator(1_000, 200));
    scene.office.runFor(2_000);
    long second = scene.submit(scene.generator(1_000, 200));
    scene.office.runFor(2_000);
    int headStart = scene.winners(first, false).size() - scene.winners(second, false).size();

    scene.awaitWinners(second, false, 100);

    assertThat(scene.winners(first, false).size() - headStart).isBetween(85, 115);
  }

  @EverySeed
  void moreJobsThanSlotsTakeTurns(long seed) {
    var scene = new Scene(seed, 6);
    List<Long> jobs =
        Stream.generate(() -> scene.submit(scene.generator(1_000, 200))).limit(20).toList();

    scene.awaitWinners(jobs.getFirst(), false, 20);

    assertThat(jobs)
        .allSatisfy(job -> assertThat(scene.winners(job, false)).hasSizeBetween(10, 25));
  }

  @EverySeed
  void aJobWithoutReducersGetsTheFewMapsThatItAsksFor(long seed) {
    var scene = new Scene(seed, 8);

    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 0).setMaps(1));

    assertThat(scene.awaitEnd(job).getMapsDone()).isOne();
  }

  @Test
  void aJobIsSampledFirstAndEachOfItsMapsThenWritesTheSameRanges() {
    var scene = new Scene(1, 240);

    long job = scene.submit(scene.generator(4_000, 300).setReducers(1).setIndependentKeys(true));

    scene.awaitCommit(job);
    assertThat(scene.status(job).getRanges()).isGreaterThan(20);
    assertThat(scene.office.attempts)
        .filteredOn(attempt -> attempt.name.getSample())
        .hasSizeBetween(120, 256);
    assertThat(scene.office.attempts)
        .filteredOn(attempt -> attempt.task.hasMap() && !attempt.name.getSample())
        .allMatch(
            attempt ->
                attempt.task.getMap().getBoundariesCount() + 1 == scene.status(job).getRanges());
  }

  @EverySeed
  void aHigherPriorityTakesEverySlotThatComesFree(long seed) {
    var scene = new Scene(seed, 8);
    long routine = scene.submit(scene.generator(1_000, 200));
    scene.office.runFor(2_000);
    long urgent = scene.submit(scene.generator(1_000, 40).setPriority(1));
    scene.awaitAttempt(attempt -> attempt.task.getJob() == urgent);
    int before = scene.office.attempts.size();

    scene.awaitWinners(urgent, false, 30);

    assertThat(scene.office.attempts.stream().skip(before))
        .allMatch(attempt -> attempt.task.getJob() == urgent);
    scene.awaitCommit(urgent);
    scene.awaitCommit(routine);
  }

  @EverySeed
  void aSmallJobDoesNotWaitForABigOnesLongTasks(long seed) {
    var scene = new Scene(seed, 8);
    long small =
        scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 300, 2))).getElapsedMillis();
    long big = scene.submit(scene.generator(60_000, 16));
    scene.office.runFor(10_000);

    List<ModelAttempt> before = scene.running().toList();

    JobStatus beside = scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 300, 2)));

    assertThat(beside.getElapsedMillis()).isLessThan(2 * small + 1_000);
    assertThat(before)
        .filteredOn(ModelAttempt::running)
        .as("the big job keeps its half")
        .hasSizeGreaterThanOrEqualTo(4);
    assertThat(scene.awaitCommit(big).getFailedAttempts()).isZero();
  }

  @EverySeed
  void tenMinutesOfWorkAreThrownAwayOnlyAfterAWait(long seed) {
    var scene = new Scene(seed, 8);
    scene.submit(scene.generator(6_000_000, 8));
    scene.office.runFor(600_000);

    long small = scene.submit(scene.generator(300, 1));

    assertThat(scene.awaitEnd(small).getElapsedMillis()).isBetween(25_000L, 40_000L);
  }

  @EverySeed
  void aHigherPriorityTakesSlotsFromLongTasksAndALowerOneDoesNot(long seed) {
    var scene = new Scene(seed, 8);
    scene.submit(scene.generator(60_000, 16));
    scene.office.runFor(10_000);
    long low = scene.submit(scene.generator(1_000, 8).setPriority(-1));

    long urgent = scene.submit(scene.generator(1_000, 40).setPriority(1));

    assertThat(scene.awaitEnd(urgent).getElapsedMillis()).isLessThan(8_000);
    assertThat(scene.winners(low, false)).isEmpty();
  }

  @EverySeed
  void aPcThatFailsEveryTaskIsAvoided(long seed) {
    var scene = new Scene(seed, 6);
    scene.office.pcs.getFirst().defect = Pc.Defect.CRASHES_TASKS;

    JobFigures figures = scene.awaitCommit(scene.submit(scene.generator(1_000, 100)));

    assertThat(figures.getFailedAttempts()).isEqualTo(3);
  }

  @EverySeed
  void aPcThatCanMoveNoDataHoldsNoJobUp(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.generator(1_000, 1));

    scene.awaitAttempt(attempt -> attempt.stage == Stage.COMPUTING).pc.defect =
        Pc.Defect.DROPS_STREAMS;

    assertThat(scene.awaitEnd(job).getElapsedMillis()).isLessThan(30_000);
    assertThat(scene.awaitCommit(job).getBackupAttempts()).isEqualTo(1);
  }

  @EverySeed
  void aStragglerIsOvertakenByItsBackup(long seed) {
    var scene = new Scene(seed, 6);
    scene.office.pcs.getFirst().defect = Pc.Defect.CRAWLS;

    long job = scene.submit(scene.generator(1_000, 12));

    assertThat(scene.awaitCommit(job).getBackupAttempts()).isPositive();
    assertThat(scene.status(job).getElapsedMillis())
        .as("the straggler alone takes 25 s")
        .isLessThan(8_000);
  }

  @EverySeed
  void aLoneTaskOnASlowPcIsBackedUpToo(long seed) {
    var scene = new Scene(seed, 6);
    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.CRAWLS);
    long job = scene.submit(scene.generator(10_000, 1));
    scene.awaitAttempt(attempt -> attempt.stage == Stage.COMPUTING);

    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.NONE);

    assertThat(scene.awaitEnd(job).getElapsedMillis())
        .as("it takes 250 s alone")
        .isLessThan(50_000);
  }

  @EverySeed
  void aJobRebuildsAChunkWhoseHoldersAreAllAway(long seed) {
    var scene = new Scene(seed, 24);
    long chunk =
        scene.office.ledger.names.chunks(Scene.INPUT).stream()
            .filter(id -> leaveAQuorum(scene.office, scene.office.contents.holders(id)))
            .findFirst()
            .orElseThrow();
    List<Pc> holders = scene.office.contents.holders(chunk);
    holders.forEach(Pc::crash);

    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 300, 2)));

    assertThat(scene.office.contents.holders(chunk)).hasSizeGreaterThan(holders.size());
  }

  @EverySeed
  void aStalledJobNamesItsFileAndTheAbsentPcsAndCarriesOnWhenOneReturns(long seed) {
    var scene = new Scene(seed, 16);
    Office office = scene.office;
    scene.user.<Reply>await(
        "a file too small for parity is put", done -> scene.user.put("/small", 1, done));
    List<Pc> holders = office.contents.holders(office.ledger.names.chunks("/small").getFirst());
    holders.forEach(Pc::crash);

    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 2).addInputs("/small"));
    office.runFor(60_000);

    Stall stall = scene.status(job).getStall();
    assertThat(stall.getFilesList()).containsExactly("/small");
    assertThat(stall.getAbsentPeersList())
        .containsExactlyInAnyOrderElementsOf(holders.stream().map(Pc::name).toList());
    holders.getLast().start();
    assertThat(scene.awaitCommit(job).getStalledMillis()).isGreaterThan(50_000);
  }

  private static boolean leaveAQuorum(Office office, List<Pc> going) {
    List<Pc> seats =
        office.history.seating().getSeatsList().stream()
            .map(seat -> office.named(seat.getName()))
            .toList();
    return 2 * going.stream().filter(seats::contains).count() < seats.size();
  }
}
