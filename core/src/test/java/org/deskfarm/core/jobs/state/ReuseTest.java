package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.deskfarm.format.wire.KeptFile;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Submission;
import org.junit.jupiter.api.Test;

/** Rules of reuse that no seed of the simulator is likely to miss when they are gone. */
class ReuseTest extends OnAJobLog {
  @Test
  void aSecondJobMayNotNameAStateThatIsInUse() {
    put(ANN, "/in/a", 1);
    Submission.Builder decidedEarlier = decide();
    long first = submit(ANN, incremental().setOutput("/first"));

    assertThat(decide().getRefusal().getMessage()).contains("/state is in use by job " + first);
    assertThatThrownBy(() -> apply(ANN, decidedEarlier))
        .hasMessageContaining("/state is in use by job " + first);
  }

  @Test
  void aPlanIsDecidedAgainIfItsStateHasShrunk() {
    put(ANN, "/in/a", 1);
    runIncremental(incremental(), Map.of());
    Submission.Builder plan = decide();

    catalogue.states().dropWorkOf("1");

    assertThatThrownBy(() -> apply(ANN, plan)).hasMessageContaining("the kept state changed");
  }

  @Test
  void aFileThatWasMappedAmongTheOldOnesNeverBecomesRecent() {
    put(ANN, "/in/a", 1);
    runIncremental(incremental(), Map.of());
    assertThat(requireNonNull(catalogue.states().find("/state")).getFilesList())
        .extracting(KeptFile::getCohort)
        .containsExactly(0L);

    // Beside so large a history, the first put is small enough to count as recent.
    date++;
    put(ANN, "/in/history", 5);
    date++;
    put(ANN, "/in/today", 1);

    assertThat(decide().getAdmitted().getReuse().getCohortsList()).containsExactly(0L, 0L, date);
  }

  @Test
  void aKeptRunIsToldFromANewOneWithItsOldSplitNumberAndTheSameRecords() {
    put(ANN, "/in/b", 1);
    runIncremental(incremental(), Map.of());
    put(ANN, "/in/a", 1);
    long job = submit(ANN, incremental());

    win(job, map(job, 0));

    assertThat(requireNonNull(jobs.running(job)).winners.maps())
        .flatMap(map -> map.getOutput().getRunsList())
        .extracting(MapOutput::getDigest)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  private Submission.Builder decide() {
    return admission().decide(incremental().build(), ANN, 4);
  }
}
