package org.deskfarm.peer.tasks;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PieceMemoryTest {
  @TempDir Path root;

  @Test
  void allJobsShareOneLimitAndGetBackWhatIsSpent() {
    var memory = new PieceMemory(root, 100, () -> true);
    PieceMemory.Folder one = memory.newFolder();
    PieceMemory.Folder other = memory.newFolder();

    Path file = one.take(0, 60);
    assertThat(other.take(0, 41)).isNull();
    assertThat(one.giveBack(0)).isEqualTo(requireNonNull(file));
    assertThat(other.take(0, 100)).isNotNull().isNotEqualTo(file);
    assertThat(one.take(1, 1)).isNull();
    other.delete();
    assertThat(one.take(1, 100)).isNotNull();
    one.delete();
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void aPcThatRunsShortOfMemoryTakesNoMore() {
    var room = new AtomicBoolean(true);
    PieceMemory.Folder folder = new PieceMemory(root, Long.MAX_VALUE, room::get).newFolder();
    assertThat(folder.take(0, 1)).isNotNull();
    room.set(false);
    assertThat(folder.take(0, 20_000_000)).isNull();
    assertThat(folder.take(0, 1)).isNull();
  }

  @Test
  void onlyTheFilesOfEndedProcessesAreFreed() throws Exception {
    Path own = requireNonNull(new PieceMemory(root, 1, () -> true).newFolder().take(0, 1));
    Files.createFile(own);
    Process ended = new ProcessBuilder("true").start();
    ended.waitFor();
    Path abandoned = Files.createDirectory(root.resolve(PieceMemory.PREFIX + ended.pid() + "-7"));
    Files.createFile(abandoned.resolve("0"));
    Path stranger = Files.createFile(root.resolve(PieceMemory.PREFIX + "notes"));
    Path inContainer = Files.createFile(root.resolve("deskfarm-pieces-1-" + ended.pid() + "-7"));

    PieceMemory.freeAbandoned(root, 0);
    assertThat(abandoned).doesNotExist();
    assertThat(own).exists();

    PieceMemory.freeAbandoned(root, ProcessHandle.current().pid());
    assertThat(own).doesNotExist();
    assertThat(stranger).exists();
    assertThat(inContainer).exists();
  }
}
