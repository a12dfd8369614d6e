package org.deskfarm.client.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.format.wire.BackupFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KnownFoldersTest {
  @Test
  void aRecoveryCanBeToldOfEachFolderAsItsBackupNamedIt(@TempDir Path office) throws Exception {
    Path memory = office.resolve("admin.backups");
    Path folder = Files.createDirectory(office.resolve("year end"));
    assertThat(KnownFolders.all(memory)).isEmpty();
    try (FolderTurn turn = FolderTurn.take(Share.REAL, folder)) {
      String identity =
          new KnownFolders(Share.REAL, folder, memory).adopt(false, true, turn, _ -> {});

      assertThat(KnownFolders.all(memory))
          .containsOnly(
              BackupFolder.newBuilder().setPath(folder.toString()).setIdentity(identity).build());
    }
  }
}
