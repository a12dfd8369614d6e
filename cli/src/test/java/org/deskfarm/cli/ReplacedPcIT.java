package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.net.Authority;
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

  @Test
  void aDrainThatIsCalledOffGivesThePcDataAndTasksAgain() throws Exception {
    try (Farm farm = Farm.start(folder, 4);
        Cluster cluster = farm.connect()) {
      var waiting = cluster.access(farm.profile().resolveSibling(Authority.FILE));
      waiting.drain("3");
      farm.ok("peer", "drain", "3", "--cancel");
      assertThatThrownBy(() -> waiting.stillNeeded("3")).hasMessageContaining("called off");
      assertThatThrownBy(() -> waiting.endDrain("3")).hasMessageContaining("called off");
      assertThat(farm.refused("peer", "drain", "3", "--cancel")).contains("is being drained");

      Farm.eventually(
          "every PC is present with its slots",
          () ->
              cluster.status().getPeersList().stream()
                  .allMatch(
                      peer ->
                          peer.getPresence() == Presence.PRESENT && peer.getInfo().getSlots() > 0));
      farm.awaitQuorumWithout(Set.of(2));
      farm.peer(2).crash();
      farm.ok("gen", "claims", "claims", "--size", "1MB");
      farm.ok("put", "claims", "/claims");
    }
  }
}
