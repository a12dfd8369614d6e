package org.deskfarm.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class OwnModesTest {
  @TempDir Path root;

  @Test
  void whatAJobClosedIsOpenedAndWhatItOpenedIsClosed() throws IOException {
    Path folder = root.resolve("above/peer");
    Path copy =
        Files.createFile(Files.createDirectories(folder.resolve("store/objects")).resolve("copy"));
    chmod(folder, "rwx------");
    chmod(copy, "---------");

    OwnModes modes = OwnModes.restoredIn(folder);
    assertThat(modeOf(copy)).isEqualTo("rw-------");

    chmod(copy, "---------");
    chmod(folder.resolve("store"), "---------");
    chmod(folder, "---rwxrwx");
    chmod(root.resolve("above"), "---------");
    modes.restore();

    assertThat(modeOf(copy)).isEqualTo("rw-------");
    for (Path each : List.of(root.resolve("above"), folder, folder.resolve("store"))) {
      assertThat(modeOf(each)).isEqualTo("rwx------");
    }
  }

  @Test
  void aJobsLinkIsNotFollowed() throws IOException {
    Path outside = Files.createFile(root.resolve("outside"));
    chmod(outside, "r--------");
    Files.createSymbolicLink(
        Files.createDirectories(root.resolve("peer/scratch/part")).resolve("link"), outside);

    var _ = OwnModes.restoredIn(root.resolve("peer"));

    assertThat(modeOf(outside)).isEqualTo("r--------");
  }

  private static void chmod(Path path, String mode) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  private static String modeOf(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
