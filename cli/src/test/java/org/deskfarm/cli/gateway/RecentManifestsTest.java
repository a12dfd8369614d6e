package org.deskfarm.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.NamedFile;
import org.junit.jupiter.api.Test;

final class RecentManifestsTest {
  @Test
  void aFileThatIsReadAllTheTimeMustStillBeOpenedAgain() {
    var nanos = new AtomicLong();
    var recent = new RecentManifests(nanos::get);
    Entry file = Entry.newBuilder().setPath("/claims.csv").build();
    int openings = 0;
    for (int second = 0; second < 60; second++) {
      nanos.set(TimeUnit.SECONDS.toNanos(second));
      if (recent.get(file) == null) {
        openings++;
        recent.put(file, NamedFile.getDefaultInstance());
      }
    }
    assertThat(openings).isEqualTo(6);
  }
}
