package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.deskfarm.format.wire.Presence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissedPolicyIT {
  @Test
  void aPcThatWasAwayWhenTheOfficeWasPausedRunsNoTask(@TempDir Path folder) throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", Samples.text(folder.resolve("in"), "a\n"), "/in");
      farm.peer(2).leave(Duration.ofSeconds(5));
      farm.ok("admin", "policy", "paused=true");
      awaitNoSlots(farm, 2);
      Path mark = folder.resolve("ran");
      farm.ok(
          "stream",
          "--mapper=tee " + mark,
          "--reducers=0",
          "--input=/in",
          "--output=/out",
          "--detach");

      farm.up();
      awaitNoSlots(farm, 3);

      assertThat(mark).doesNotExist();
      farm.ok("admin", "policy", "paused=");
      farm.ok("job", "wait", 1);
      assertThat(mark).exists();
    }
  }

  private static void awaitNoSlots(Farm farm, int present) throws Exception {
    Farm.eventually(
        present + " PCs are present, with no slots",
        () ->
            farm.status().getPeersList().stream()
                    .filter(peer -> peer.getPresence() == Presence.PRESENT)
                    .filter(peer -> peer.getInfo().getSlots() == 0)
                    .count()
                == present);
  }
}
