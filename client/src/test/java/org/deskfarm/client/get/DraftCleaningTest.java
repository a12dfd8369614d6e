package org.deskfarm.client.get;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DraftCleaningTest {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "get_onto_full_disk_keeps_it_full",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A `get` that fills the disk can leave its hidden folder there, so the disk stays full.",
      failsWith = "-deleted")
  void aDraftIsDeletedEvenIfItCannotBeRenamedFirst() throws IOException {
    Path hidden;
    try (var draft = new Draft(folder.resolve("claims"))) {
      hidden = Files.writeString(draft.path(), "half").getParent();
      // As on a full disk, the folder can't be given this name.
      Files.createFile(hidden.resolveSibling(hidden.getFileName() + "-deleted"));
    }

    assertThat(hidden).doesNotExist();
  }
}
