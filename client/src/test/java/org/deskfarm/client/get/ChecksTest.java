package org.deskfarm.client.get;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
  void aChunkIsReadWithItsChecksumOrWithNone() throws Exception {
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

  @Test
  void aCopyThatFailsHalfWayIsFinishedFromAnother() throws Exception {
    byte[] noise = new byte[2_000_000];
    new Random(1).nextBytes(noise);
    String text = Base64.getEncoder().encodeToString(noise);
    var large = new ObjectBuffer(0);
    manifest.clearChunks().setSize(text.length());
    try (var cutter =
        new ChunkCutter(text.length(), cut -> manifest.addChunks(cut.seal(1, KEY, large)))) {
      cutter.write(text.getBytes(UTF_8));
    }
    ByteBuffer sound = body(large);
    ByteBuffer late = altered(sound, sound.limit() - 100);
    ByteBuffer early = altered(sound, 100);

    assertThat(get(List.of(late, early, sound)).equals(text)).isTrue();
    assertThatThrownBy(() -> get(List.of(late, early))).isInstanceOf(ChunkLost.class);
  }

  @Test
  void theFirstFileOfAnOldPackIsToldFromALoneOne() throws Exception {
    assertThat(opensOthers()).isFalse();
    manifest.setSize(2).getChunksBuilder(0).setLength(2).clearChecksum();
    assertThat(opensOthers()).isTrue();
  }

  private boolean opensOthers() throws IOException, InterruptedException {
    ChunkBatch.Part part = part();
    return new SealedChunks(Map.of(part.piece(), body(object)), (_, _) -> null).opensOthers(part);
  }

  private ChunkBatch.Part part() throws IOException {
    var file = NamedFile.newBuilder().setPath("/f").setManifest(manifest).build();
    return ChunkBatch.of(List.of(file)).getFirst().parts().getFirst();
  }

  private static ByteBuffer altered(ByteBuffer body, int at) {
    ByteBuffer copy = ByteBuffer.allocate(body.limit()).put(body.duplicate()).flip();
    return copy.put(at, (byte) ~copy.get(at));
  }

  private static ByteBuffer body(ObjectBuffer object) throws IOException {
    ByteBuffer whole = object.bytes();
    var index = ObjectIndex.read(1, ByteSource.of(whole), whole.remaining());
    return whole.slice(
        (int) index.position(Cut.BODY_SECTION), (int) index.length(Cut.BODY_SECTION, 1));
  }

  private String get() throws IOException, InterruptedException {
    return get(List.of(body(object)));
  }

  private String get(List<ByteBuffer> copies) throws IOException, InterruptedException {
    ChunkBatch.Part part = part();
    var out = new ByteArrayOutputStream();
    new SealedChunks(
            Map.of(part.piece(), copies.getFirst()),
            (_, rejected) ->
                copies.stream().filter(copy -> !rejected.contains(copy)).findFirst().orElse(null))
        .unseal(part, out);
    return out.toString(UTF_8);
  }
}
