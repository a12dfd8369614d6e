package org.deskfarm.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

class ListingRaceTest {
  @Test
  @KnownBug(
      slug = "gateway_misses_folder_moved_during_listing",
      rank = Rank.FALSE_REPORT,
      summary =
          "If a folder is moved away just as the gateway lists it, that reader can go on to read"
              + " part of its successor.",
      failsWith = "Expecting code to raise a throwable")
  void aReaderThatWasShownAFolderIsRefusedItsSuccessor() {
    var files =
        new FakeFiles() {
          @Override
          public List<Entry> list(String folder) {
            List<Entry> shown = super.list(folder);
            replace("/out");
            return shown;
          }
        };
    files.commit("/out/0", "/out/1");
    var view = new View(files);

    assertThatThrownBy(
            () -> {
              assertThat(view.list("/out/")).hasSize(2);
              files.commit("/out/0", "/out/1", "/out/2");
              view.find("/out/0");
            })
        .isInstanceOf(S3Exception.class);
  }
}
