package org.deskfarm.client.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;

class CommitPartsTest {
  @Test
  void aLargeCommitIsCutIntoSmallPartsThatSayHowToReadOnlyOnce() {
    var columns = TextOptions.newBuilder().addColumns("c".repeat(2_000)).build();
    var whole = CommitPut.newBuilder().setLease(7);
    for (int file = 0; file < 30_000; file++) {
      whole.addFilesBuilder().setName("%060d".formatted(file)).setReading(columns);
      whole.addEmptyFolders("empty-%030d".formatted(file));
    }
    whole.getFilesBuilder(9).getReadingBuilder().addColumns("another");

    List<CommitPut> parts = CommitParts.of(whole.build());

    assertThat(parts).hasSizeBetween(2, 10);
    assertThat(parts).allMatch(part -> part.getSerializedSize() < 2 * CommitParts.PART_BYTES);
    assertThat(parts.stream().map(CommitPut::getEarlierParts))
        .isEqualTo(IntStream.range(0, parts.size()).boxed().toList());
    assertThat(parts.stream().filter(part -> !part.getPart())).containsExactly(parts.getLast());
    var joined = CommitPut.newBuilder().setLease(parts.getLast().getLease());
    for (CommitPut part : parts) {
      for (PutFile file : part.getFilesList()) {
        joined.addFiles(
            file.hasReading() ? file.toBuilder() : file.toBuilder().setReading(part.getReading()));
      }
      joined.addAllEmptyFolders(part.getEmptyFoldersList());
    }
    assertThat(joined.build().equals(whole.build())).isTrue();
  }
}
