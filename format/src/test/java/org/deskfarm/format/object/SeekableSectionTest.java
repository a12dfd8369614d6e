package org.deskfarm.format.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeekableSectionTest {
  private static final byte[] KEY = new byte[32];

  /** In place of a number of rows. */
  private static final int PARQUET = -1;

  private final Random random = new Random(1);
  private long bytesRead;

  @ParameterizedTest
  @ValueSource(ints = {PARQUET, 0, 60_000, 200_000})
  void anyPartIsWhatWasWritten(int rowsAtStart) throws IOException {
    byte[] content = content(rowsAtStart);
    SeekableSection body = store(content);
    for (int each = 0; each < 200; each++) {
      int position = each == 100 ? content.length - 1 : random.nextInt(content.length);
      byte[] part = new byte[100];
      int count = body.read(position, part, 0, part.length);
      assertThat(Arrays.copyOf(part, count))
          .isNotEmpty()
          .isEqualTo(Arrays.copyOfRange(content, position, position + count));
    }
    assertThatThrownBy(() -> body.read(content.length, new byte[1], 0, 1))
        .isInstanceOf(DamagedObjectException.class);
  }

  @Test
  void mostFramesBeforeItAreLeftUnread() throws IOException {
    assertThat(store(content(0)).read(8_000_000, new byte[1], 0, 1)).isOne();
    assertThat(bytesRead).isLessThan(6L * ObjectWriter.FRAME_BYTES);
  }

  @Test
  void littleMoreThanAColumnOfParquetIsRead() throws IOException {
    assertThat(store(content(PARQUET)).read(8_000_000, new byte[1], 0, 1)).isOne();
    assertThat(bytesRead).isLessThan(ObjectWriter.FRAME_BYTES);
  }

  private byte[] content(int rows) {
    byte[] content = new byte[9_000_000];
    random.nextBytes(content);
    var text = ByteBuffer.wrap(content);
    if (rows == PARQUET) {
      text.put("PAR1\u0015".getBytes(UTF_8));
      Arrays.fill(content, 3_000_000, 4_000_000, (byte) 0);
    }
    for (int row = 0; row < rows; row++) {
      text.put((row + "," + random.nextInt(9_999) + "\n").getBytes(UTF_8));
    }
    return content;
  }

  private SeekableSection store(byte[] content) throws IOException {
    var sealed = new ObjectBuffer(content.length);
    try (var cutter = new ChunkCutter(content.length, cut -> cut.seal(1, KEY, sealed))) {
      cutter.write(content);
    }
    ByteSource counting =
        (position, into, offset, length) -> {
          bytesRead += length;
          return ByteSource.of(sealed.bytes()).read(position, into, offset, length);
        };
    return new SeekableSection(
        1, SectionReader.ofObject(1, KEY, Cut.BODY_SECTION, counting, sealed.bytes().limit()));
  }
}
