package org.deskfarm.peer.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.worker.Shipment;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Extent;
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

  @Test
  void aFoldsRunsOutlastTheEmptyingOfTheReducesFolder() throws Exception {
    Extent made =
        new Shipment(scratch, 100)
            .add("any", new byte[1])
            .with(Workload.getDefaultInstance())
            .getShipped(0);
    Path work = folders().prepare(AttemptFolders.WORK);
    Workload.Builder reduce = Workload.newBuilder().setScratch(work.toString());
    reduce.getTaskBuilder().getReduceBuilder().getFoldBuilder();
    var output = TaskOutput.newBuilder();
    output.addRunsBuilder().getObjectBuilder().setId(made.getObject());

    TaskResult result =
        KeptRuns.run(
            TaskName.getDefaultInstance(),
            reduce.build(),
            folders(),
            step -> {
              if (step.getTask().getReduce().getFolding()) {
                var run = new File(step.getScratch(), ObjectIds.name(made.getObject()));
                assertThat(new File(made.getFile()).renameTo(run)).isTrue();
              } else {
                Folders.delete(work);
                assertThat(new File(step.getExtents(0).getFile())).exists();
              }
              return TaskResult.newBuilder().setOutput(output).build();
            });

    assertThat(result.getOutput().getFold().getRunsCount()).isOne();
    assertThat(folders().takeOut(AttemptFolders.WORK, made.getObject())).exists();
  }

  private AttemptFolders folders() {
    return new AttemptFolders(scratch.resolve("own"), scratch.resolve("lent"));
  }

  private TaskResult check(TaskResult plain, TaskResult hermetic) throws Exception {
    return KeptRuns.run(
        TaskName.newBuilder().setCheck(true).build(),
        Workload.newBuilder().setScratch(scratch.toString()).build(),
        folders(),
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
