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
    requireRefusal(cluster.holding(2), share, "can't be read", PRUNE);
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
    requireRefusal(new FakeCluster(2).holding(1, 2), Share.REAL, "another cluster's moment");
  }

  @Test
  void aRestoredClusterAddsButOverwritesNoSoundChunk() throws Exception {
    var stranger = Offsite.in(temporary);
    stranger.backUp(new FakeCluster(2).holding(2));
    Files.copy(stranger.chunk(2), site.chunk(2), StandardCopyOption.REPLACE_EXISTING);
    FakeCluster restored = new FakeCluster(1).holding(1, 2);
    requireRefusal(restored, Share.REAL, "another cluster's chunk");
    requireRefusal(restored.holding(1), Share.REAL, "another cluster's moment", PRUNE);
    assertThat(site.backUp(restored).copiedBytes()).isZero();
  }

  @Test
  void aPathThatLeadsToAnotherFolderIsRefusedUntilThatIsAskedFor() throws Exception {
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
}
