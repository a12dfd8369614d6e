package org.deskfarm.core.quarantine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Random;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvidenceTest {
  private final Evidence evidence = new Evidence();
  private int tasks;

  @Test
  void oneStuckBitIsEnough() {
    assertThat(failed(1, "bad", blaming(Blame.CORRUPTION).setStuckBit(true))).isPresent();
  }

  @Test
  void whatAJobsCodeOrAnotherPcCanCauseIsNoEvidence() {
    succeedOn(1_000);
    for (int i = 0; i < 100; i++) {
      for (Blame blame : new Blame[] {Blame.PROGRAM, Blame.INPUT, Blame.HOST, Blame.NOBODY}) {
        assertThat(failed(1, "pc0", blaming(blame))).isEmpty();
      }
      assertThat(failed(1, "pc0", blaming(Blame.CORRUPTION).setDamagedObject(7))).isEmpty();
    }
  }

  @Test
  void failedChecksCountOnceTheySingleOutOnePc() {
    for (int round = 0; round < 10; round++) {
      succeedOn(1_000);
    }
    assertThat(failed(1, "pc0", blaming(Blame.CORRUPTION))).isEmpty();
    assertThat(failed(1, "pc0", blaming(Blame.CORRUPTION))).isEmpty();
    assertThat(failed(1, "pc0", blaming(Blame.CORRUPTION))).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "3, 0.3", "3, 0.02", "40, 0.3", "40, 0.01", "1000, 0.005"})
  void aJobThatCorruptsItsMemoryAtRandomBlamesNobody(int pcs, double rate) {
    var random = new Random(pcs);
    for (int job = 1; job <= 50; job++) {
      for (int attempt = 0; attempt < 2_000; attempt++) {
        String pc = "pc" + random.nextInt(pcs);
        assertThat(
                random.nextDouble() < rate
                    ? failed(job, pc, blaming(Blame.CORRUPTION))
                    : succeeded(job, pc))
            .isEmpty();
      }
    }
  }

  private void succeedOn(int pcs) {
    for (int pc = 0; pc < pcs; pc++) {
      assertThat(succeeded(1, "pc" + pc)).isEmpty();
    }
  }

  private Optional<String> succeeded(long job, String pc) {
    AttemptDone.Builder done = attempt(job);
    done.getResultBuilder().setOutput(TaskOutput.getDefaultInstance());
    return evidence.weigh(pc, done.build());
  }

  private Optional<String> failed(long job, String pc, TaskFailure.Builder failure) {
    AttemptDone.Builder done = attempt(job);
    done.getResultBuilder().setFailure(failure);
    return evidence.weigh(pc, done.build());
  }

  private AttemptDone.Builder attempt(long job) {
    return AttemptDone.newBuilder().setJob(job).setTask(TaskName.newBuilder().addSplits(tasks++));
  }

  private static TaskFailure.Builder blaming(Blame blame) {
    return TaskFailure.newBuilder().setBlame(blame);
  }
}
