package org.deskfarm.engine.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetPartTest {
  private static final int MOST_FILES = 16_383;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 9_000, 16_383})
  void howManyFilesATaskMayWriteDoesNotDependOnItsFirstId(int offset, @TempDir Path scratch)
      throws IOException {
    var workload = Workload.newBuilder().setScratch(scratch.toString());
    workload
        .getTaskBuilder()
        .setAttempt(ObjectIds.first(1) + offset)
        .setKey(ByteString.copyFrom(new byte[32]));
    var columns = List.of(TypedColumn.newBuilder().setName("n").setType(ColumnType.BIGINT).build());

    for (int written : new int[] {0, MOST_FILES - offset, MOST_FILES - 1}) {
      var output = having(Math.min(written, MOST_FILES - 1));
      new ParquetPart(
              workload.setScratch(Files.createTempDirectory(scratch, "").toString()).build(),
              columns,
              "",
              output)
          .finish();
      assertThat(output.getWrittenCount()).isEqualTo(1);
    }
    assertThatThrownBy(new ParquetPart(workload.build(), columns, "", having(MOST_FILES))::finish)
        .hasMessageContaining("over 16,383 files");
  }

  private static TaskOutput.Builder having(int chunks) {
    return TaskOutput.newBuilder()
        .addAllChunks(Collections.nCopies(chunks, Chunk.getDefaultInstance()));
  }
}
