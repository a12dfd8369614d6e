package org.deskfarm.peer.seat;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.core.seats.SeatDisk.Condition;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadableLogTest {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "bad_sector_in_seat_log_stops_peer",
      rank = Rank.HANG_OR_CRASH,
      summary = "One bad sector in a seat's log stops its peer at every start.",
      failsWith = "IOException|FileSystemException")
  void aLogThatCannotBeReadCountsAsDamaged() throws IOException {
    // Reading a folder fails as reading a bad sector does, and needs no special disk.
    Files.createDirectory(folder.resolve("log"));

    try (var disk = new SeatFiles(folder, Runnable::run, false)) {
      assertThat(disk.load().condition()).isEqualTo(Condition.DAMAGED);
    }
  }
}
