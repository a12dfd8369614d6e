package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.deskfarm.engine.process.Folders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new PC that takes the name of one that has gone. */
final class ReplacedPcIT {
  @TempDir Path folder;

  @Test
  void itDoesNotInheritADrainThatWasRunTwice() throws Exception {
    try (var office = new Rollout(Deskfarm.LAUNCHER, folder)) {
      office.found("a");
      String token = office.invite("--uses=4");
      for (String name : List.of("b", "c", "d")) {
        office.add(name, token, "--laptop");
      }
      office.awaitPresent(4);
      office.ok("peer", "drain", "d");
      office.run("peer", "drain", "d");
      office.kill("d");
      Folders.delete(folder.resolve("d"));

      office.add("d", token, "--laptop");

      office.awaitPresent(4);
      assertThat(office.listed("state")).containsEntry("d", "present");
    }
  }
}
