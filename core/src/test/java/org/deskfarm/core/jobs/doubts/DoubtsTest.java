package org.deskfarm.core.jobs.doubts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.jobs.doubts.Doubts.Verdict.COUNTS;
import static org.deskfarm.core.jobs.doubts.Doubts.Verdict.NEEDS_SECOND_PC;
import static org.deskfarm.core.jobs.doubts.Doubts.Verdict.PC_LEAVES;

import java.util.List;
import org.deskfarm.core.jobs.doubts.Doubts.Verdict;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.junit.jupiter.api.Test;

class DoubtsTest {
  private static final TaskName TASK = TaskName.newBuilder().addSplits(0).build();

  private final Doubts doubts = new Doubts(Program.getDefaultInstance());

  @Test
  void neitherFewerDoubtsNorAgreementMakeADoubtedOutputCount() {
    TaskResult whole = output(1, "an error (1)", "an error (2)");

    assertThat(judge("a", whole)).isEqualTo(PC_LEAVES);
    assertThat(judge("b", whole)).isEqualTo(PC_LEAVES);
    assertThat(doubts.failure(12)).isNull();
    assertThat(judge("c", output(1, "zcat: not found"))).isEqualTo(PC_LEAVES);
    assertThat(doubts.failure(12)).contains("zcat: not found", "--allow errors");
  }

  @Test
  void aPcDoesNotSecondItsOwnShorterOutput() {
    judge("a", output(200, "logger: not found"));

    assertThat(judge("b", output(0))).isEqualTo(NEEDS_SECOND_PC);
    assertThat(doubts.ruledOut(TASK)).isEqualTo("b");
    assertThat(judge("b", output(0))).isEqualTo(NEEDS_SECOND_PC);
    assertThat(judge("c", output(0))).isEqualTo(COUNTS);
  }

  @Test
  void norDoesAShortOutputThatIsDoubtedSecondIt() {
    judge("a", output(200, "logger: not found"));
    judge("b", output(0));

    assertThat(judge("c", output(0, "zcat: not found"))).isEqualTo(PC_LEAVES);
    assertThat(judge("b", output(0))).isEqualTo(NEEDS_SECOND_PC);
  }

  @Test
  void aLongerOutputWithNoDoubtCountsAtOnce() {
    judge("a", output(0, "zcat: not found"));

    assertThat(judge("b", output(200))).isEqualTo(COUNTS);
  }

  @Test
  void anOutputThatCountsEndsNoDoubtUntilItHasWon() {
    judge("a", output(200, "logger: not found"));
    assertThat(judge("b", output(200))).isEqualTo(COUNTS);
    assertThat(judge("c", output(0))).isEqualTo(NEEDS_SECOND_PC);

    doubts.won(TASK);
    assertThat(doubts.ruledOut(TASK)).isNull();
    assertThat(doubts.obstacle()).isEmpty();
  }

  @Test
  void aMapOfAnotherBandNeitherMeetsTheLengthNorEndsTheDoubt() {
    TaskName doubted = TASK.toBuilder().setBands(1).build();
    TaskName twin = TASK.toBuilder().setBands(2).build();
    doubts.judge(doubted, "a", output(200, "logger: not found"));

    assertThat(doubts.judge(twin, "b", output(100))).isEqualTo(COUNTS);
    doubts.won(twin);
    assertThat(doubts.judge(doubted, "c", output(100))).isEqualTo(NEEDS_SECOND_PC);
  }

  @Test
  void aWinnerOfSomeOfItsSplitsEndsATasksDoubt() {
    doubts.judge(TASK.toBuilder().addSplits(1).build(), "a", output(200, "logger: not found"));

    doubts.won(TaskName.newBuilder().addSplits(1).build());

    assertThat(doubts.obstacle()).isEmpty();
  }

  private Verdict judge(String pc, TaskResult result) {
    doubts.given(TASK, pc);
    return doubts.judge(TASK, pc, result);
  }

  private static TaskResult output(long records, String... doubts) {
    return TaskResult.newBuilder()
        .setOutput(TaskOutput.newBuilder().setOutputRecords(records))
        .addAllDoubts(List.of(doubts))
        .build();
  }
}
