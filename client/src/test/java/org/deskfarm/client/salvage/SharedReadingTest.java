package org.deskfarm.client.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;
import org.junit.jupiter.api.Test;

class SharedReadingTest {
  @Test
  void filesOfOneObjectGetBackTheOptionsThatTheirTagHasOnce() {
    TaggedFile.Builder first = file("a");
    first.getManifestBuilder().getReadingBuilder().setDelimiter(";");
    var tag =
        Tag.newBuilder()
            .setNext(1)
            .addFiles(first)
            .addFiles(file("b").setSameReading(true))
            .addFiles(file("c").setSameReading(true))
            .addFiles(file("d"));
    var jigsaw = new FileReassembler();
    jigsaw.add(Position.getDefaultInstance(), tag.build());

    FileReassembler.Solution solution = jigsaw.solve(_ -> true, Set.of());
    Commit commit = solution.commits().getFirst();
    assertThat(commit.files())
        .extracting(file -> file.getManifest().getReading().getDelimiter())
        .containsExactly(";", ";", ";", "");
    assertThat(commit.pieces(solution.tree(), 1_000).getFirst().getFilesList())
        .as("the request has them once too")
        .isEqualTo(tag.getFilesList());
  }

  private static TaggedFile.Builder file(String name) {
    var file = TaggedFile.newBuilder().setName(name);
    file.getManifestBuilder()
        .setSize(1)
        .addChunksBuilder()
        .setLength(1)
        .getObjectBuilder()
        .setId(1);
    return file;
  }
}
