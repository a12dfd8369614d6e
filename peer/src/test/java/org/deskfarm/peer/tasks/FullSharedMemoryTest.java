package org.deskfarm.peer.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullSharedMemoryTest {
  @TempDir Path root;

  @Test
  @KnownBug(
      slug = "full_shared_memory_fails_jobs",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "Small jobs fail if /dev/shm has filled since an earlier job, though the disks have"
              + " room.",
      failsWith = "a place in memory that is full")
  void aLaterJobsPiecesGoToTheDiskOnceSharedMemoryIsFull() {
    var room = new AtomicBoolean(true);
    var memory = new PieceMemory(root, Long.MAX_VALUE, room::get);
    PieceMemory.Folder earlier = memory.newFolder();
    assertThat(earlier.take(0, 1_000)).isNotNull();
    earlier.delete();

    room.set(false);

    assertThat(memory.newFolder().take(0, 1_000)).as("a place in memory that is full").isNull();
  }
}
