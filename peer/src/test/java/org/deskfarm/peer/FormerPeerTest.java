package org.deskfarm.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormerPeerTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyADesktopKeepsTheLogsThatWereSetAside(boolean desktop, @TempDir Path folder)
      throws IOException {
    Path seat = Files.createDirectory(folder.resolve("seat"));
    for (String name : List.of("log", "catalogue-copy", "log.set-aside-1")) {
      Files.createFile(seat.resolve(name));
    }

    Peer.forgetCoordinator(folder, desktop);

    assertThat(seat.toFile().list())
        .containsExactlyElementsOf(desktop ? List.of("log.set-aside-1") : List.of());
  }
}
