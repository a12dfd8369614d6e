package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** PCs behind a narrow trunk that answer the leader, and pass no data. */
@Tag("slow")
class CutOffFloorTest {
  /** A backup has to cross the trunk, which it otherwise never does. */
  @Test
  void workThatStandsStillIsBackedUpOnAnyFloor() {
    var scene = new Scene(1, new Office.Plan(6, 2, 2, 40_000_000), 24);
    scene.office.runFor(30_000);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasMap());

    scene.office.pcs.subList(4, 6).forEach(Pc::crash);
    scene.office.pcs.get(3).defect = Pc.Defect.DROPS_STREAMS;

    assertThat(scene.awaitCommit(job).getBackupAttempts()).isPositive();
  }

  @Test
  void aJobOutlastsAWholeFloorOfThem() {
    var scene = new Scene(1, new Office.Plan(8, 2, 1, 40_000_000), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    scene.awaitWinners(job, false, 1);

    scene.office.pcs.subList(4, 8).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    assertThat(scene.awaitCommit(job).getBackupAttempts()).isPositive();
  }

  /** Here readers on two floors seldom stood still together, or the band waited for its floor. */
  @ParameterizedTest
  @ValueSource(longs = {10, 16, 39, 40})
  void soItDoesWhoeverStandsStillFirst(long seed) {
    var scene = new Scene(seed, new Office.Plan(8, 2, 1, 40_000_000), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    scene.awaitWinners(job, false, 1);

    scene.office.pcs.subList(4, 8).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    scene.awaitCommit(job);
  }

  /** Each PC holds all its floor's runs, so no trial copy succeeds to show which floor is sound. */
  @EverySeed
  void floorsThatBlameEachOtherDoNotWaitForTheLastResort(long seed) {
    var scene = new Scene(seed, new Office.Plan(6, 2, 1, 40_000_000), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    List<Pc> floor = scene.office.pcs.subList(3, 6);
    awaitRunOnlyOn(floor, scene, job);

    floor.forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    scene.awaitCommit(job);
  }

  /** Too many PCs for a writer to try them all, with finished maps that only they hold. */
  @Test
  void aJobOutlastsALargeFloorOfThem() {
    var scene = new Scene(1, new Office.Plan(40, 2, 1, 40_000_000), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8).setPureMap(true));
    scene.awaitWinners(job, false, 10);
    List<Pc> floor = scene.office.pcs.subList(20, 40);
    awaitRunOnlyOn(floor, scene, job);

    floor.forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);
    scene.office.runFor(120_000);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isPositive();
  }

  /** Each of the three holds all their runs, so none of them misses what the other floor does. */
  @EverySeed
  void aJobOutlastsAFloorOfThreeThatFailsAfterTheMaps(long seed) {
    var scene = new Scene(seed, new Office.Plan(6, 2, 1, 40_000_000), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 3_000, 8).setPureMap(true));
    scene.awaitWinners(job, true, 1);

    scene.office.pcs.subList(3, 6).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);
    scene.office.runFor(900_000);

    scene.awaitCommit(job);
  }

  @EverySeed
  void aMapRunsAgainIfItsHoldersServeNobody(long seed) {
    var scene = new Scene(seed, 12);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 8));
    scene.awaitWinners(job, false, 1);

    long run = Books.objects(scene.winners(job, false).getFirst()).getFirst();
    scene.office.contents.holders(run).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isPositive();
  }

  @EverySeed
  void readersThatAreIllThemselvesCostNoFinishedMap(long seed) {
    assertThat(rerunsWithIllReaders(new Scene(seed, 8), 2)).isZero();
  }

  @Test
  void norDoTheyIfEachFloorHasOne() {
    for (long seed = 1; seed <= 5; seed++) {
      // The scene judges each rerun. One is right if the three happen to hold a run's copies.
      rerunsWithIllReaders(new Scene(seed, new Office.Plan(12, 2, 1, 40_000_000), 12), 3);
    }
  }

  /** Each try on a PC that passes no data costs a minute. */
  @EverySeed
  void aReduceThatStoodStillOnAPcGoesToOthersFirst(long seed) {
    var scene = new Scene(seed, 8);
    scene.submit(scene.job(Code.Kind.STEADY, 10_000, 1));
    Pc home = scene.awaitAttempt(attempt -> attempt.task.hasReduce()).pc;
    int earlier = scene.office.attempts.size();
    home.crash();
    home.start();
    scene.office.pcs.forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    Supplier<List<Pc>> readers =
        () ->
            scene.office.attempts.stream()
                .skip(earlier)
                .filter(attempt -> attempt.task.hasReduce())
                .map(attempt -> attempt.pc)
                .toList();
    scene.office.await("it has had six tries", 900_000, () -> readers.get().size() >= 6);

    assertThat(readers.get()).doesNotHaveDuplicates();
  }

  private static void awaitRunOnlyOn(List<Pc> floor, Scene scene, long job) {
    scene.office.await(
        "only that floor has some run",
        120_000,
        () ->
            scene.winners(job, false).stream()
                .flatMap(winner -> Books.objects(winner).stream())
                .anyMatch(run -> floor.containsAll(scene.office.contents.holders(run))));
  }

  /** The one reduce loses its home, and the next PCs to be given it stop passing data. */
  private static long rerunsWithIllReaders(Scene scene, int ill) {
    long job = scene.submit(scene.job(Code.Kind.STEADY, 10_000, 1));
    Predicate<ModelAttempt> soundReduce =
        attempt -> attempt.task.hasReduce() && attempt.pc.defect == Pc.Defect.NONE;
    Pc home = scene.awaitAttempt(soundReduce).pc;
    home.crash();
    home.start();
    for (int reader = 0; reader < ill; reader++) {
      scene.awaitAttempt(soundReduce).pc.defect = Pc.Defect.DROPS_STREAMS;
    }
    return scene.awaitCommit(job).getFinishedMapsRerun();
  }
}
