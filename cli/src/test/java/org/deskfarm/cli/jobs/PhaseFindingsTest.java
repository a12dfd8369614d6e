package org.deskfarm.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.deskfarm.core.jobs.state.StageFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LatePc;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.SlotUse;
import org.junit.jupiter.api.Test;

final class PhaseFindingsTest {
  @Test
  void anEvenPhaseHasOnlyItsMainUse() {
    assertThat(Findings.of(job(phase(Phase.REDUCE_PHASE, 10))))
        .containsExactly("Time: its PCs' slots spent 100% computing.");
  }

  @Test
  void aFullReduceIsMeasuredAgainstTheOthersAndALoneOneIsNoSkew() {
    PhaseTime.Builder reduces = phase(Phase.REDUCE_PHASE, 2);
    reduces.getLargestBuilder().setNumber(1).setRecords(900_000).setMillis(9_000);

    assertThat(text(reduces)).contains("Skew: reduce 1 had 90% of the records");
    assertThat(text(reduces.setTasks(1))).doesNotContain("Skew");
  }

  @Test
  void aLongMapMakesATailOfMoreWork() {
    PhaseTime.Builder maps = phase(Phase.MAP_PHASE, 2).setHalfMillis(1_000);
    LatePc.Builder last = maps.addLastBuilder().setPeer("pc7").setReason(LatePc.Reason.MORE_WORK);
    last.getLongestBuilder().setNumber(4).setMillis(9_500);

    assertThat(text(maps)).contains("went on for 9.0 s", "PC pc7 was last", "map 4 took 9.5 s");
  }

  @Test
  void aTaskThatWasRedoneIsLaidToThePcThatLostIt() {
    PhaseTime.Builder maps = phase(Phase.MAP_PHASE, 2).setHalfMillis(1_000);
    LatePc.Builder last = maps.addLastBuilder().setPeer("pc7").setReason(LatePc.Reason.FAULT);
    last.getRedidBuilder().setPeer("pc2").setDeparted(true).setMillis(8_000);

    assertThat(new Explanation(job(maps)).toString())
        .contains("fault, on PC pc2", "that PC pc2 had begun 8.0 s before", "about 8.0 s lost");
  }

  @Test
  void aQueryThatStartedAgainSaysSo() {
    JobStatus.Builder query = JobStatus.newBuilder();
    query.getQueryBuilder().setStepwise(true);

    assertThat(List.of(Findings.of(query.build()).toString(), JobText.details(query.build())))
        .allSatisfy(text -> assertThat(text).contains("started again stepwise", "--memory"));
  }

  @Test
  void aSlowPcIsNamedOnlyIfItCostTime() {
    PhaseTime.Builder maps = phase(Phase.MAP_PHASE, 10).setSlowPcs(1);
    LatePc.Builder slow = maps.addSlowestBuilder().setPeer("pc7").setSlowness(1.6f);

    slow.setBusyMillis(9_000);
    assertThat(text(maps)).contains("PC pc7 took 1.6 times as long");
    slow.setBusyMillis(300);
    assertThat(text(maps)).doesNotContain("pc7");
  }

  @Test
  void aQuerysStagesCountFromItsSubmitAndOneThatFailedHasNoEnd() {
    JobStatus.Builder query = JobStatus.newBuilder().setState(JobState.FAILED);
    StageFigures.add(
        query,
        job(phase(Phase.MAP_PHASE, 1)).toBuilder().setJob(-2).setSubmittedMillis(500).build());
    StageFigures.add(
        query,
        job(phase(Phase.MAP_PHASE, 1).setFinished(false)).toBuilder()
            .setJob(-4)
            .setSubmittedMillis(11_000)
            .build());

    assertThat(new Explanation(query.build()).toString())
        .containsPattern("stage 1 map +4 +10.5 s")
        .containsPattern("stage 2 map +4 +- +- +-");
  }

  private static PhaseTime.Builder phase(Phase phase, int tasks) {
    return PhaseTime.newBuilder()
        .setPhase(phase)
        .setPcs(4)
        .setFinished(true)
        .setHalfMillis(10_000)
        .setNinetyMillis(10_000)
        .setLastMillis(10_000)
        .addSlotMillis(40_000)
        .addAllSlotMillis(Collections.nCopies(SlotUse.USE_ABSENT_VALUE, 0L))
        .setTasks(tasks)
        .setRecords(1_000_000)
        .setTaskMillis(10_000);
  }

  private static JobStatus job(PhaseTime.Builder phase) {
    JobStatus.Builder job = JobStatus.newBuilder().setState(JobState.COMMITTED);
    job.getFiguresBuilder().addPhases(phase.clone());
    return job.build();
  }

  private static String text(PhaseTime.Builder phase) {
    return String.join("\n", Findings.of(job(phase)));
  }
}
