package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.deskfarm.transfer.Parallel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ObjectFolderTest {
  @Test
  @Timeout(60)
  void aFailedSyncFailsEveryRenameThatItMayHaveCovered(@TempDir Path root) throws Exception {
    var volume = new FaultyVolume(root);
    List<Long> ids = List.of(1L, 2L);
    var failed = new ConcurrentLinkedQueue<Long>();
    try (var folder = new ObjectFolder(root, volume)) {
      volume.beforeFolderSync =
          () -> {
            while (!ids.stream().map(folder::fileOf).allMatch(Files::exists)) {
              LockSupport.parkNanos(1_000_000);
            }
            // The system tells of a failure only once.
            volume.beforeFolderSync = () -> {};
            throw new IOException("input/output error");
          };

      Parallel.forEach(
          ids,
          id -> {
            Path written = Files.createFile(folder.newTemporary());
            try {
              folder.install(written, id);
            } catch (IOException _) {
              failed.add(id);
            }
          });
    }

    assertThat(failed).hasSameElementsAs(ids);
  }
}
