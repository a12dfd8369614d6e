package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.ObjectBuffer;
import org.junit.jupiter.api.Test;

/** A bit that flips between the reading of a text and its sealing is never stored. */
class BitFlipTest {
  private static final byte[] KEY = new byte[32];
  private static final int CHUNK = 700_000;

  private final Random random = new Random(1);
  private final byte[] rows = rows();

  @Test
  void aFlipInACutIsFoundWhenItIsSealed() throws IOException {
    List<Cut> cuts = new ArrayList<>();
    try (var cutter = new ChunkCutter(CHUNK, cuts::add)) {
      cutter.write(rows);
    }
    for (Cut cut : cuts) {
      int length = cut.chunk().getLength();
      assertThat(cut.seal(1, KEY, new ObjectBuffer(0)).getChecksum())
          .isEqualTo(ReadBack.checksum(rows, (int) cut.chunk().getOffset(), length));
      for (int flip = 0; flip < 10; flip++) {
        int bit = random.nextInt(length * Byte.SIZE);
        long id = 2L + flip;
        flip(cut.bytes(), bit);
        assertThatThrownBy(() -> cut.seal(id, KEY, new ObjectBuffer(0)))
            .isInstanceOf(CorruptionException.class);
        flip(cut.bytes(), bit);
      }
    }
  }

  @Test
  void aFlipInTheCuttersBufferIsFoundBeforeItIsCut() throws IOException {
    for (int flip = 0; flip < 10; flip++) {
      // The cutter takes this buffer for its second chunk.
      byte[] buffer = new byte[CHUNK + 1];
      List<Cut> cuts = new ArrayList<>();
      var cutter = new ChunkCutter(CHUNK, new ConcurrentLinkedQueue<>(List.of(buffer)), cuts::add);
      cutter.write(rows, 0, CHUNK + 1_000);
      flip(buffer, random.nextInt(1_000 * Byte.SIZE));

      assertThatThrownBy(cutter::close).isInstanceOf(CorruptionException.class);
      assertThat(cuts).hasSize(1);
    }
  }

  private static void flip(byte[] bytes, int bit) {
    bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
  }

  private byte[] rows() {
    var text = new StringBuilder("id,day,region\n");
    while (text.length() < 2 * CHUNK + 5_000) {
      text.append(random.nextInt()).append(",2022-01-1").append(random.nextInt(10));
      text.append(random.nextBoolean() ? ",north\n" : ",south\n");
    }
    return text.toString().getBytes(UTF_8);
  }
}
