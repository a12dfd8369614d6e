package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.StorePart;
import org.junit.jupiter.api.Test;

class ChunkTableTest {
  /** The fields come from the descriptor, so that a new one can't be forgotten. */
  @Test
  void everyFieldOfAChunkComesBackWhateverItsValues() {
    var random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      int spread = trial % 65;
      long slope = random.nextLong() >> random.nextInt(64);
      boolean gaps = random.nextBoolean();
      List<Chunk> chunks = new ArrayList<>();
      for (int row = 0; row <= trial % 40; row++) {
        long onLine = slope * row;
        var chunk = Chunk.newBuilder();
        LongSupplier values =
            () ->
                gaps && random.nextBoolean()
                    ? 0
                    : onLine + (spread == 0 ? 1 : random.nextLong() >> -spread);
        fill(chunk, values);
        fill(chunk.getObjectBuilder(), values);
        chunks.add(chunk.build());
      }
      var table = new ChunkTable(new ChunkTable(chunks).serialised());
      assertThat(IntStream.range(0, table.count()).mapToObj(table::chunk)).isEqualTo(chunks);
      for (ChunkTable.Field field : ChunkTable.Field.values()) {
        assertThat(table.unchecked(chunks.size() - 1, field)).isEqualTo(field.of(chunks.getLast()));
      }
    }
  }

  @Test
  void soDoesThatOfAnEnclosedChunk() {
    var file = Manifest.newBuilder();
    for (int chunk = 0; chunk < 100; chunk++) {
      file.addChunksBuilder().setEnclosed(chunk == 7).getObjectBuilder().setId(chunk + 1);
    }
    assertThat(new PackedManifest(file.build()).unpack()).isEqualTo(file.build());
  }

  @Test
  void aFlippedBitIsNeverReadAndNeverSaved() throws ReflectiveOperationException {
    List<Chunk> chunks = longFile(20).getChunksList();
    var table = new ChunkTable(chunks);
    var field = ChunkTable.class.getDeclaredField("words");
    field.setAccessible(true);
    long[] memory = (long[]) field.get(table);
    for (int bit = 0; bit < memory.length * Long.SIZE; bit++) {
      memory[bit / Long.SIZE] ^= 1L << bit;
      assertThatThrownBy(table::serialised).isInstanceOf(DamagedState.class);
      for (Chunk chunk : chunks) {
        Throwable stop =
            catchThrowable(() -> assertThat(table.chunk(chunks.indexOf(chunk))).isEqualTo(chunk));
        assertThat(stop == null || stop instanceof DamagedState)
            .as("bit %d: %s", bit, stop)
            .isTrue();
      }
      memory[bit / Long.SIZE] ^= 1L << bit;
    }
  }

  @Test
  void aLongFileAndItsTextSurviveASnapshotAndABackupInUnderHalfTheRoom() {
    Manifest manifest = longFile(500).setUnpacked(longFile(2_000)).build();
    var packed = new PackedManifest(manifest);
    assertThat(packed.weight()).isLessThan(manifest.getSerializedSize() / 2);
    assertThat(packed.spelledOut()).isEqualTo(manifest.toByteString());
    PackedManifest loaded = PackedManifest.parse(packed.serialised(), ByteString.EMPTY);
    assertThat(loaded.unpack()).isEqualTo(manifest);
    assertThat(loaded.start()).isEqualTo(PackedManifest.startOf(manifest));
    assertThat(loaded.longestChunk()).isEqualTo(1_006);
    assertThat(loaded.recordStartsInEveryChunk(RecordKind.LINES)).isTrue();
    assertThat(loaded.recordStartsInEveryChunk(RecordKind.CSV_ROWS)).isFalse();
  }

  @Test
  void aBackupSpellsEveryChunkOutForItsClient() throws IOException {
    Manifest manifest = longFile(100).build();
    var out = new Snapshot.Writer();
    out.isOutput = _ -> false;
    Inode.file("ann", 0, manifest).save("long", out);
    assertThat(StorePart.parseFrom(out.finish().getFirst()).getFacts(0).getNode().getManifest())
        .isEqualTo(manifest.toByteString());
  }

  private static Manifest.Builder longFile(int chunks) {
    var manifest = Manifest.newBuilder().setSize(1_000L * chunks);
    for (int i = 0; i < chunks; i++) {
      manifest
          .addChunksBuilder()
          .setOffset(1_000L * i)
          .setLength(1_000 + i % 7)
          .setRowStart(i == 9 ? -1 : 0)
          .setChecksum((int) ObjectIds.hash(i))
          .getObjectBuilder()
          .setId(ObjectIds.first(chunks) + i)
          .setSize(300 + i % 11);
    }
    return manifest;
  }

  private static void fill(Message.Builder message, LongSupplier values) {
    for (var field : message.getDescriptorForType().getFields()) {
      long value = values.getAsLong();
      switch (field.getJavaType()) {
        case LONG -> message.setField(field, value);
        case INT -> message.setField(field, (int) value);
        // Keys and single sections are never stored, and enclosed chunks are in no table.
        default -> assertThat(field.getName()).isIn("object", "key", "enclosed", "enclosure_key");
      }
      if (value == 0 || field.getName().equals("only_section")) {
        message.clearField(field);
      }
    }
  }
}
