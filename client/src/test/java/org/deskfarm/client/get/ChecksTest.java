package org.deskfarm.client.get;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a get checks on the way out. */
class ChecksTest {
  private static final byte[] KEY = new byte[32];

  private final ObjectBuffer object = new ObjectBuffer(0);
  private final Manifest.Builder manifest =
      Manifest.newBuilder().setKey(ByteString.copyFrom(KEY)).setSize(4);

  @BeforeEach
  void put() throws IOException {
    try (var cutter = new ChunkCutter(9, cut -> manifest.addChunks(cut.seal(1, KEY, object)))) {
      cutter.write("a,b\n".getBytes(UTF_8));
    }
  }

  @Test
  void aChunkIsReadWithItsChecksumOrWithNone() throws IOException {
    assertThat(get()).isEqualTo("a,b\n");
    manifest.getChunksBuilder(0).clearChecksum();
    assertThat(get()).isEqualTo("a,b\n");
  }

  @Test
  void bytesThatDifferFromThePutsFail() {
    manifest.getChunksBuilder(0).setChecksum(manifest.getChunks(0).getChecksum() ^ 1);
    assertThatThrownBy(this::get)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("/f");
  }

  @Test
  void aWrongOffsetFails() {
    manifest.getChunksBuilder(0).setOffset(1);
    assertThatThrownBy(this::get).hasMessageContaining("the manifest of /f is damaged");
  }

  private String get() throws IOException {
    var file = NamedFile.newBuilder().setPath("/f").setManifest(manifest).build();
    Batch.Part part = Batch.of(List.of(file)).getFirst().parts().getFirst();
    ByteBuffer whole = object.bytes();
    var index = ObjectIndex.read(1, ByteSource.of(whole), whole.remaining());
    ByteBuffer body =
        whole.slice(
            (int) index.position(Cut.BODY_SECTION), (int) index.length(Cut.BODY_SECTION, 1));
    var out = new ByteArrayOutputStream();
    new SealedChunks(Map.of(part.piece(), body)).unseal(part, out);
    return out.toString(UTF_8);
  }
}
