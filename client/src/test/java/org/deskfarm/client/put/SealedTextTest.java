package org.deskfarm.client.put;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.deskfarm.engine.input.infer.ChunkIndexer;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SealedTextTest {
  private static final byte[] KEY = new byte[32];
  private static final int ROWS = 70_000;
  private static final TextOptions NONE = TextOptions.getDefaultInstance();

  private static final List<String> WORDS =
      List.of(
          "roof", "Glass", "caf\u00e9", "market", "Saturday", "legal", "x\" pipe", "a, b", "tow");

  /** Each is no text, or counts as none, though most open with a word. */
  private static final List<String> ODD =
      List.of(
          "",
          "unknown",
          "not available",
          "none \"\"\"\"\"\"\"\"\"\"",
          "March 5 2020",
          "EUR 900",
          "#1234",
          "#REF!",
          "false",
          "12.50",
          "2020-01-02");

  static LongStream seeds() {
    return LongStream.range(0, 8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFileIsJudgedFromItsSealedChunksAsFromItsText(long seed) throws IOException {
    byte[] file = file(new SplittableRandom(seed));
    var sealed = new SealedText(true);
    try (var cutter =
        new ChunkCutter(
            1_500_000,
            cut -> {
              int length = cut.chunk().getLength();
              var turn = sealed.expect(length, file.length - cut.chunk().getOffset() - length);
              var buffer = new ObjectBuffer(length);
              Chunk chunk = cut.seal(1 + cut.chunk().getOffset(), KEY, buffer, turn::sift);
              turn.offer(chunk, KEY, ByteSource.of(buffer.bytes()));
            })) {
      cutter.write(file);
    }
    sealed.endOfChunks(true);

    FileSchema found =
        FileSchema.judge(
            Source.ofStream("/a", sealed, sealed, Long.MAX_VALUE),
            NONE,
            new ChunkIndexer(),
            sealed::sifted);

    assertThat(found.problem()).isNull();
    assertThat(found).isEqualTo(FileSchema.judge(Source.ofBytes("/a", file), NONE));
  }

  /** One note has digits, and in some files a few are odd from some row on. */
  private static byte[] file(SplittableRandom random) {
    int firstOdd = random.nextInt(2 * ROWS);
    int withDigits = random.nextInt(ROWS);
    int oneIn = 2 + random.nextInt(30);
    var text = new StringBuilder("id,note,paid\n");
    for (int row = 0; row < ROWS; row++) {
      var note = new StringBuilder(random.nextBoolean() ? "Water" : "storm");
      for (int words = 1 + random.nextInt(6); words > 0; words--) {
        note.append(' ').append(WORDS.get(random.nextInt(WORDS.size())));
      }
      if (row == withDigits) {
        note.append(" no ").append(random.nextInt(1_000));
      }
      boolean odd = row > firstOdd && random.nextInt(oneIn) == 0;
      String value = odd ? ODD.get(random.nextInt(ODD.size())) : note.toString();
      boolean quoted = value.contains("\"") || value.contains(",") || random.nextInt(9) == 0;
      text.append(row).append(',');
      text.append(quoted ? '"' + value.replace("\"", "\"\"") + '"' : value);
      text.append(',').append(random.nextInt(100_000)).append('\n');
    }
    return text.toString().getBytes(UTF_8);
  }
}
