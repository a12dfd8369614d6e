package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedManifestTest {
  @Test
  void anyFlippedBitIsFoundOnUseAndBeforeASnapshot() throws ReflectiveOperationException {
    var manifest =
        Manifest.newBuilder()
            .setKey(ByteString.copyFromUtf8("k".repeat(32)))
            .setSize(30)
            .setJoined(true);
    for (int i = 0; i < 3; i++) {
      manifest.addChunks(
          Chunk.newBuilder()
              .setObject(ObjectRef.newBuilder().setId(1L + i))
              .setOffset(10L * i)
              .setLength(10)
              .setChecksum(i));
    }
    var packed = new PackedManifest(manifest.build());
    var field = PackedManifest.class.getDeclaredField("bytes");
    field.setAccessible(true);
    byte[] memory = (byte[]) field.get(packed);

    for (int bit = 0; bit < memory.length * Byte.SIZE; bit++) {
      memory[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(packed::unpack).isInstanceOf(DamagedState.class);
      assertThatThrownBy(packed::serialised).isInstanceOf(DamagedState.class);
      memory[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
    assertThat(packed.unpack()).isEqualTo(manifest.build());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "size",
        "packedBytes",
        "start",
        "longestChunk",
        "indivisible",
        "hasTail",
        "lineInEveryChunk",
        "rowInEveryChunk",
        "selfContainedChunks"
      })
  void soIsOneInWhatIsKeptBesideTheBytes(String name) throws ReflectiveOperationException {
    PackedManifest packed = longFile();

    flip(packed, name);

    assertThatThrownBy(packed::size).isInstanceOf(DamagedState.class);
    assertThatThrownBy(packed::selfContainedChunks).isInstanceOf(DamagedState.class);
  }

  @Test
  void soIsOneInTheCountOfChunks() throws ReflectiveOperationException {
    PackedManifest packed = longFile();
    var table = PackedManifest.class.getDeclaredField("table");
    table.setAccessible(true);

    flip(table.get(packed), "count");

    assertThatThrownBy(packed::chunkCount).isInstanceOf(DamagedState.class);
    assertThatThrownBy(packed::spelledOut).isInstanceOf(DamagedState.class);
  }

  private static PackedManifest longFile() {
    var manifest = Manifest.newBuilder().setSize(210);
    for (int i = 0; i < 21; i++) {
      manifest.addChunksBuilder().setOffset(10L * i).setLength(10).getObjectBuilder().setId(1L + i);
    }
    return new PackedManifest(manifest.build());
  }

  private static void flip(Object holder, String name) throws ReflectiveOperationException {
    var field = holder.getClass().getDeclaredField(name);
    field.setAccessible(true);
    switch (field.get(holder)) {
      case Long value -> field.set(holder, value ^ 1);
      case Integer value -> field.set(holder, value ^ 1);
      case Object value -> field.set(holder, !(Boolean) value);
    }
  }
}
