package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.store.leader.FakeOffice.ANN;

import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.format.wire.StampedFile;
import org.junit.jupiter.api.Test;

final class ReadsTest {
  private final FakeOffice office = new FakeOffice(3, 1);

  @Test
  void aSyncsListingOutlastsAPurgeBetweenItsPages() {
    office.put("/claims/a", 2);
    PagedAnswers.Answer pages = Reads.stamps("/claims", office.catalogue, ANN);
    office.purge("/claims/a");
    assertThat(pages.next().getStamps().getFilesList())
        .extracting(StampedFile::getName)
        .containsExactly("a");
  }
}
