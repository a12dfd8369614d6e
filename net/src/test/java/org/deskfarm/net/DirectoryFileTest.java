package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Seating;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DirectoryFileTest {
  @Test
  @Timeout(60)
  void theLastOfManyCommitsIsRememberedWithoutAClose(@TempDir Path folder) throws Exception {
    try (var memory = new DirectoryFile(folder.resolve("directory"), ofANewCluster())) {
      for (int last : new int[] {1, 100}) {
        for (int index = 1; index <= last; index++) {
          Seating.Builder seating = Seating.newBuilder().setTerm(3);
          seating.getSeenBuilder().setIndex(index);
          memory.save(seating.build());
        }
        while (memory.load().getSeen().getIndex() != last) {
          Thread.sleep(20);
        }
        assertThat(memory.load().getTerm()).isEqualTo(3);
      }
    }
  }

  @Test
  @Timeout(60)
  void aLargeOfficesPeerThatAwaitsItsTurnStillNotesANewEpochAtOnce(@TempDir Path folder)
      throws Exception {
    try (var memory = new DirectoryFile(folder.resolve("directory"), ofANewCluster())) {
      var seating = Seating.newBuilder().setSize(10_000).addSeats(Contact.getDefaultInstance());
      for (int epoch = 1; epoch <= 2; epoch++) {
        memory.save(seating.setEpoch(epoch).build());
        while (memory.load().getEpoch() != epoch) {
          Thread.sleep(20);
        }
        memory.save(seating.setRevision(epoch).build());
      }
    }
  }

  @Test
  void whatAnotherClusterLeftIsIgnored(@TempDir Path folder) {
    Path file = folder.resolve("profile.peers");
    Credentials pilot = ofANewCluster();
    Seating seating = Seating.newBuilder().setTerm(9).build();
    try (var memory = new DirectoryFile(file, pilot)) {
      memory.save(seating);
    }
    try (var same = new DirectoryFile(file, pilot);
        var other = new DirectoryFile(file, ofANewCluster())) {
      assertThat(same.load()).isEqualTo(seating);
      assertThat(other.load()).isEqualTo(Seating.getDefaultInstance());
    }
  }

  private static Credentials ofANewCluster() {
    return Authority.create().issue(new Identity(Identity.Role.USER, "ann"));
  }
}
