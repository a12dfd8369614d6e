package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Obstacles that never go away. The seeds mend every fault before they wait for their jobs, and so
 * can't see a job that waits for one of these.
 */
@Tag("slow")
class LastingObstaclesTest {
  private static final String STATE = "/state0";
  private static final long SLOW_TRUNK = 40_000_000;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNightCommitsOrNamesItsAbsentInputAndNoDepartureCountsAgainstIt(long seed) {
    var random = new SplittableRandom(seed);
    var scene =
        new Scene(
            seed,
            new Office.Plan(18, 1 + random.nextInt(2), 1, random.nextBoolean() ? SLOW_TRUNK : 0),
            24);
    int reducers = 1 + random.nextInt(8);
    keepState(scene, reducers);
    List<Pc> pcs = new ArrayList<>(scene.office.pcs);
    Collections.shuffle(pcs, random);
    occupy(
        scene,
        random.nextBoolean()
            ? scene.office.pcs.subList(0, 9)
            : pcs.subList(0, 1 + random.nextInt(5)));
    Collections.shuffle(pcs, random);

    SubmitJob.Builder night = night(scene, reducers);
    night.getIncrementalBuilder().setFull(seed % 2 == 0);
    List<Pc> ofBase = holders(scene, baseRun(scene, 0));
    long job = scene.submit(night);
    scene.office.runFor(random.nextInt(3_000));
    // The base's holders go first, but a majority of the five seats stays.
    pcs.sort(Comparator.comparing(pc -> !ofBase.contains(pc)));
    pcs.removeAll(pcs.stream().filter(pc -> isSeat(scene, pc)).skip(2).toList());
    pcs.subList(0, 3 + random.nextInt(6)).forEach(random.nextBoolean() ? Pc::crash : Pc::leave);

    for (int minute = 0; minute < 5 && scene.office.ledger.outcome(job) == null; minute++) {
      scene.office.runFor(60_000);
    }
    JobStatus status = scene.status(job);
    assertThat(status.getFigures().getFailedAttempts()).isZero();
    assertThat(
            status.getState() == JobState.COMMITTED || status.getStall().getAbsentPeersCount() > 0)
        .as("%s", status)
        .isTrue();
  }

  @EverySeed
  void aBaseWhoseHoldersPassNoDataIsGivenUp(long seed) {
    var scene = new Scene(seed, 24);
    keepState(scene, 1);
    holders(scene, baseRun(scene, 0)).forEach(pc -> pc.defect = Pc.Defect.DROPS_STREAMS);

    assertThat(scene.awaitCommit(scene.submit(night(scene, 1))).getReusedInputBytes()).isZero();
  }

  @EverySeed
  void soIsABaseThatOnlyALostPartNeeds(long seed) {
    var scene = new Scene(seed, 60);
    Set<Long> before = objects(scene);
    keepState(scene, 2);
    List<Long> parity =
        objects(scene).stream()
            .filter(id -> !before.contains(id) && holders(scene, id).size() == 1)
            .toList();
    long job = scene.submit(night(scene, 2));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce()).pc.slowness = 40;
    scene.awaitWinners(job, true, 1);
    Winner part = scene.winners(job, true).getFirst();
    Stream.concat(
            Books.objects(part).stream().limit(1),
            Stream.concat(parity.stream(), Stream.of(baseRun(scene, part.getTask().getRange()))))
        .flatMap(object -> holders(scene, object).stream())
        .distinct()
        .toList()
        .forEach(Pc::crash);
    scene.office.pcs.forEach(pc -> pc.slowness = 1);

    scene.office.runFor(30_000);
    assertThat(scene.status(job).getFigures().getReusedInputBytes()).isZero();
    scene.awaitCommit(job);
  }

  @EverySeed
  void aJobThatAsksToWaitForSleepersWaitsForThoseOfItsBase(long seed) {
    var scene = new Scene(seed, 40);
    keepState(scene, 1);
    List<Runnable> wake =
        holders(scene, baseRun(scene, 0)).stream().map(pc -> pc.sleep(false)).toList();
    long job = scene.submit(night(scene, 1).setHolderWaitMillis(300_000));
    scene.office.runFor(100_000);
    assertThat(scene.status(job).getStall().getObstacle()).contains("PCs that are away");

    wake.forEach(Runnable::run);

    assertThat(scene.awaitCommit(job).getReusedInputBytes()).isPositive();
  }

  @EverySeed
  void aReduceThatGaveUpEverywhereElseDoesNotWaitForABusyPc(long seed) {
    var scene = new Scene(seed, 9);
    keepState(scene, 1);
    occupy(scene, List.of(scene.office.pcs.getLast()));
    List<Pc> idle = scene.office.pcs.subList(0, 8);
    long job = scene.submit(night(scene, 1));
    Set<Pc> tried = new HashSet<>();
    while (tried.size() < idle.size()) {
      ModelAttempt reduce = scene.awaitAttempt(attempt -> attempt.task.hasReduce());
      tried.add(reduce.pc);
      reduce.giveUp();
    }

    scene.office.await("it commits", 30_000, () -> scene.office.ledger.outcome(job) != null);
    assertThat(scene.awaitCommit(job).getFailedAttempts()).isZero();
  }

  @EverySeed
  void aRangeCrossesASlowTrunkWhileAnotherJobFillsItsFloor(long seed) {
    for (int floor = 0; floor < 2; floor++) {
      var scene = new Scene(seed, new Office.Plan(6, 2, 1, SLOW_TRUNK), 24);
      occupy(scene, scene.office.pcs.subList(3 * floor, 3 * floor + 3));

      scene.awaitCommit(
          scene.submit(scene.job(Code.Kind.STEADY, 50, (int) seed).setPureMap(seed % 2 == 0)));
    }
  }

  @EverySeed
  void soDoesInputThatOnlyThatFloorHas(long seed) {
    var scene = new Scene(seed, new Office.Plan(18, 2, 1, SLOW_TRUNK), 24);
    List<Pc> filled = scene.office.pcs.subList(0, 9);
    occupy(scene, filled);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 500, 6).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    scene.office.attempts.stream()
        .filter(map -> map.task.getJob() == job && map.name.getBands() != 0)
        .flatMap(map -> map.task.getMap().getSplitsList().stream())
        .map(split -> holders(scene, split.getChunks(0).getObject().getId()))
        .filter(all -> all.stream().anyMatch(filled::contains))
        .map(all -> all.stream().filter(pc -> !filled.contains(pc)).toList())
        .filter(others -> others.stream().noneMatch(pc -> isSeat(scene, pc)))
        .min(Comparator.comparingInt(List::size))
        .orElseThrow()
        .forEach(Pc::crash);

    scene.awaitCommit(job);
  }

  @EverySeed
  void damageToAnAttemptsOwnObjectsEndsTheJob(long seed) {
    var scene = new Scene(seed, 5);
    scene.office.pcs.forEach(pc -> pc.losesOwnObjects = true);
    long job = scene.submit(scene.generator(200, 1));
    scene.office.ledger.jobs.mayFail.add(job);

    assertThat(scene.awaitEnd(job).getFailure()).contains("its own run is damaged");
  }

  @EverySeed
  void aLastTryWaitsTwoMinutesForThePcThatHasYetToTry(long seed) {
    for (boolean freed : List.of(true, false)) {
      var scene = new Scene(seed, 3);
      Pc able = scene.office.pcs.getLast();
      long other = occupy(scene, List.of(able));
      spoilAllBut(scene, List.of(able), Pc.Defect.CRASHES_TASKS);
      long job = scene.submit(scene.generator(500, 1));
      scene.office.runFor(100_000);
      assertThat(scene.status(job).getStall().getObstacle())
          .contains("last try")
          .endsWith(able.name());

      scene.office.ledger.jobs.mayFail.add(job);
      if (freed) {
        scene.user.<Reply>await(
            "the other job is cancelled", done -> scene.user.cancel(other, done));
      }

      assertThat(scene.awaitEnd(job).getState())
          .isEqualTo(freed ? JobState.COMMITTED : JobState.FAILED);
    }
  }

  /** Here the task twice goes back to a PC whose failures no longer count. */
  @Test
  void thatWaitDoesNotBeginAgain() {
    aLastTryWaitsTwoMinutesForThePcThatHasYetToTry(19);
  }

  @EverySeed
  void aJobWaitsForTheOnlyPcThatHasRunItsTasksAndNamesIt(long seed) {
    for (Pc.Defect lack : List.of(Pc.Defect.LACKS_INTERPRETER, Pc.Defect.CRASHES_TASKS)) {
      var scene = new Scene(seed, 4);
      Pc able = scene.office.pcs.getLast();
      // Three PCs' failures of the code would end it before any task has shown the difference.
      scene.quarantine("pc1");
      spoilAllBut(scene, List.of(able), lack);
      long job = scene.submit(scene.generator(1_000, 20));
      scene.awaitWinners(job, false, 4);

      able.leave();
      scene.office.runFor(200_000);
      Pc leader = scene.office.leader();
      leader.crash();
      leader.start();
      scene.office.runFor(400_000);

      assertThat(scene.status(job).getStall().getObstacle())
          .contains("away or busy: " + able.name(), "this PC");
      able.start();
      scene.awaitCommit(job);
    }
  }

  @EverySeed
  void noRangeWaitsForAPcThatNeverListsItsDisk(long seed) {
    var scene = new Scene(seed, 9);
    UnmendedFaults.neverReconcile(scene.office.pcs.getLast());
    scene.office.runFor(5_000);

    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 300, 9)));
  }

  @EverySeed
  void norDoesAJobThatNoOtherPcCanHost(long seed) {
    var scene = new Scene(seed, 9);
    UnmendedFaults.neverReconcile(scene.office.pcs.getLast());
    spoilAllBut(scene, List.of(), Pc.Defect.LACKS_INTERPRETER);
    scene.office.runFor(5_000);
    long job = scene.submit(scene.generator(300, 1));
    scene.office.ledger.jobs.mayFail.add(job);

    assertThat(scene.awaitEnd(job).getFailure()).contains("no interpreter");
  }

  @ParameterizedTest
  @EnumSource(names = {"LACKS_INTERPRETER", "CRASHES_TASKS"})
  void theLeaderOfALargeOfficeRunsOnlyWhatNoOtherPcCan(Pc.Defect lack) {
    Scene scene = mostlyAway();
    Pc leader = scene.office.leader();
    spoilAllBut(scene, List.of(leader), lack);
    scene.awaitCommit(scene.submit(scene.generator(500, 2)));

    spoilAllBut(scene, List.of(), Pc.Defect.NONE);
    long next = scene.submit(scene.generator(500, 12));
    scene.awaitCommit(next);
    assertThat(scene.office.attempts)
        .noneMatch(each -> each.task.getJob() == next && each.pc.equals(leader));
  }

  /** Of 64 PCs, the leader and two other seats are on. */
  private static Scene mostlyAway() {
    var scene = new Scene(1, 64);
    // The first leader joined a small office.
    scene.office.leader().crash();
    scene.office.runFor(30_000);
    List<Pc> others = new ArrayList<>(scene.office.pcs);
    others.remove(scene.office.leader());
    others.sort(Comparator.comparing(pc -> !isSeat(scene, pc)));
    for (Pc pc : others.subList(2, others.size()).reversed()) {
      pc.leave();
      scene.office.runFor(isSeat(scene, pc) ? 0 : 100);
    }
    scene.office.runFor(15_000);
    scene.user.await("the code is put", scene.user::putCode);
    return scene;
  }

  /** Fills these PCs, and no others, with a higher priority's endless tasks. */
  private static long occupy(Scene scene, List<Pc> pcs) {
    scene.office.pcs.stream()
        .filter(pc -> !pcs.contains(pc))
        .forEach(pc -> pc.longestTaskMillis = 60_000);
    long job = scene.submit(scene.generator(100_000_000, pcs.size()).setPriority(1));
    // Its only hosts may be switched off for good.
    scene.office.ledger.jobs.mayFail.add(job);
    scene.office.await(
        "they are busy",
        120_000,
        () ->
            scene
                    .running()
                    .filter(each -> pcs.contains(each.pc) && each.stage == Stage.COMPUTING)
                    .count()
                == pcs.size());
    return job;
  }

  private static void spoilAllBut(Scene scene, List<Pc> sound, Pc.Defect defect) {
    scene.office.pcs.forEach(pc -> pc.defect = sound.contains(pc) ? Pc.Defect.NONE : defect);
  }

  private static boolean isSeat(Scene scene, Pc pc) {
    return scene.office.history.seating().getSeatsList().contains(pc.info.getContact());
  }

  private static void keepState(Scene scene, int reducers) {
    SubmitJob.Builder first = night(scene, reducers);
    scene.awaitCommit(scene.submit(first));
    var remove = Remove.newBuilder().setPath(first.getOutput()).setRecursive(true).setPurge(true);
    scene.user.<Reply>await(
        "only the state is left",
        done -> scene.user.change(StoreRequest.newBuilder().setRemove(remove), done));
    scene.office.runFor(20_000);
  }

  private static long baseRun(Scene scene, int range) {
    return requireNonNull(scene.office.history.books().states.get(STATE))
        .getBase()
        .getRanges(range)
        .getRuns(0)
        .getObject()
        .getId();
  }

  private static Set<Long> objects(Scene scene) {
    return scene.office.pcs.stream()
        .flatMap(pc -> pc.disk.objects().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static List<Pc> holders(Scene scene, long object) {
    return scene.office.contents.holders(object);
  }

  private static SubmitJob.Builder night(Scene scene, int reducers) {
    SubmitJob.Builder job = scene.job(Code.Kind.NAMED, 1_000, reducers).setPureMap(true);
    job.getIncrementalBuilder().setState(STATE).setKey(User.KEY).setFolds(true);
    return job;
  }
}
