package org.deskfarm.peer.tasks;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.LongStream;
import org.deskfarm.format.wire.Extent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PiecePlacesTest {
  private static final long[] DIGESTS = LongStream.rangeClosed(1, 1_000).toArray();

  @TempDir Path folder;
  private final PiecePlaces places = new PiecePlaces(this::append);

  @BeforeEach
  void gatherThreeRanges() throws IOException {
    Files.createFile(folder.resolve("blocks"));
    Files.createFile(folder.resolve("pieces"));
    for (long digest : DIGESTS) {
      for (int section = 0; section < 3; section++) {
        places.add(piece(section, digest));
      }
    }
  }

  @Test
  void allButOneBlockOfEachRangeLeavesTheHeapAndIsFoundAgain() throws IOException {
    assertThat(Files.size(folder.resolve("blocks")))
        .isGreaterThan(3 * (DIGESTS.length * 36L - PiecePlaces.BLOCK_BYTES));
    assertThat(places.find(1, DIGESTS))
        .isEqualTo(LongStream.of(DIGESTS).mapToObj(digest -> piece(1, digest)).toList());

    places.retain(Set.of(0));

    assertThat(places.find(1, DIGESTS)).isEmpty();
  }

  @Test
  void aPieceThatIsFetchedAgainReplacesTheOldAndOneWhoseFileHasGoneIsLeftOut() throws IOException {
    Extent again = piece(0, 1).toBuilder().setPosition(7).build();
    places.add(again);
    places.add(piece(0, 2).toBuilder().setFile(folder.resolve("gone").toString()));

    assertThat(places.find(0, new long[] {1, 2, 3})).containsExactly(again, piece(0, 3));
  }

  @Test
  void aDamagedBlockGivesNoWrongPlaceAndFetchingTheRestAgainMendsIt() throws IOException {
    byte[] blocks = Files.readAllBytes(folder.resolve("blocks"));
    blocks[30 * PiecePlaces.BLOCK_BYTES + 500] ^= 1;
    Files.write(folder.resolve("blocks"), blocks);

    assertThat(places.find(0, DIGESTS))
        .hasSizeBetween(1, DIGESTS.length - 1)
        .allMatch(piece -> piece.equals(piece(0, piece.getDigest())));

    for (int digest = 1, lacking = DIGESTS.length - places.find(0, DIGESTS).size();
        digest <= lacking;
        digest++) {
      places.add(piece(0, digest));
    }
    assertThat(places.find(0, DIGESTS)).hasSize(DIGESTS.length);
  }

  private Extent piece(int section, long digest) {
    return Extent.newBuilder()
        .setSection(section)
        .setDigest(digest)
        .setObject(-digest)
        .setFile(folder.resolve("pieces").toString())
        .setPosition(digest << 33)
        .setLength((digest << 32) + section)
        .build();
  }

  private Extent append(int section, ByteBuffer block) throws IOException {
    Path file = folder.resolve("blocks");
    try (FileChannel channel = FileChannel.open(file, APPEND)) {
      var place = Extent.newBuilder().setFile(file.toString()).setPosition(channel.size());
      return place.setLength(channel.write(block)).build();
    }
  }
}
