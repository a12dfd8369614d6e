package org.deskfarm.core.jobs.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.LatePc;
import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.SlotUse;
import org.junit.jupiter.api.Test;

class JobTimeTest {
  private final JobTime time = new JobTime();

  @Test
  void aPcSoSlowThatItsOnlyTaskOutlastsThePhaseIsNamedWithItsLoss() {
    hear("a", done(9_000), 9_000);
    hear("b", done(8_000), 8_000);
    hear("slow", account(SlotUse.USE_CORES, 8_500).setWorking(true).setStretch(20), 8_500);

    LatePc slow = maps().getSlowest(0);
    assertThat(slow.getPeer()).isEqualTo("slow");
    assertThat(slow.getReason()).isEqualTo(LatePc.Reason.SLOWER);
    assertThat(slow.getBusyMillis()).isEqualTo(8_500);
  }

  @Test
  void aFinishedPhaseTakesInAnAccountThatComesLate() {
    hear("a", done(5_000), 5_000);
    assertThat(maps().getLastMillis()).isEqualTo(5_000);

    hear("b", done(7_000), 7_000);

    assertThat(maps().getHalfMillis()).isEqualTo(5_000);
    assertThat(maps().getLastMillis()).isEqualTo(7_000);
  }

  @Test
  void butNotThatOfAPcWhichSleptThroughItsEnd() {
    hear("a", done(5_000), 5_000);
    assertThat(maps().getLastMillis()).isEqualTo(5_000);

    hear("b", done(9_000).setSlotMillis(SlotUse.USE_ABSENT_VALUE, 8_000), 9_000);

    assertThat(maps().getLastMillis()).isEqualTo(5_000);
  }

  @Test
  void aBeatenAttemptThatIsStoppedLateMakesNoTail() {
    hear("a", done(9_900), 9_900);
    assertThat(maps().getLastMillis()).isEqualTo(9_900);

    hear("starved", done(16_000).setTasks(0), 16_000);

    assertThat(time.phases(JobFigures.getDefaultInstance(), _ -> true, _ -> true, 17_000))
        .extracting(PhaseTime::getLastMillis)
        .containsExactly(10_000L);
  }

  private void hear(String peer, PcTime.Builder account, long now) {
    time.heard(peer, Report.getDefaultInstance(), account.build(), now);
  }

  private PhaseTime maps() {
    return time.phases(JobFigures.getDefaultInstance(), _ -> true, _ -> true, 10_000).getFirst();
  }

  private static PcTime.Builder done(long millis) {
    return account(SlotUse.USE_COMPUTING, millis)
        .setFinishedAgo(0)
        .setTasks(10)
        .setTaskMillis(millis)
        .setStretch(1);
  }

  private static PcTime.Builder account(SlotUse use, long millis) {
    return PcTime.newBuilder()
        .setPhase(Phase.MAP_PHASE)
        .setSlots(1)
        .setBeganAgo(millis)
        .addAllSlotMillis(Collections.nCopies(PcRow.USES, 0L))
        .setSlotMillis(use.getNumber(), millis);
  }
}
