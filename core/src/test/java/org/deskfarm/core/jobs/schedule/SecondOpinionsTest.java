package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.junit.jupiter.api.Test;

class SecondOpinionsTest {
  private static final TaskName TASK = TaskName.newBuilder().addSplits(0).build();

  private final List<String> pcs = new ArrayList<>(List.of("a", "b", "c"));
  private final SecondOpinions opinions = new SecondOpinions(pcs::stream, pcs::stream);

  @Test
  void fewerDoubtsDoNotDecideBetweenAsManyLinesIfEachPcHasItsOwn() {
    first(output(1, 200, "logger: not found", "Bad address"));

    assertThat(opinions.objection(TASK, "b", output(1, 0, "zcat: not found"))).contains("zcat");
    assertThat(opinions.objection(TASK, "b", output(1, 200, "zcat: not found"))).isNull();
    assertThat(opinions.objection(TASK, "b", output(1, 0, "Bad address"))).isNull();
  }

  @Test
  void aRandomSampleMayCarryAWarningWithTheTime() {
    first(output(17, 1, "09:59:58 No such file or directory"));

    assertThat(opinions.objection(TASK, "b", output(19, 2, "10:00:01 No such file or directory")))
        .isNull();
  }

  @Test
  void aShorterOutputWithNoDoubtNeedsASecondPc() {
    first(output(200, 1, "Bad address"));
    TaskResult empty = output(0, 0);

    assertThat(opinions.accept(TASK, "b", output(200, 1))).isTrue();
    assertThat(opinions.objection(TASK, "b", empty)).isNull();
    assertThat(opinions.accept(TASK, "b", empty)).isFalse();
    assertThat(opinions.objection(TASK, "b", empty)).contains("different outputs");
    assertThat(opinions.objection(TASK, "c", empty)).isNull();
    assertThat(opinions.accept(TASK, "c", empty)).isTrue();
  }

  @Test
  void theJobStopsIfThePcThatDidBetterIsGoneForGood() {
    TaskResult empty = output(0, 0, "zcat: not found");
    first(empty);
    assertThat(opinions.accept(TASK, "b", output(200, 1))).isTrue();
    opinions.counted(TASK, "b", 0);
    first(empty);
    assertThat(opinions.objection(TASK, "c", empty)).isNull();

    pcs.remove("b");

    assertThat(opinions.objection(TASK, "c", empty)).contains("zcat");
  }

  @Test
  void itWaitsIfThatPcIsOnlyAwayThoughOthersDidEasyTasks() {
    var waiting = new SecondOpinions(pcs::stream, () -> Stream.of("a", "b", "c"));
    TaskResult empty = output(0, 0, "zcat: not found");
    waiting.confirm(TASK, "a", empty, List.of(), 0);
    assertThat(waiting.accept(TASK, "b", output(200, 1))).isTrue();
    pcs.forEach(pc -> waiting.counted(TASK, pc, 0));

    pcs.remove("b");

    for (String pc : List.of("a", "c", "a", "c")) {
      assertThat(waiting.confirm(TASK, pc, empty, List.of(), 0)).isFalse();
    }
    waiting.review(0);
    assertThat(waiting.awaited()).containsExactly("b");
  }

  @Test
  void neitherIfItsOutputWasTheSame() {
    opinions.counted(TaskName.newBuilder().addSplits(1).build(), "b", 0);
    first(output(200, 1, "logger: not found"));
    pcs.remove("a");
    TaskResult same = output(200, 1, "logger: not found", "mail: not found");

    assertThat(opinions.confirm(TASK, "b", same, List.of(), 0)).isFalse();
    assertThat(opinions.objection(TASK, "c", same)).isNull();
    assertThat(opinions.confirm(TASK, "c", same, List.of(), 0)).isTrue();
  }

  private void first(TaskResult result) {
    assertThat(opinions.confirm(TASK, "a", result, List.of(), 0)).isFalse();
  }

  private static TaskResult output(long records, long hash, String... doubts) {
    return TaskResult.newBuilder()
        .setOutput(TaskOutput.newBuilder().setOutputRecords(records).setLinesDigest(hash))
        .addAllDoubts(List.of(doubts))
        .build();
  }
}
