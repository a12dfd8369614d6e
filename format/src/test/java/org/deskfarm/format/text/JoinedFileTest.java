package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskOutput;
import org.junit.jupiter.api.Test;

class JoinedFileTest {
  @Test
  void chunksKnowTheirPlaceInTheWholeFile() throws IOException {
    Manifest file = join("", "a,b\n1,2\n", "", "3,4\r\n", "5,6");

    assertThat(file.getChunksList())
        .extracting(Chunk::getOffset, Chunk::getLine)
        .containsExactly(tuple(0L, 1L), tuple(4L, 2L), tuple(8L, 3L), tuple(13L, 4L));
    assertThat(file.getSize()).isEqualTo(16);
    assertThat(file.getIndivisible()).isFalse();
    assertThat(Splits.headOf(file, 2, RecordKind.CSV_ROWS)).isEqualTo(file.getChunks(0));
    assertThat(Splits.headOf(file, 2, RecordKind.LINES)).isNull();
  }

  @Test
  void aFileWithALineAcrossASeamIsReadFromItsStart() throws IOException {
    assertThat(join("a\nb", "c\n").getIndivisible()).isTrue();
    assertThat(join("a\r", "\nb\n").getIndivisible()).isTrue();
  }

  @Test
  void oneWriterGivesAnOrdinaryFile() throws IOException {
    assertThat(Splits.headOf(join("", "a,b\n1,2\n"), 1, RecordKind.CSV_ROWS)).isNull();
  }

  private static Manifest join(String... texts) throws IOException {
    List<TaskOutput> outputs = new ArrayList<>();
    for (String text : texts) {
      var output = TaskOutput.newBuilder();
      var cutter = new ChunkCutter(5, cut -> output.addChunks(cut.chunk()));
      cutter.write(text.getBytes(UTF_8));
      cutter.close();
      outputs.add(output.setWholeLines(cutter.wholeLines()).build());
    }
    return JoinedFile.of(outputs).build();
  }
}
