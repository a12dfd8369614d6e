package org.deskfarm.client.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;
import org.junit.jupiter.api.Test;

class SharedReadingTest {
  @Test
  void filesOfOneObjectGetBackTheOptionsThatTheirTagHasOnce() {
    TaggedFile.Builder first = file("/a");
    first.getManifestBuilder().getReadingBuilder().setDelimiter(";");
    var tag =
        Tag.newBuilder()
            .addFiles(first)
            .addFiles(file("/b").setSameReading(true))
            .addFiles(file("/c").setSameReading(true))
            .addFiles(file("/d"));
    var jigsaw = new Jigsaw();
    jigsaw.add(Position.getDefaultInstance(), tag.build());

    assertThat(jigsaw.solve(_ -> true).whole().getFirst())
        .extracting(found -> found.getFiles(0).getManifest().getReading().getDelimiter())
        .containsExactly(";", ";", ";", "");
  }

  private static TaggedFile.Builder file(String path) {
    var file = TaggedFile.newBuilder().setPath(path);
    file.getManifestBuilder()
        .setSize(1)
        .addChunksBuilder()
        .setLength(1)
        .getObjectBuilder()
        .setId(1);
    return file;
  }
}
