package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedOutputTest {
  @TempDir Path folder;

  @Test
  void eachLineIsASignOfLife() {
    var context = new TaskContext(1 << 20);
    var task = Task.newBuilder().setAttempt(ObjectIds.first(7)).setKey(StoredFile.KEY);
    Workload workload = Workload.newBuilder().setScratch(folder.toString()).setTask(task).build();
    for (PartOutput out :
        List.of(new PartOutput(workload, context), new SharedOutput(workload, context))) {
      out.append("a").endLine();
      assertThat(context.takeSignOfLife()).isTrue();
      out.append("b\n");
      assertThat(context.takeSignOfLife()).isTrue();
    }
  }

  @Test
  void anEmptyTextBetweenLinesLeavesTheOutputToOtherThreads() throws Exception {
    var task = Task.newBuilder().setAttempt(ObjectIds.first(7)).setKey(StoredFile.KEY);
    var out =
        new SharedOutput(
            Workload.newBuilder().setScratch(folder.toString()).setTask(task).build(),
            new TaskContext(1 << 20));
    Thread.ofPlatform().start(() -> out.append("")).join();

    out.append("a").endLine();

    assertThat(out.finish().getWholeLines()).isOne();
  }
}
