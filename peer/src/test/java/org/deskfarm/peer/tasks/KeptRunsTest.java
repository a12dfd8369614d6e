package org.deskfarm.peer.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptRunsTest {
  @TempDir Path scratch;
  private final List<Workload> steps = new ArrayList<>();

  @BeforeEach
  void needsLandlock() {
    assumeTrue(Platform.CURRENT.canBeHermetic());
  }

  @Test
  void aCheckIsRepeatedHermeticallyWithALimitAndIdsOfItsOwn() throws Exception {
    assertThat(check(emitted(7), emitted(7))).isEqualTo(emitted(7));

    assertThat(steps).extracting(Workload::getHermetic).containsExactly(false, true);
    assertThat(steps.getLast().getMostMillis()).isPositive();
    assertThat(steps).extracting(step -> step.getTask().getAttempt()).doesNotHaveDuplicates();
  }

  @Test
  void aMapThatThenFailsOrDiffersNeedsSomethingOutside() throws Exception {
    assertThat(check(emitted(7), failed(Blame.PROGRAM)).getHermeticFailure()).isEqualTo("no rates");
    assertThat(check(emitted(7), emitted(8)).getHermeticFailure()).contains("other records");
  }

  @Test
  void anAccidentOrAFailureOfThePlainRunIsReportedAsSuch() throws Exception {
    assertThat(check(emitted(7), failed(Blame.NOBODY))).isEqualTo(failed(Blame.NOBODY));
    assertThat(check(failed(Blame.HOST), emitted(7))).isEqualTo(failed(Blame.HOST));
  }

  private TaskResult check(TaskResult plain, TaskResult hermetic) throws Exception {
    return KeptRuns.run(
        TaskName.newBuilder().setCheck(true).build(),
        Workload.newBuilder().setScratch(scratch.toString()).build(),
        step -> {
          steps.add(step);
          return step.getHermetic() ? hermetic : plain;
        });
  }

  private static TaskResult emitted(long hash) {
    return TaskResult.newBuilder().setOutput(TaskOutput.newBuilder().addSplitHashes(hash)).build();
  }

  private static TaskResult failed(Blame blame) {
    var failure = TaskFailure.newBuilder().setBlame(blame).setMessage("no rates");
    return TaskResult.newBuilder().setFailure(failure).build();
  }
}
