package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OldLogsTest {
  @Test
  void onlyWhatWasSetAsideCountsAndOnlyAnOrderDeletesIt(@TempDir Path seat) throws IOException {
    for (String name : List.of("log", "log.set-aside-1", "copy.set-aside-12")) {
      Files.createFile(seat.resolve(name));
    }
    var logs = new OldLogs();
    logs.lieIn(seat);
    assertThat(logs.count()).isEqualTo(2);

    logs.deleteAtNextLook();
    logs.look();
    assertThat(seat.toFile().list()).containsOnly("log");
    Files.createFile(seat.resolve("log.set-aside-1"));
    logs.look();
    assertThat(logs.count()).isOne();
  }
}
