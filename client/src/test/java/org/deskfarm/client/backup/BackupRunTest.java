package org.deskfarm.client.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.client.backup.BackupRun.Extra.NEW_FOLDER;
import static org.deskfarm.client.backup.BackupRun.Extra.PRUNE;
import static org.deskfarm.client.backup.BackupRun.Extra.VERIFY;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class BackupRunTest {
  @TempDir Path temporary;

  private final FakeCluster cluster = new FakeCluster(1);
  private Offsite site;
  private String first;

  @BeforeEach
  void backUpOnce() throws Exception {
    site = Offsite.in(temporary);
    first = site.backUp(cluster.holding(1, 2), Share.REAL).moment();
  }

  @Test
  void aMomentThatCannotBeReadIsNotPruned() throws Exception {
    var share = new FaultyShare();
    share.unreadable.add(site.moment(first));
    Map<Path, ByteString> before = site.contents();
    var drill = new Offsite(site.folder(), temporary.resolve("another memory"));
    assertThatThrownBy(() -> drill.backUp(new FakeCluster(1).holding(1, 2), share, PRUNE))
        .hasMessageContaining("can't be read");
    assertThat(site.contents()).isEqualTo(before);
    assertThatThrownBy(() -> site.backUp(cluster.holding(2), share, PRUNE))
        .hasMessageContaining("can't be read");
    assertThat(site.contents()).containsAllEntriesOf(before);
  }

  @Test
  void noDamageToAMomentKeepsTheNextFromBeingWritten() throws Exception {
    int length = (int) Files.size(site.moment(first));
    for (int place = 0; place < length - 10; place += 13) {
      var own = Offsite.in(temporary);
      Path moment = own.moment(own.backUp(cluster.holding(1, 2)).moment());
      byte[] bytes = Files.readAllBytes(moment);
      bytes[place] ^= 1;
      Files.write(moment, bytes);
      try {
        own.backUp(cluster.holding(2, 3), PRUNE);
      } catch (IOException e) {
        assertThat(e).hasMessageContainingAll("nothing was pruned", moment.toString());
        assertThat(own.chunk(1)).exists();
      }
      assertThat(own.restore(cluster, null)).containsExactly(2L, 3L);
    }
  }

  @Test
  void aBareMountPointThatGotTheFirstBackupIsForgottenOnceTheShareIsKnown() throws Exception {
    Path bare = Files.move(site.folder(), temporary.resolve("bare"));
    assertThatThrownBy(() -> site.backUp(cluster)).hasMessageContaining("Is the share mounted?");
    site.backUp(cluster, NEW_FOLDER);
    Files.move(site.folder(), temporary.resolve("share"));
    Files.move(bare, site.folder());
    requireRefusal(cluster, Share.REAL, "Is the share mounted?");
  }

  @Test
  void anUnfinishedRestoreBarsOnlyFoldersThatItMayBeFrom() throws Exception {
    cluster.restoring = true;
    requireRefusal(cluster.holding(3), Share.REAL, "a restore is unfinished");
    var other = Offsite.in(temporary);
    other.backUp(cluster);
    assertThat(other.backUp(cluster.holding(4), PRUNE).notices())
        .singleElement()
        .asString()
        .contains("a restore is unfinished");
    assertThat(other.restore(cluster, null)).containsExactly(4L);
  }

  @Test
  void damageToAMomentOfVersion1IsNoticed() throws Exception {
    site.rewriteAsVersion1(first);
    assertThat(site.restore(cluster, first)).containsExactly(1L, 2L);
    cluster.purge(1);
    assertThat(site.backUp(cluster.holding(3), VERIFY).damage()).isEmpty();

    Files.delete(site.chunk(2));
    assertThat(site.backUp(cluster, VERIFY).damage()).isEmpty();
    assertThat(site.restore(cluster, first)).containsExactly(1L, 2L);

    Path away = Files.move(site.chunk(1), temporary.resolve("away"));
    assertThat(site.backUp(cluster, VERIFY).damage()).singleElement().asString().contains(first);
    Files.move(away, site.chunk(1));

    Offsite.rot(site.moment(first));
    assertThat(site.backUp(cluster, VERIFY).damage())
        .singleElement()
        .asString()
        .contains(first, "fails its checksum");
  }

  @Test
  void anUnreadableNoteOnMomentsOfVersion1FailsNoBackup() throws Exception {
    site.rewriteAsVersion1(first);
    var _ = site.backUp(cluster, VERIFY);
    var share = new FaultyShare();
    share.unreadable.add(site.folder().resolve("inherited"));

    assertThat(site.backUp(cluster, share).damage()).isEmpty();
  }

  @Test
  void aFullShareIsNamed() throws Exception {
    var full =
        new Share() {
          @Override
          public void writeSynced(Path file, ByteString bytes) throws IOException {
            throw new IOException("No space left on device");
          }
        };
    requireRefusal(cluster.holding(3), full, site.folder() + " can't be written (No space", PRUNE);
  }

  @Test
  void aRecoveryThatLostCommitsPrunesNothingFromBeforeIt() throws Exception {
    cluster.recoverWithout(1);
    requireRefusal(cluster.holding(), Share.REAL, "Restore that");
    requireRefusal(cluster.holding(2), Share.REAL, "before the catalogue was recovered", PRUNE);
    assertThat(site.backUp(cluster).copiedBytes()).isZero();
    requireRefusal(cluster, Share.REAL, first, PRUNE);
  }

  @Test
  void aRecoveryThatLostNothingGoesOnPruning() throws Exception {
    cluster.recoverWithout(0);
    String second = site.backUp(cluster.holding(3), PRUNE).moment();
    assertThat(site.moments()).containsExactly(second);
  }

  @Test
  void equalIdsMakeNoKin() throws Exception {
    requireRefusal(new FakeCluster(2).holding(1, 2), Share.REAL, "another cluster's restore point");
  }

  @Test
  void aRestoredClusterAddsButOverwritesNoSoundChunk() throws Exception {
    var stranger = Offsite.in(temporary);
    stranger.backUp(new FakeCluster(2).holding(2));
    Files.copy(stranger.chunk(2), site.chunk(2), StandardCopyOption.REPLACE_EXISTING);
    FakeCluster restored = new FakeCluster(1).holding(1, 2);
    requireRefusal(restored, Share.REAL, "another cluster's chunk");
    requireRefusal(restored.holding(1), Share.REAL, "another cluster's restore point", PRUNE);
    assertThat(site.backUp(restored).copiedBytes()).isZero();
  }

  @Test
  void aPathThatLeadsToAnotherFolderIsRefusedUntilThatIsAskedFor() throws Exception {
    site.backUp(cluster, NEW_FOLDER);
    Path away = Files.move(site.folder(), temporary.resolve("unmounted"));
    assertThatThrownBy(() -> site.backUp(cluster)).hasMessageContaining("Is the share mounted?");
    assertThat(site.folder()).doesNotExist();

    site.backUp(cluster, NEW_FOLDER);
    site.backUp(cluster);
    Files.move(site.folder(), temporary.resolve("second disk"));
    Files.move(away, site.folder());
    assertThat(site.backUp(cluster).copiedBytes()).isZero();
  }

  @Test
  void rotInASmallFolderIsMendedTheNextNight() throws Exception {
    Offsite.rot(site.chunk(1));
    assertThat(site.backUp(cluster, PRUNE).notices())
        .singleElement()
        .asString()
        .contains("replaced 1");
    assertThat(site.restore(cluster, null)).containsExactly(1L, 2L);
  }

  @Test
  void aLargeFolderIsReadOnceInThirtyNights() throws Exception {
    long[] ids = LongStream.rangeClosed(1, 60).toArray();
    site.backUp(cluster.holding(ids));
    List<Path> chunks = Arrays.stream(ids).mapToObj(site::chunk).toList();
    for (Path chunk : chunks) {
      Offsite.age(chunk);
    }
    FaultyShare share = large();
    for (int night = 0; night < Rota.SHARES; night++) {
      site.backUp(cluster, share);
    }
    assertThat(share.read).filteredOn(chunks::contains).containsExactlyInAnyOrderElementsOf(chunks);
  }

  @Test
  void damageThatCouldNotBeMendedIsRemembered() throws Exception {
    FaultyShare share = large();
    Offsite.rot(site.chunk(1));
    cluster.holdersAway = true;
    assertThatThrownBy(() -> site.backUp(cluster, share, VERIFY))
        .hasMessageContaining("are damaged");
    for (int night = 0; night < 2; night++) {
      assertThatThrownBy(() -> site.backUp(cluster.holding(1, 2), share))
          .hasMessageContaining("/file1");
      site.backUp(cluster.holding(2), share);
    }
    cluster.holdersAway = false;
    site.backUp(cluster.holding(1, 2), share);
    assertThat(site.restore(cluster, null)).containsExactly(1L, 2L);
    assertThat(new ChunkFiles(share, site.folder()).marked()).doesNotContain(1L);
  }

  @Test
  void aRestoredClusterTrustsNoChunkThatItHasNotRead() throws Exception {
    Offsite.rot(site.chunk(1));
    FakeCluster restored = new FakeCluster(1).holding(1, 2);
    site.backUp(restored, large());
    assertThat(site.restore(restored, null)).containsExactly(1L, 2L);
  }

  @Test
  void whatOnlyEarlierMomentsNeedIsMendedOrNamed() throws Exception {
    Offsite.rot(site.chunk(1));
    Files.delete(site.chunk(2));
    BackupRun.Done second = site.backUp(cluster.holding(3), VERIFY);
    assertThat(second.damage()).isEmpty();
    assertThat(site.restore(cluster, first)).containsExactly(1L, 2L);

    Offsite.rot(site.chunk(1));
    cluster.purge(1);
    Offsite.rot(site.moment(second.moment()));
    assertThat(site.backUp(cluster, VERIFY).damage())
        .satisfiesExactly(
            line -> assertThat(line).contains(first, "needs a chunk"),
            line -> assertThat(line).contains(second.moment(), "fails its checksum"));
  }

  @Test
  void aBadSectorCostsOneChunk() throws Exception {
    var share = new FaultyShare();
    share.unreadable.add(site.chunk(1));
    OpenBackup backup = cluster.open(share, site.folder(), null);
    assertThat(backup.read(backup.moment.objects().getFirst())).isNull();
    assertThat(backup.read(backup.moment.objects().getLast())).isNotNull();
    assertThat(site.backUp(cluster, share, VERIFY).copiedBytes())
        .isEqualTo(Files.size(site.chunk(1)));
  }

  @Test
  void everyFileOfALostChunkIsNamed() throws Exception {
    cluster.files.put("neighbour", 1L);
    assertThat(cluster.take().moment().filesWith(Set.of(1L)))
        .containsExactly("/file1", "/neighbour");
  }

  @Test
  void aPurgeDuringTheBackupBringsALaterMoment() throws Exception {
    cluster.beforeFetch = () -> cluster.purge(3);
    site.backUp(cluster.holding(2, 3, 4), PRUNE);
    assertThat(site.restore(cluster, null)).containsExactly(2L, 4L);
  }

  /** Adds a sparse file of 40 GB, which no moment needs and the result doesn't read. */
  private FaultyShare large() throws IOException {
    Path ballast = site.chunk(1000);
    Files.createDirectories(ballast.getParent());
    try (var file = new RandomAccessFile(ballast.toFile(), "rw")) {
      file.setLength(40_000_000_000L);
    }
    var share = new FaultyShare();
    share.unreadable.add(ballast);
    return share;
  }

  private void requireRefusal(
      FakeCluster from, Share share, String words, BackupRun.Extra... extras) throws IOException {
    Map<Path, ByteString> before = site.contents();
    assertThatThrownBy(() -> site.backUp(from, share, extras)).hasMessageContaining(words);
    assertThat(site.contents()).isEqualTo(before);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderThatCannotBeSyncedIsNamed() {
    assertThatThrownBy(() -> Share.REAL.syncFolder(Path.of("/proc")))
        .hasMessageContaining("/proc can't be synced");
  }
}
