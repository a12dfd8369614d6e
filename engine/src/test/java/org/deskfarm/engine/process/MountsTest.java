package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class MountsTest {
  private static final String DISKS =
      """
      1 0 8:1 / / rw - ext4 /dev/sda1 rw
      2 1 8:17 / /mnt/large\\040disk rw - ext4 /dev/sdb1 rw
      3 1 0:4 net:[4026531840] /run/netns/a rw - nsfs nsfs rw
      """;

  @Test
  void aFolderThatWasNotMovedHasOneName() {
    assertNames("", "/var/lib/farm");
  }

  @Test
  void aFolderOrAPartThatIsMountedFromAnotherDiskIsFoundThere() {
    assertNames("4 1 8:17 /farm /var/lib/farm rw -", "/var/lib/farm", "/mnt/large disk/farm");
    assertNames("4 1 8:17 /lib /var/lib rw -", "/var/lib/farm", "/mnt/large disk/lib/farm");
    assertNames(
        "4 1 8:17 /s /var/lib/farm/seat rw -",
        "/var/lib/farm",
        "/var/lib/farm/seat",
        "/mnt/large disk/s");
  }

  @Test
  void otherViewsOfTheFolderOrOfAPartAreFound() {
    assertNames("4 1 8:1 /var /backup rw -", "/var/lib/farm", "/backup/lib/farm");
    assertNames("4 1 8:1 /var/lib/farm/seat /srv/seat rw -", "/var/lib/farm", "/srv/seat");
  }

  private static void assertNames(String mount, String... names) {
    assertThat(new Mounts(DISKS + mount).namesOf(Path.of("/var/lib/farm")))
        .map(Path::toString)
        .containsExactlyInAnyOrder(names);
  }
}
