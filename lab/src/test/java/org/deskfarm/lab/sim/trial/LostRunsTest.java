package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Winner;

/** How long a job waits, by default, for a run that a reduce needs and no holder gives. */
class LostRunsTest {
  /**
   * To find that holders are silent, that the reduce needs a new home, and that it lacks the run.
   */
  private static final long NOTICE_MILLIS = 8_000;

  private long holderWaitMillis;
  private int pcs = 20;
  private Scene scene;
  private long job;
  private Winner map;
  private List<Pc> holders;

  @EverySeed
  void nothingRunsAgainWhileOneHolderAnswers(long seed) {
    reachTheReduce(seed, Code.Kind.STEADY, 1_000);
    // So that repair can't help.
    scene.office.pcs.forEach(pc -> pc.disk.full = true);
    holders.subList(1, holders.size()).forEach(pc -> pc.sleep(false));
    loseWhatWasGathered();
    scene.office.runFor(90_000);
    assertThat(scene.office.contents.holders(Books.objects(map).getFirst())).isEqualTo(holders);
    scene.office.pcs.forEach(pc -> pc.disk.full = false);

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void withAllAsleepTheMapRunsAgainOnceItsOwnTimeHasPassed(long seed) {
    for (long taskMillis : List.of(1_000, 20_000)) {
      reachTheReduce(seed, Code.Kind.STEADY, taskMillis);
      holders.forEach(pc -> pc.sleep(false));
      loseWhatWasGathered();

      assertThat(awaitRerun()).isBetween(map.getMillis(), map.getMillis() + NOTICE_MILLIS);
      assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isPositive();
    }
  }

  @EverySeed
  void aHolderThatWakesBeforeTheRerunEndsIsUsedInstead(long seed) {
    reachTheReduce(seed, Code.Kind.RANDOM, 20_000);
    List<Runnable> alarms = holders.stream().map(pc -> pc.sleep(false)).toList();
    loseWhatWasGathered();
    awaitRerun();
    alarms.forEach(Runnable::run);
    scene.office.await("the rerun ends", 120_000, () -> scene.running().noneMatch(this::reruns));
    scene.office.runFor(1_000);

    assertThat(scene.winners(job, false)).contains(map);
    assertThat(scene.awaitCommit(job).getFinishedReducesRerun()).isZero();
  }

  @EverySeed
  void aRerunWhoseHostsFallAsleepIsNotOrderedAgainOnceAHolderIsBack(long seed) {
    reachTheReduce(seed, Code.Kind.STEADY, 20_000);
    List<Runnable> alarms = holders.stream().map(pc -> pc.sleep(false)).toList();
    loseWhatWasGathered();
    awaitRerun();
    scene.office.runFor(2_000);
    int attempts = scene.office.attempts.size();
    alarms.forEach(Runnable::run);
    scene.office.runFor(1_000);
    scene
        .running()
        .filter(this::reruns)
        .map(attempt -> attempt.pc)
        .filter(pc -> !pc.equals(scene.office.leader()))
        .toList()
        .forEach(pc -> pc.sleep(false));
    scene.office.runFor(10_000);

    assertThat(scene.office.attempts.stream().skip(attempts)).noneMatch(this::reruns);
  }

  @EverySeed
  void holdersThatGoInTwosAreReplacedInBetween(long seed) {
    reachTheReduce(seed, Code.Kind.STEADY, 20_000);
    holders.getFirst().crash();
    scene.office.runFor(3_000);
    holders.forEach(Pc::crash);
    loseWhatWasGathered();

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void runsGetAFourthCopyInAStormButNotForAFewDepartures(long seed) {
    pcs = 32;
    reachTheReduce(seed, Code.Kind.STEADY, 20_000);
    long run = Books.objects(map).getFirst();
    List<Pc> others = new ArrayList<>(scene.office.pcs);
    others.removeAll(holders);
    scene.running().forEach(attempt -> others.remove(attempt.pc));
    scene.office.history.seating().getSeatsList().stream()
        .map(seat -> scene.office.named(seat.getName()))
        .forEach(others::remove);

    others.subList(0, 3).forEach(Pc::crash);
    scene.office.runFor(3_000);
    assertThat(scene.office.contents.holders(run)).hasSize(3);

    others.subList(3, 11).forEach(Pc::crash);
    scene.office.runFor(5_000);
    assertThat(scene.office.contents.holders(run)).filteredOn(Pc::awake).hasSize(4);
  }

  @EverySeed
  void aJobThatWaitsForSleepersDoesNotWaitForPcsThatCrashedWhileSuspected(long seed) {
    holderWaitMillis = 120_000;
    reachTheReduce(seed, Code.Kind.STEADY, 20_000);
    holders.forEach(pc -> pc.sleep(false));
    // They are suspected by now, and would be given up as silent from 1.5 s on.
    scene.office.runFor(1_300);
    holders.forEach(Pc::crash);
    // The reducer may be the leader, which must have logged how they left.
    scene.office.runFor(1_000);
    loseWhatWasGathered();

    assertThat(awaitRerun()).isLessThan(map.getMillis() + NOTICE_MILLIS);
  }

  private void reachTheReduce(long seed, Code.Kind kind, long taskMillis) {
    scene = new Scene(seed, pcs);
    scene.office.runFor(60_000);
    job = scene.submit(scene.job(kind, taskMillis, 1).setHolderWaitMillis(holderWaitMillis));
    Pc home = awaitReducer();
    for (Winner winner : scene.winners(job, false)) {
      map = winner;
      holders = scene.office.contents.holders(Books.objects(map).getFirst());
      if (!holders.contains(scene.office.leader()) && !holders.contains(home)) {
        return;
      }
    }
    throw new AssertionError("every run is on the leader or the reducer");
  }

  private Pc awaitReducer() {
    return scene.awaitAttempt(attempt -> attempt.task.hasReduce()).pc;
  }

  private void loseWhatWasGathered() {
    Pc home = awaitReducer();
    home.crash();
    home.start();
  }

  private long awaitRerun() {
    long from = scene.office.now();
    scene.awaitAttempt(this::reruns);
    return scene.office.now() - from;
  }

  private boolean reruns(ModelAttempt attempt) {
    return attempt.name.equals(map.getTask());
  }
}
