package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.StoredFile;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmptyAppendTest {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "empty_append_blocks_other_threads",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A job's thread that appends an empty text between lines keeps its other threads from"
              + " writing, and the job fails.",
      failsWith = "began a record or a line and did not end it")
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
