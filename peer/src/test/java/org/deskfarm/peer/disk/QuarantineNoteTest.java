package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineNoteTest {
  @TempDir Path root;

  @Test
  void itOutlastsRestartsUntilItIsCleared() throws IOException {
    open().set(3);
    assertThat(open().epoch()).isEqualTo(3);
    open().set(0);
    assertThat(open().epoch()).isZero();
  }

  @Test
  void oneThatWasCutShortStillCounts() throws IOException {
    Files.createFile(root.resolve("quarantined"));
    assertThat(open().epoch()).isNotZero();
  }

  private QuarantineNote open() throws IOException {
    return new QuarantineNote(root, new SystemVolume(root), Runnable::run);
  }
}
