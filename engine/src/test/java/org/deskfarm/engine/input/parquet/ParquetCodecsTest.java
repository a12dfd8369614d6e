package org.deskfarm.engine.input.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.CompressionCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;

class ParquetCodecsTest {
  private final Random random = new Random(1);
  private final LZ4Compressor lz4 = LZ4Factory.safeInstance().fastCompressor();

  @Test
  void lz4IsReadBareOrInAnyBlocksAndPiecesAndRefusedIfCutShort() throws IOException {
    try (var context = HardwoodContext.create(1)) {
      var codec = ParquetCodecs.installIn(context).getDecompressor(CompressionCodec.LZ4);
      for (int round = 0; round < 2_000; round++) {
        byte[] plain = new byte[1 + random.nextInt(300)];
        for (int at = 0; at < plain.length; at++) {
          plain[at] = (byte) random.nextInt(1 + round % 8);
        }
        ByteBuffer page = round % 5 == 0 ? ByteBuffer.wrap(lz4.compress(plain)) : framed(plain);

        assertThat(codec.decompress(page, plain.length)).isEqualTo(plain);
        assertThatThrownBy(() -> codec.decompress(page.limit(page.limit() - 1), plain.length))
            .isInstanceOf(IOException.class);
      }
    }
  }

  private ByteBuffer framed(byte[] plain) {
    ByteBuffer page = ByteBuffer.allocate(12 * plain.length);
    for (int at = 0; at < plain.length; ) {
      int blockEnd = 1 + random.nextInt(at, plain.length);
      page.putInt(blockEnd - at);
      while (at < blockEnd) {
        int length = 1 + random.nextInt(blockEnd - at);
        byte[] piece = lz4.compress(plain, at, length);
        page.putInt(piece.length).put(piece);
        at += length;
      }
    }
    return page.flip();
  }
}
