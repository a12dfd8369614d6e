package org.deskfarm.client.get;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DraftTest {
  @TempDir Path folder;

  @Test
  void anUnfinishedDraftLeavesNothing() throws IOException {
    try (var draft = new Draft(folder.resolve("result"))) {
      Files.writeString(Files.createDirectory(draft.path()).resolve("half"), "ha");
      assertThat(folder.resolve("result")).doesNotExist();
    }

    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aNameThatAppearedInTheMeantimeIsKept() throws IOException {
    Path target = folder.resolve("result");
    try (var draft = new Draft(target)) {
      Files.writeString(draft.path(), "ours");
      Files.writeString(target, "theirs");

      assertThatThrownBy(draft::publish).isInstanceOf(FileAlreadyExistsException.class);
    }

    assertThat(target).hasContent("theirs");
  }

  @Test
  void deletingADraftNeedsNoNewName() throws IOException {
    Path hidden;
    try (var draft = new Draft(folder.resolve("claims"))) {
      hidden = draft.makeFile(draft.path()).getParent();
      // As on a full disk, the folder could not be renamed.
      Files.createFile(hidden.resolveSibling(hidden.getFileName() + "-deleted"));
    }
    assertThat(hidden).doesNotExist();
  }

  @Test
  void threadsThatRunOnAfterTheCleaningMakeNothing() throws IOException {
    var draft = new Draft(folder.resolve("result"));
    draft.makeFolder(draft.path().resolve("a"));
    draft.close();
    assertThatThrownBy(() -> draft.makeFolder(draft.path().resolve("b"))).hasMessage("interrupted");
    assertThatThrownBy(() -> draft.makeFile(draft.path().resolve("c/d"))).hasMessage("interrupted");
    assertThatThrownBy(draft::publish).isInstanceOf(IOException.class);
    assertThat(folder).isEmptyDirectory();
  }
}
