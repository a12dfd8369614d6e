package org.deskfarm.core.access.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.RecordedRead;
import org.junit.jupiter.api.Test;

final class ReadLogTest {
  private ReadLog log = new ReadLog(AccessImage.getDefaultInstance());

  @Test
  void aFortnightOfQueriesStaysBoundedAndTheLastWeekIsWhole() {
    for (int query = 1; query <= 14 * 50_000; query++) {
      log.note(
          "analyst" + query % 100,
          List.of("/claims/2024/motor"),
          query,
          1_800_000_000_000L + query);
    }
    assertThat(image().getSerializedSize()).isLessThan(ReadLog.MOST_BYTES + 100_000);
    long seen = log.pageAfter(0).getReads(0).getNumber() - 1;
    assertThat(seen).as("the gap that a late follower sees").isBetween(1L, 7 * 50_000L);
    for (var page = log.pageAfter(seen); page.getReadsCount() > 0; page = log.pageAfter(seen)) {
      assertThat(page.getReads(0).getNumber()).isEqualTo(seen + 1);
      seen += page.getReadsCount();
      assertThat(page.getReadsList().getLast().getJob()).isEqualTo(seen);
    }
    assertThat(seen).isEqualTo(14 * 50_000);
  }

  @Test
  void aSeatThatStartsFromASnapshotKeepsTheSameBytes() {
    var steady = new ReadLog(AccessImage.getDefaultInstance());
    for (int read = 0; read < 100; read++) {
      List<String> paths = List.of("/" + "x".repeat(40 * read + 1), "b");
      steady.note("ann", paths, 0, read);
      log.note("ann", paths, 0, read);
      log = new ReadLog(image());
    }
    AccessImage restarted = image();
    log = steady;
    assertThat(restarted).isEqualTo(image());
  }

  @Test
  void aRecoveryGivesNoNumberOutTwice() {
    log.note("ann", List.of("/a"), 0, 1);
    AccessImage old = image();
    log.note("ann", List.of("/lost", "/too"), 0, 2);
    log = new ReadLog(old);
    log.recovered(1_800_000_000_000L);
    log = new ReadLog(image());
    log.note("bob", List.of("/b"), 0, 3);
    assertThat(log.pageAfter(3).getReadsList())
        .extracting(RecordedRead::getPath)
        .containsExactly("/b");
  }

  private AccessImage image() {
    var image = AccessImage.newBuilder();
    log.save(image);
    return image.build();
  }
}
