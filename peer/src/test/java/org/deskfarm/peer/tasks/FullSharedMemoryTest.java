package org.deskfarm.peer.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullSharedMemoryTest {
  @TempDir Path root;

  @Test
  void aLaterJobsPiecesGoToTheDiskOnceSharedMemoryIsFull() {
    var room = new AtomicBoolean(true);
    var memory = new PieceMemory(root, Long.MAX_VALUE, room::get);
    PieceMemory.Folder earlier = memory.newFolder();
    assertThat(earlier.take(0, 1_000)).isNotNull();
    earlier.delete();

    room.set(false);

    assertThat(memory.newFolder().take(0, 1_000)).as("a place in memory that is full").isNull();
  }

  @Test
  void afterAFailedWriteThatJobsPiecesGoToTheDisk() {
    var memory = new PieceMemory(root, Long.MAX_VALUE, () -> true);
    PieceMemory.Folder folder = memory.newFolder();
    Path written = folder.take(0, 1_000);

    folder.giveUp();

    assertThat(folder.take(0, 1_000)).isNull();
    assertThat(folder.giveBack(0)).isNotNull().isEqualTo(written);
    assertThat(memory.newFolder().take(0, 1_000)).isNotNull();
  }
}
