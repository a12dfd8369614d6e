package org.deskfarm.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.deskfarm.format.wire.Entry;
import org.junit.jupiter.api.Test;

class ListingRaceTest {
  @Test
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
