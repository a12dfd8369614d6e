package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.net.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A PC joins with the folder of a former peer. */
class UsedFolderIT {
  @TempDir Path folder;

  @Test
  void anotherClustersDataIsRefusedAndItsCoordinatorForgotten() throws Exception {
    Path pilot = Files.createDirectory(folder.resolve("pilot"));
    try (var office = new Rollout(Deskfarm.LAUNCHER, pilot)) {
      office.found("old");
    }
    Path used = Files.move(pilot.resolve("old"), folder.resolve("moved"));
    Files.delete(used.resolve(Credentials.FILE));
    assertThat(used.resolve("seat/log")).exists();

    try (var office = new Rollout(Deskfarm.LAUNCHER, folder)) {
      office.found("first");
      String token = office.invite();
      assertThat(office.join("moved", token, "--laptop").expect(1).err())
          .contains("another cluster's data");
      assertThat(used.resolve("seat/log")).exists();

      Folders.delete(used.resolve("store"));
      office.join("moved", token, "--laptop").expect(0);
      assertThat(used.resolve("seat")).isEmptyDirectory();
      assertThat(used.resolve("directory")).doesNotExist();
      office.start("moved");
      office.awaitPresent(2);
    }
  }
}
