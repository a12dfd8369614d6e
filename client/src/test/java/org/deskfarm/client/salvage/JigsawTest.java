package org.deskfarm.client.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

class JigsawTest {
  private static final int CHUNK_BYTES = 10;

  private final Jigsaw jigsaw = new Jigsaw();

  @Test
  void aFileComesOutOnlyWithEveryChunk() {
    add(1, file("/file", 100, 4));

    for (int missing = 1; missing < 16; missing++) {
      int bits = missing;
      Jigsaw.Solution solution = jigsaw.solve(id -> (bits >> (id - 100) & 1) == 0);

      assertThat(solution.whole()).isEmpty();
      assertThat(solution.incomplete().size() + solution.nameless()).isEqualTo(bits == 15 ? 0 : 1);
    }
    assertThat(files(jigsaw.solve(_ -> true))).containsExactly(file("/file", 100, 4).build());
  }

  @Test
  void anOutputComesOutOnlyWithEveryPart() {
    add(1, file("/out/part-0", 100, 2).setOutputBytes(30));
    add(1, file("/out/part-1", 200, 1).setOutputBytes(30));

    for (long missing : List.of(100L, 101L, 200L)) {
      Jigsaw.Solution solution = jigsaw.solve(id -> id != missing);

      assertThat(solution.whole()).isEmpty();
      assertThat(solution.incomplete()).containsExactly("/out");
    }
    assertThat(jigsaw.solve(_ -> true).whole().getFirst().getFirst().getFilesCount()).isEqualTo(2);
  }

  @Test
  void theRestOfAnOutputThatItsOwnerCutDownComesOutAsFiles() {
    add(1, file("/out/part-0", 100, 1).setOutputBytes(30));
    add(2, file("/out/part-1", 200, 1));

    assertThat(files(jigsaw.solve(_ -> true)))
        .extracting(TaggedFile::getOutputBytes)
        .containsExactly(0L, 0L);
  }

  @Test
  @KnownBug(
      slug = "late_parts_of_output_never_come_back",
      rank = Rank.LOST_DATA,
      summary =
          "After the catalogue is lost, the parts of an output that late PCs bring never come back,"
              + " if a file was added to it while they were off.",
      failsWith = "the part that came late")
  void theRestOfAnAlteredOutputComesOutOnceTheOtherPartsHaveNames() {
    add(1, file("/out/part-0", 100, 1).setOutputBytes(20));
    add(2, file("/out/part-1", 200, 1));

    assertThat(files(jigsaw.solve(id -> id == 100))).as("the part that came late").hasSize(1);
  }

  @Test
  void theLatestNameCounts() {
    add(1, file("/first", 100, 2));
    add(3, file("/third", 100, 2));
    add(2, file("/second", 100, 2));

    assertThat(files(jigsaw.solve(_ -> true)))
        .extracting(TaggedFile::getPath)
        .containsExactly("/third");
  }

  @Test
  void aFileDoesWithoutUnpackedTextThatLacksAChunk() {
    TaggedFile.Builder packed = file("/file.gz", 100, 1);
    packed.getManifestBuilder().getUnpackedBuilder().setSize(2 * CHUNK_BYTES);
    add(1, packed);
    for (int i = 0; i < 2; i++) {
      var tag = Tag.newBuilder().setFirst(100).setUnpacked(true).setChunk(chunk(200, i));
      jigsaw.add(Position.getDefaultInstance(), tag.build());
    }

    assertThat(
            files(jigsaw.solve(_ -> true)).getFirst().getManifest().getUnpacked().getChunksList())
        .hasSize(2);
    assertThat(files(jigsaw.solve(id -> id != 201)))
        .containsExactly(file("/file.gz", 100, 1).build());
  }

  private void add(long index, TaggedFile.Builder file) {
    Position position = Position.newBuilder().setIndex(index).build();
    List<Chunk> chunks = file.build().getManifest().getChunksList();
    file.getManifestBuilder().clearChunks().addChunks(chunks.getFirst());
    jigsaw.add(position, Tag.newBuilder().addFiles(file).build());
    long first = chunks.getFirst().getObject().getId();
    for (Chunk chunk : chunks.subList(1, chunks.size())) {
      jigsaw.add(position, Tag.newBuilder().setFirst(first).setChunk(chunk).build());
    }
  }

  private static TaggedFile.Builder file(String path, long firstObject, int chunks) {
    return TaggedFile.newBuilder()
        .setPath(path)
        .setManifest(
            Manifest.newBuilder()
                .setKey(ByteString.copyFromUtf8("key"))
                .setSize((long) chunks * CHUNK_BYTES)
                .addAllChunks(
                    IntStream.range(0, chunks).mapToObj(i -> chunk(firstObject, i)).toList()));
  }

  private static Chunk chunk(long firstObject, int number) {
    return Chunk.newBuilder()
        .setObject(ObjectRef.newBuilder().setId(firstObject + number))
        .setOffset((long) number * CHUNK_BYTES)
        .setLength(CHUNK_BYTES)
        .build();
  }

  private static List<TaggedFile> files(Jigsaw.Solution solution) {
    return solution.whole().stream()
        .flatMap(List::stream)
        .flatMap(found -> found.getFilesList().stream())
        .toList();
  }
}
