package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkCutterTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 4096, Head.MAX_BYTES - 1, Head.MAX_BYTES, 500_000, 5_000_000})
  void anyBytesAreTiledTheSameWayHoweverTheyArrive(int chunkSize) throws IOException {
    var random = new Random(chunkSize);
    byte[] content = new byte[1_000_003];
    random.nextBytes(content);
    var joined = new ByteArrayOutputStream();
    List<Chunk> chunks = new ArrayList<>();
    try (var cutter =
        new ChunkCutter(
            chunkSize,
            cut -> {
              assertThat(cut.chunk().getOffset()).isEqualTo(joined.size());
              assertThat(cut.chunk().getLength()).isBetween(1, chunkSize);
              joined.write(cut.bytes(), 0, cut.chunk().getLength());
              chunks.add(cut.chunk());
              cut.release();
            })) {
      for (int at = 0, count; at < content.length; at += count) {
        count = Math.min(content.length - at, random.nextInt(70_000));
        cutter.write(content, at, count);
      }
    }
    assertThat(joined.toByteArray()).isEqualTo(content);
    assertThat(chunks).isEqualTo(cut(content, chunkSize).getChunksList());
  }

  @Test
  void prefersARowEndThenALineEndThenTheSize() throws IOException {
    Manifest file = cut("a,b\n1,\"x\r\n0123456789\"\n2\n".getBytes(UTF_8), 10);

    assertThat(file.getChunksList())
        .extracting(Chunk::getLength, Chunk::getLine, Chunk::getLineStart, Chunk::getRowStart)
        .containsExactly(
            tuple(4, 1L, 0, 0), tuple(6, 2L, 0, 0), tuple(10, 3L, 0, -1), tuple(4, 3L, 2, 2));
    assertThat(Splits.chunksOf(file, 0, RecordKind.CSV_ROWS)).hasSize(1);
    assertThat(Splits.chunksOf(file, 1, RecordKind.CSV_ROWS)).hasSize(3);
    assertThat(Splits.chunksOf(file, 1, RecordKind.LINES)).hasSize(1);
    assertThat(Splits.chunksOf(file, 2, RecordKind.CSV_ROWS)).isEmpty();
  }

  @Test
  void anEmptyFileHasNoChunks() throws IOException {
    assertThat(cut(new byte[0], 10).getChunksList()).isEmpty();
  }

  @Test
  void aFileThatIsNotPlainTextIsOneSplit() throws IOException {
    Manifest file = cut("a\nb\nc\n".getBytes(UTF_16), 4);

    assertThat(Splits.chunksOf(file, 0, RecordKind.LINES)).isEqualTo(file.getChunksList());
    assertThat(Splits.chunksOf(file, 1, RecordKind.LINES)).isEmpty();
    assertThat(cut("PK,BZh\n1,2\n".getBytes(UTF_8), 4).getIndivisible()).isFalse();
  }

  @Test
  void theHeadIsWholeRowsWithinItsLimits() {
    byte[] many = "\"a\nb\"\n".repeat(100).getBytes(UTF_8);
    byte[] wide = ("a\n" + "b".repeat(Head.MAX_BYTES) + "\n").getBytes(UTF_8);

    assertThat(Head.of(many, many.length)).hasSize(6 * Head.MAX_ROWS);
    assertThat(Head.of(wide, wide.length)).hasSize(2);
  }

  private static Manifest cut(byte[] content, int chunkSize) throws IOException {
    var manifest = Manifest.newBuilder();
    var cutter = new ChunkCutter(chunkSize, cut -> manifest.addChunks(cut.chunk()));
    cutter.readFrom(new ByteArrayInputStream(content));
    cutter.close();
    assertThat(cutter.size()).isEqualTo(content.length);
    return manifest.setIndivisible(cutter.indivisible()).build();
  }
}
