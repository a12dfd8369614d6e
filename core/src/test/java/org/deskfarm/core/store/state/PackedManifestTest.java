package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.junit.jupiter.api.Test;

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
}
