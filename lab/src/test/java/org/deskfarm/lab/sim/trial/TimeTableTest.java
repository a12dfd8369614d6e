package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LatePc;
import org.deskfarm.format.wire.LatePc.Reason;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.SlotUse;

/** The table of {@code job explain}, against what the simulator knows to have happened. */
class TimeTableTest {
  @EverySeed
  void everyMomentOfEverySlotIsCountedOnceThroughChurn(long seed) {
    var scene = new Scene(seed, new Office.Plan(9, 1, 1, 0), 36);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_500, 9).setMaps(36));
    var random = new Random(seed);
    for (int fault = 0; fault < 3; fault++) {
      scene.office.runFor(random.nextInt(2_500));
      Pc pc = fault == 1 ? scene.office.leader() : scene.office.pcs.get(random.nextInt(9));
      Runnable back = pc::start;
      if (random.nextBoolean()) {
        pc.crash();
      } else {
        back = pc.sleep(random.nextBoolean());
      }
      scene.office.runFor(random.nextInt(5_000));
      back.run();
    }

    scene.awaitCommit(job);
    JobStatus status = scene.status(job);
    List<PhaseTime> phases = status.getFigures().getPhasesList();
    assertThat(phases)
        .extracting(PhaseTime::getPhase)
        .contains(Phase.MAP_PHASE, Phase.REDUCE_PHASE);
    for (PhaseTime phase : phases) {
      assertThat(phase.getFinished()).isTrue();
      assertThat(
              List.of(
                  phase.getStartMillis(),
                  phase.getHalfMillis(),
                  phase.getNinetyMillis(),
                  phase.getLastMillis()))
          .isSorted();
      assertThat(phase.getSlotMillisList()).allMatch(millis -> millis >= 0);
      assertThat(phase.getSlotMillisList().stream().mapToLong(Long::longValue).sum())
          .isCloseTo(
              phase.getPcs() * (phase.getNinetyMillis() - phase.getStartMillis()), within(10L));
      assertThat(phase.getLastList()).isNotEmpty();
    }
  }

  @EverySeed
  void aCalmJobsComputingIsWhatItsTasksTook(long seed) {
    var scene = new Scene(seed, 4);

    JobFigures figures = scene.awaitCommit(scene.submit(scene.generator(2_000, 40)));

    long won = figures.getMapTimes().getRunMillis();
    assertThat(maps(figures).getSlotMillis(SlotUse.USE_COMPUTING_VALUE))
        .isBetween(won - 100, won + figures.getWastedTaskMillis() + 100);
    assertThat(maps(figures).getSlotMillis(SlotUse.USE_OTHER_JOBS_VALUE)).isZero();
    assertThat(maps(figures).getSlotMillis(SlotUse.USE_ABSENT_VALUE)).isZero();
  }

  @EverySeed
  void aSomewhatSlowerPcIsNamed(long seed) {
    var scene = new Scene(seed, 5);
    Pc slow = scene.office.pcs.get(3);
    slow.slowness = 2;

    PhaseTime maps = maps(scene.awaitCommit(scene.submit(scene.generator(1_000, 200))));

    assertThat(maps.getSlowestList()).extracting(LatePc::getPeer).containsExactly(slow.name());
    assertThat(maps.getSlowest(0).getSlowness()).isCloseTo(2, within(0.5f));
  }

  @EverySeed
  void thePcThatRedoesALostTaskIsLastByAFault(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.generator(20_000, 6));
    scene.office.runFor(9_000);
    scene.awaitAttempt(attempt -> !attempt.pc.equals(scene.office.leader())).pc.crash();

    assertThat(maps(scene.awaitCommit(job)).getLastList())
        .extracting(LatePc::getReason)
        .containsOnlyOnce(Reason.FAULT);
  }

  @EverySeed
  void thePcThatLostTheTaskIsNamedWithTheTimeThatItCost(long seed) {
    var scene = new Scene(seed, 6);
    long job = scene.submit(scene.generator(20_000, 6));
    scene.office.runFor(9_000);
    Pc gone = scene.awaitAttempt(attempt -> !attempt.pc.equals(scene.office.leader())).pc;
    gone.crash();

    LatePc last =
        maps(scene.awaitCommit(job)).getLastList().stream()
            .filter(pc -> pc.getReason() == Reason.FAULT)
            .findAny()
            .orElseThrow();

    assertThat(last.getRedid().getPeer()).isEqualTo(gone.name());
    assertThat(last.getRedid().getDeparted()).isTrue();
    assertThat(last.getRedid().getMillis()).isBetween(8_000L, last.getFinishedMillis());
  }

  @EverySeed
  void aJobBehindAnotherWaitsForOtherJobsAndNotForTheLeader(long seed) {
    var scene = new Scene(seed, 3);
    scene.submit(scene.generator(10_000, 3).setPriority(1));
    scene.office.runFor(1_000);

    PhaseTime maps = maps(scene.awaitCommit(scene.submit(scene.generator(3_000, 6))));

    assertThat(maps.getSlotMillis(SlotUse.USE_OTHER_JOBS_VALUE))
        .isGreaterThan(5 * maps.getSlotMillis(SlotUse.USE_LEADER_VALUE));
  }

  private static PhaseTime maps(JobFigures figures) {
    return figures.getPhasesList().stream()
        .filter(phase -> phase.getPhase() == Phase.MAP_PHASE)
        .findFirst()
        .orElseThrow();
  }
}
