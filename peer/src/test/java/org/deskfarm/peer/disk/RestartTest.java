package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.DiskState;
import org.junit.jupiter.api.Test;

class RestartTest extends OfficeTest {
  @Test
  void aRestartFindsTheSameDiskAndObjectsAndClearsUnfinishedOnes() throws Exception {
    open("aaa");
    Sample first = Sample.of(10);
    Sample second = Sample.of(2000);
    office.put(first);
    office.put(second);
    peer(0).storage.measure();
    DiskState before = peer(0).storage.state();
    peer(0).close();
    Files.write(peer(0).root.resolve("incoming/1"), new byte[9]);
    Files.write(peer(0).root.resolve("objects/desktop.ini"), new byte[9]);

    TestPeer again = office.start(0, "a", Long.MAX_VALUE);

    assertThat(again.storage.diskId()).isEqualTo(peer(0).storage.diskId());
    again.storage.measure();
    assertThat(again.storage.state()).isEqualTo(before);
    assertThat(before.getInventoryDigest())
        .isEqualTo(ObjectIds.hash(first.id()) + ObjectIds.hash(second.id()));
    assertThat(again.inventory()).containsExactlyInAnyOrder(first.id(), second.id());
    assertThat(again.root.resolve("incoming")).isEmptyDirectory();
  }

  @Test
  void noEarlierReleaseMayStartOnAFolderThatItWouldDamage() throws Exception {
    open("aaa");
    Path label = peer(0).root.resolve("disk");
    String current = Files.readString(label);
    String earlier = current.replace("objects 3", "objects 2");
    peer(0).close();
    Files.writeString(label, earlier);
    office.start(0, "a", Long.MAX_VALUE).close();
    assertThat(label).hasContent(current);
    assertThat(current).isNotEqualTo(earlier);
  }

  @Test
  void aFolderInUseOrOfAnotherVersionIsRefused() throws Exception {
    open("a");
    assertThatThrownBy(() -> office.start(0, "a", 0)).hasMessageContaining("already open");

    peer(0).close();
    Files.writeString(
        peer(0).root.resolve("disk"), "deskfarm objects " + (DiskLabel.VERSION + 1) + "\n");
    assertThatThrownBy(() -> office.start(0, "a", 0)).hasMessageContaining("newer version");
  }

  @Test
  void aFlippedBitInTheLabelCostsNoCopy() throws Exception {
    open("aaa");
    Sample stored = Sample.of(10);
    office.put(stored);
    peer(0).close();
    Path label = peer(0).root.resolve("disk");
    byte[] sound = Files.readAllBytes(label);

    for (int at = 0; at < sound.length; at++) {
      byte[] rotten = sound.clone();
      rotten[at] ^= (byte) (1 << (at % Byte.SIZE));
      Files.write(label, rotten);
      try (var folder = new ObjectFolder(peer(0).root, new SystemVolume(peer(0).root))) {
        assertThat(folder.list()).containsExactly(stored.id());
        assertThat(DiskLabel.read(label))
            .contains(new DiskLabel(DiskLabel.VERSION, folder.diskId()));
      }
    }
  }
}
