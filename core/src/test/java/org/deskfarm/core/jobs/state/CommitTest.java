package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.StoreRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTest extends OnAJobLog {
  private static final Copy THIRD = Copy.newBuilder().setPeer("3").setDisk(3).build();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartThatIsDownToTwoCopiesHoldsTheCommitUntilItHasThree(boolean damaged) {
    put(ANN, "/in", 2);
    long job = submit(ANN, job("/in", "/out").setReducers(0));
    long part = writePart(job, 0);
    var loss = CopiesChanged.newBuilder().setHolder(THIRD);
    change(damaged ? loss.addDamaged(part) : loss.addMissing(part));
    writePart(job, 1);

    assertThat(jobs.history(job).state()).isEqualTo(JobState.RUNNING);
    assertThat(catalogue.exists("/out")).isFalse();

    change(CopiesChanged.newBuilder().setHolder(THIRD).addGained(part));
    orderCommit(job);

    assertThat(jobs.history(job).state()).isEqualTo(JobState.COMMITTED);
    assertThat(catalogue.exists("/out/part-00001")).isTrue();
  }

  private long writePart(long job, int split) {
    AttemptDone.Builder map = attempt(job, split);
    map.getTaskBuilder().addSplits(split);
    map.getResultBuilder()
        .getOutputBuilder()
        .addChunksBuilder()
        .setObject(stored(map))
        .setLength(1);
    win(job, map);
    return map.getAttempt();
  }

  private void change(CopiesChanged.Builder copies) {
    store(ADMIN, StoreRecord.newBuilder().setCopies(copies));
  }
}
