package org.deskfarm.client.get;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.deskfarm.format.wire.NamedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RangeReaderTest {
  private static final int CHUNK_BYTES = 1 << 20;

  @Test
  void aReadAheadThatFailedFailsNoLaterRead() throws Exception {
    var built = NamedFile.newBuilder().setPath("/f");
    built.getManifestBuilder().setSize(2 * CHUNK_BYTES);
    built.getManifestBuilder().addChunksBuilder().setLength(CHUNK_BYTES);
    built.getManifestBuilder().addChunksBuilder().setLength(CHUNK_BYTES).setOffset(CHUNK_BYTES);
    NamedFile file = built.build();
    var failedOn = new CompletableFuture<Thread>();
    RangeReader.Decoder awayOnce =
        (_, chunk) -> {
          if (chunk.getOffset() > 0 && failedOn.complete(Thread.currentThread())) {
            throw new IOException("its holders are away");
          }
          return new byte[CHUNK_BYTES];
        };
    var out = new ByteArrayOutputStream();
    try (var reader = new RangeReader(awayOnce)) {
      reader.read(file, 0, CHUNK_BYTES, () -> out);
      while (failedOn.get().getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      reader.read(file, CHUNK_BYTES, 2 * CHUNK_BYTES, () -> out);
    }
    assertThat(out.size()).isEqualTo(2 * CHUNK_BYTES);
  }
}
