package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The fourth promise: a finished map runs again only if an unfinished reduce has lost its output.
 */
@Tag("slow")
class NeedlessRerunsTest {
  @Test
  void aNapOfAllThreeHoldersRerunsNothing() {
    var scene = new Scene(1, 20);
    Office office = scene.office;
    office.runFor(60_000);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 200).setHolderWaitMillis(120_000));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    List<Pc> holders =
        scene.winners(job, false).stream()
            .map(map -> office.contents.holders(Books.objects(map).getFirst()))
            .filter(pcs -> !pcs.contains(office.leader()))
            .findFirst()
            .orElseThrow();

    List<Runnable> alarms = holders.stream().map(pc -> pc.sleep(false)).toList();
    office.runFor(90_000);
    alarms.forEach(Runnable::run);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun())
        .as("finished maps that ran again")
        .isZero();
  }

  @EverySeed
  void holdersThatSleepOnAreAwaitedForTwoMinutesAndNoLonger(long seed) {
    var scene = new Scene(seed, 20);
    scene.office.runFor(60_000);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 6).setHolderWaitMillis(120_000));
    scene.awaitWinners(job, false, 1);
    long sleptAt = scene.office.now();

    scene.office.contents.holders(firstRun(scene, job)).forEach(pc -> pc.sleep(false));

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isPositive();
    assertThat(scene.office.now() - sleptAt).isBetween(120_000L, 150_000L);
  }

  /** The story is played twice. The first time shows when the map would be ordered again. */
  @EverySeed
  void holdersThatWakeWhileTheRerunIsBeingLoggedPreventIt(long seed) {
    var rehearsal = new Scene(seed, 20);
    loseARunUnderASlowLog(rehearsal);
    rehearsal.awaitAttempt(ModelAttempt::isRerun);

    var scene = new Scene(seed, 20);
    List<Runnable> alarms = loseARunUnderASlowLog(scene);
    scene.office.runFor(rehearsal.office.now() - scene.office.now() - 400);
    alarms.forEach(Runnable::run);
    scene.office.await("the job ends", 300_000, () -> scene.office.ledger.runningJobs().isEmpty());

    assertThat(scene.office.attempts).noneMatch(ModelAttempt::isRerun);
    assertThat(scene.status(1).getFigures().getFinishedMapsRerun()).isZero();
  }

  /** In these seeds their sessions have ended by then. */
  @Test
  void soDoHoldersThatHaveToJoinAgain() {
    holdersThatWakeWhileTheRerunIsBeingLoggedPreventIt(7);
    holdersThatWakeWhileTheRerunIsBeingLoggedPreventIt(12);
  }

  /** The floor may have no other PC to take the copy. */
  @EverySeed
  void aLastCopyIsRescuedSoThatItsHolderMaySleepToo(long seed) {
    var scene = new Scene(seed, new Office.Plan(7, 2, 2, 0), 12);
    Office office = scene.office;
    long job = scene.submit(scene.job(Code.Kind.RANDOM, 10_000, 6));
    scene.awaitWinners(job, false, 1);
    long run = firstRun(scene, job);
    List<Pc> holders = office.contents.holders(run);

    for (Pc holder : holders) {
      holder.sleep(false);
      office.runFor(5_000);
    }

    long sleptAt = office.now();
    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
    assertThat(office.now() - sleptAt).isLessThan(60_000);
  }

  /** The trunk carries this output in some seconds. */
  @EverySeed
  void aFloorThatGoesHomeTakesNoFinishedPartOfAModestOutput(long seed) {
    var scene = new Scene(seed, new Office.Plan(12, 2, 1, 40_000_000), 24);
    scene.office.runFor(60_000);
    SubmitJob.Builder spec = scene.job(Code.Kind.STEADY, 50, 12).setMaps(24).setPureMap(true);
    long job = scene.submit(spec);
    scene.office.await("it ends", 120_000, () -> scene.office.ledger.outcome(job) != null);

    assertThat(scene.office.ledger.names.chunks(spec.getOutput()))
        .isNotEmpty()
        .allMatch(
            chunk ->
                scene.office.contents.holders(chunk).stream()
                        .map(NeedlessRerunsTest::floor)
                        .distinct()
                        .count()
                    == 2);
  }

  /**
   * The story needs a run whose holders don't have all the copies of a part, as some seeds have.
   */
  @Test
  void outputThatOnlyAFinishedBandNeededIsNotMadeAgain() {
    assertThat(
            LongStream.rangeClosed(1, 10).filter(NeedlessRerunsTest::loseAFinishedBandsRun).count())
        .as("the story could be played")
        .isPositive();
  }

  private static boolean loseAFinishedBandsRun(long seed) {
    var scene = new Scene(seed, new Office.Plan(12, 2, 1, 40_000_000), 96);
    Office office = scene.office;
    office.runFor(120_000);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 50, 12).setMaps(96).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    String busyFloor = floor(office.leader());
    office.pcs.stream()
        .filter(pc -> floor(pc).equals(busyFloor))
        .forEach(pc -> pc.slowness = 2_000);
    scene.awaitWinners(job, true, 6);
    office.pcs.forEach(pc -> pc.slowness = 2_000);
    List<Pc> done =
        scene.winners(job, false).stream()
            .map(map -> office.contents.holders(Books.objects(map).getFirst()))
            .filter(pcs -> pcs.stream().noneMatch(pc -> floor(pc).equals(busyFloor)))
            // A part that went with them would have to be made again, from those very runs.
            .filter(
                pcs ->
                    scene.winners(job, true).stream()
                        .flatMap(part -> Books.objects(part).stream())
                        .noneMatch(chunk -> pcs.containsAll(office.contents.holders(chunk))))
            .findFirst()
            .orElse(List.of());
    if (done.isEmpty()) {
      return false;
    }

    done.forEach(Pc::crash);
    office.runFor(10_000);
    scene
        .awaitAttempt(
            attempt -> floor(attempt.pc).equals(busyFloor) && !attempt.pc.equals(office.leader()))
        .pc
        .leave();
    office.runFor(10_000);
    office.pcs.forEach(pc -> pc.slowness = 1);

    assertThat(scene.awaitEnd(job).getFigures().getFinishedMapsRerun())
        .as("finished maps that ran again")
        .isZero();
    return true;
  }

  /** Returns what wakes the run's holders. */
  private static List<Runnable> loseARunUnderASlowLog(Scene scene) {
    scene.office.runFor(60_000);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, 6));
    scene.awaitWinners(job, false, 1);
    scene.office.pcs.forEach(pc -> pc.seatDisk.syncsTake(() -> 450_000));
    return scene.office.contents.holders(firstRun(scene, job)).stream()
        .map(pc -> pc.sleep(false))
        .toList();
  }

  private static long firstRun(Scene scene, long job) {
    return Books.objects(scene.winners(job, false).getFirst()).getFirst();
  }

  private static String floor(Pc pc) {
    return pc.info.getContact().getFloor();
  }
}
