package org.deskfarm.engine.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartWriterTest {
  private static final long ATTEMPT = ObjectIds.first(7);

  @TempDir Path scratch;

  @Test
  void outputCanBeTheNextJobsInput() throws IOException {
    var writer = new PartWriter(workload(scratch), 8);
    writer.write("a,b\n1,\"x\ny and more\"\n2,z\n".getBytes(UTF_8));
    List<Chunk> chunks = writer.finish();

    List<Extent> extents = new ArrayList<>();
    for (Chunk chunk : chunks) {
      long id = chunk.getObject().getId();
      assertThat(id).isEqualTo(ATTEMPT + extents.size());
      extents.add(ObjectIndex.extent(id, scratch.resolve(ObjectIds.name(id)), 0, 2));
    }
    var file =
        new StoredFile(
            Manifest.newBuilder().setKey(StoredFile.KEY).addAllChunks(chunks).build(), extents);
    assertThat(Records.rows(file.sources(RecordKind.CSV_ROWS, 1), Records.DEFAULTS))
        .containsExactly("2:[a=1, b=x\ny and more]", "4:[a=2, b=z]");
  }

  @Test
  void noOutputIsNoChunks() throws IOException {
    assertThat(new PartWriter(workload(scratch)).finish()).isEmpty();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void aDiskThatFailsIsTheHostsFaultAndCannotBeIgnored() throws IOException {
    var writer = new PartWriter(workload(scratch.resolve("gone")));
    writer.write('x');

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(writer::finish)
          .isInstanceOfSatisfying(
              TaskException.class, e -> assertThat(e.failure().getBlame()).isEqualTo(Blame.HOST));
    }
  }

  private static Workload workload(Path scratch) {
    return Workload.newBuilder()
        .setScratch(scratch.toString())
        .setTask(Task.newBuilder().setAttempt(ATTEMPT).setKey(StoredFile.KEY))
        .build();
  }
}
