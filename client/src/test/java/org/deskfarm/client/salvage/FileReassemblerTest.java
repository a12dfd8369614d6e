package org.deskfarm.client.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TaggedFolder;
import org.junit.jupiter.api.Test;

class FileReassemblerTest {
  private static final int CHUNK_BYTES = 10;
  private static final TaggedFolder OUT = TaggedFolder.newBuilder().setId(7).setName("out").build();

  private final FileReassembler jigsaw = new FileReassembler();

  @Test
  void aFileComesOutOnlyWithEveryChunk() {
    add(1, file("file", 100, 4), 100);

    for (int missing = 1; missing < 16; missing++) {
      int bits = missing;
      FileReassembler.Solution solution = solve(id -> (bits >> (id - 100) & 1) == 0);

      assertThat(solution.commits()).isEmpty();
      assertThat(solution.incomplete().size() + solution.nameless()).isEqualTo(bits == 15 ? 0 : 1);
    }
    assertThat(whole(solve(_ -> true))).containsExactly(file("file", 100, 4).build());
  }

  @Test
  void anOutputComesOutOnlyWithEveryPart() {
    add(1, part(100, 2), 200);
    add(1, part(200, 1), 100);

    for (long missing : List.of(100L, 101L, 200L)) {
      FileReassembler.Solution solution = solve(id -> id != missing);

      assertThat(whole(solution)).isEmpty();
      assertThat(files(solution, true)).hasSize(1);
      assertThat(solution.incomplete()).containsExactly("/out");
    }
    assertThat(solve(_ -> true).commits().getFirst().files()).hasSize(2);
  }

  /** Parts 1 and 3 of five were purged, in that order, and each tag may have missed either. */
  @Test
  void tagsOfAnyAgesNeverHideAMissingPart() {
    int[][] nextByAge = {{1, 2, 3, 4, 0}, {2, 2, 3, 4, 0}, {2, 2, 4, 4, 0}};
    for (int ages = 0; ages < 243; ages++) {
      var mixed = new FileReassembler();
      for (int part = 0, rest = ages; part < 5; part++, rest /= 3) {
        add(mixed, rest % 3, part(100 + part, 1), 100 + nextByAge[rest % 3][part]);
      }
      for (int present = 0; present < 32; present++) {
        int bits = present;
        List<TaggedFile> whole = whole(mixed.solve(id -> (bits >> (id - 100) & 1) == 1, Set.of()));

        if (!whole.isEmpty() || bits == 31) {
          assertThat(whole)
              .extracting(TaggedFile::getName)
              .contains("part-100", "part-102", "part-104");
        }
      }
    }
  }

  @Test
  void aPartThatComesAfterTheOthersHaveNamesCanStillComeBack() {
    add(1, part(100, 1), 200);
    add(2, part(200, 1), 100);

    assertThat(files(solve(id -> id == 100), true)).hasSize(1);
  }

  @Test
  void aFileThatIsTooDeepToKeepItsPathLeavesAGapThatIsNamed() {
    add(1, part(100, 1).setName("deep/".repeat(62) + "file"), 100);

    assertThat(solve(_ -> true).incomplete()).containsExactly("/out");
    assertThat(files(solve(_ -> true), true)).hasSize(1);
  }

  /** A reduce ran again between two preparations, and only its first output is at hand. */
  @Test
  void aChunkOfAnotherPreparationFillsNoGap() {
    add(2, part(100, 2), 100);
    var stale =
        Tag.newBuilder().setFirst(100).setChunk(chunk(300, 1)).setCommit(9).setPrepared(true);
    jigsaw.add(Position.getDefaultInstance(), stale.build());

    assertThat(solve(id -> id != 101).commits()).isEmpty();
    assertThat(whole(solve(_ -> true))).containsExactly(part(100, 2).build());
  }

  /** Its parent /claims passes for its top, since a put before 0.3.0 didn't tell them apart. */
  @Test
  void aGapInAnEarlierReleasesPutHoldsBackNoOtherPut() {
    var claims = TaggedFolder.newBuilder().setId(1).setName("claims");
    var january = TaggedFolder.newBuilder().setId(2).setParent(1).setName("jan").setInner(true);
    var february = TaggedFolder.newBuilder().setId(3).setParent(1).setName("feb");
    Tag inClaims = Tag.newBuilder().addFolders(claims).build();
    jigsaw.add(
        Position.getDefaultInstance(),
        inClaims.toBuilder()
            .addFolders(january)
            .addFiles(file("old", 100, 1).setParent(2).setUnnumbered(true))
            .setNext(150)
            .build());
    jigsaw.add(
        Position.getDefaultInstance(),
        inClaims.toBuilder()
            .addFolders(february)
            .addFiles(file("later", 200, 1).setParent(3))
            .setCommit(9)
            .setNext(200)
            .build());

    assertThat(whole(solve(_ -> true))).extracting(TaggedFile::getName).containsExactly("later");
    assertThat(solve(_ -> true).incomplete()).containsExactly("/claims");
  }

  @Test
  void theLatestNameCounts() {
    add(1, file("first", 100, 2), 100);
    add(3, file("third", 100, 2), 100);
    add(2, file("second", 100, 2), 100);

    assertThat(whole(solve(_ -> true))).extracting(TaggedFile::getName).containsExactly("third");
  }

  @Test
  void aFileDoesWithoutUnpackedTextThatLacksAChunk() {
    TaggedFile.Builder packed = file("file.gz", 100, 1);
    packed.getManifestBuilder().getUnpackedBuilder().setSize(2 * CHUNK_BYTES);
    add(1, packed, 100);
    for (int i = 0; i < 2; i++) {
      var tag = Tag.newBuilder().setFirst(100).setUnpacked(true).setChunk(chunk(200, i));
      jigsaw.add(Position.getDefaultInstance(), tag.build());
    }

    assertThat(whole(solve(_ -> true)).getFirst().getManifest().getUnpacked().getChunksList())
        .hasSize(2);
    assertThat(whole(solve(id -> id != 201))).containsExactly(file("file.gz", 100, 1).build());
  }

  private FileReassembler.Solution solve(Predicate<Long> atHand) {
    return jigsaw.solve(atHand, Set.of());
  }

  private void add(long index, TaggedFile.Builder file, long next) {
    add(jigsaw, index, file, next);
  }

  private static void add(FileReassembler jigsaw, long index, TaggedFile.Builder file, long next) {
    Position position = Position.newBuilder().setIndex(index).build();
    List<Chunk> chunks = file.build().getManifest().getChunksList();
    file.getManifestBuilder().clearChunks().addChunks(chunks.getFirst());
    jigsaw.add(position, Tag.newBuilder().addFiles(file).addFolders(OUT).setNext(next).build());
    long first = chunks.getFirst().getObject().getId();
    for (Chunk chunk : chunks.subList(1, chunks.size())) {
      jigsaw.add(position, Tag.newBuilder().setFirst(first).setChunk(chunk).build());
    }
  }

  private static TaggedFile.Builder part(long firstObject, int chunks) {
    return file("part-" + firstObject, firstObject, chunks).setParent(OUT.getId()).setOutput(true);
  }

  private static TaggedFile.Builder file(String name, long firstObject, int chunks) {
    return TaggedFile.newBuilder()
        .setName(name)
        .setManifest(
            Manifest.newBuilder()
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

  private static List<TaggedFile> whole(FileReassembler.Solution solution) {
    return files(solution, false);
  }

  private static List<TaggedFile> files(FileReassembler.Solution solution, boolean incomplete) {
    return solution.commits().stream()
        .filter(commit -> commit.incomplete() == incomplete)
        .flatMap(Commit::files)
        .toList();
  }
}
