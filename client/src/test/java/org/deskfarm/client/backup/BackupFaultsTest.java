package org.deskfarm.client.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.client.backup.BackupRun.Extra.PRUNE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.deskfarm.client.Crew;
import org.deskfarm.client.backup.BackupRun.Extra;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever happens at whichever file operation, every moment in the folder restores, and a backup
 * that ends well has left its own there.
 */
@Tag("slow")
class BackupFaultsTest {
  @TempDir Path temporary;

  private final FakeCluster cluster = new FakeCluster(1);

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void anyOperationMayFailBeforeOrAfterItsEffect(boolean tookEffect, boolean prune)
      throws Exception {
    Extra[] extras = prune ? new Extra[] {PRUNE} : new Extra[0];
    atEachOperation(
        (site, share, step) -> {
          FaultyShare.Fault failure =
              operation -> {
                if (operation == step) {
                  throw new IOException("Input/output error");
                }
              };
          share.before = tookEffect ? share.before : failure;
          share.after = tookEffect ? failure : share.after;
          requireSound(site, attempt(site, share, extras));
        });
  }

  @ParameterizedTest
  @CsvSource({
    "1,true",
    "1,false",
    "4,true",
    "4,false",
    "25,true",
    "25,false",
    "999,true",
    "999,false"
  })
  void thePathMayLeadElsewhereForAWhile(int operations, boolean toABackup) throws Exception {
    atEachOperation(
        (site, share, step) -> {
          var other = Offsite.in(temporary);
          Files.createDirectory(other.folder());
          if (toABackup) {
            other.backUp(cluster.holding(2, 3, 4, 9));
            cluster.holding(2, 3, 4);
          }
          Map<Path, ByteString> before = toABackup ? other.contents() : Map.of();
          share.mount =
              path ->
                  share.operations > step && share.operations <= step + operations
                      ? other.folder().resolve(site.folder().relativize(path))
                      : path;
          requireSound(site, attempt(site, share, PRUNE));
          if (toABackup) {
            assertThat(other.contents()).isEqualTo(before);
          }
        });
  }

  @Test
  void aBackupMaySleepAnywhereWhileTheNextOneRuns() throws Exception {
    atEachOperation(
        (site, share, step) -> {
          share.before =
              operation -> {
                if (operation == step) {
                  cluster.holding(1, 4, 5);
                  assertThat(attempt(site, new FaultyShare(), PRUNE)).isPresent();
                }
              };
          attempt(site, share, PRUNE);
          if (share.operations > step) {
            assertThat(site.restore(cluster, null)).containsExactly(1L, 4L, 5L);
          }
          requireSound(site, Optional.empty());
        });
  }

  @Test
  void twoBackupsMayInterleaveInAnyWay() throws Exception {
    for (int seed = 0; seed < 150; seed++) {
      Offsite site = afterOneNight();
      var random = new Random(seed);
      int stint = 2 + random.nextInt(60);
      List<Semaphore> batons = List.of(new Semaphore(1), new Semaphore(0));
      var alone = new AtomicBoolean();
      List<String> made = new ArrayList<>();
      List<Crew.Task> runs = new ArrayList<>();
      for (int run : List.of(0, 1)) {
        var share = new FaultyShare();
        share.before =
            _ -> {
              if (!alone.get() && random.nextInt(stint) == 0) {
                cluster.holding(random.longs(3, 1, 7).toArray());
                batons.get(1 - run).release();
                batons.get(run).acquire();
              }
            };
        runs.add(
            () -> {
              batons.get(run).acquire();
              attempt(site, share, PRUNE).ifPresent(made::add);
              alone.set(true);
              batons.get(1 - run).release();
            });
      }
      Crew.together(runs);
      assertThat(site.moments().stream().map(name -> name.substring(7)))
          .as("seed %d", seed)
          .isSorted();
      requireSound(site, made.stream().max(Comparator.naturalOrder()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 999})
  void aRestoreCallsNothingLostBecauseTheShareDrops(int operations) throws Exception {
    var site = Offsite.in(temporary);
    site.backUp(cluster.holding(1, 2, 3));
    for (int chunk = 0; chunk < 3; chunk++) {
      var share = new FaultyShare();
      OpenBackup backup = cluster.open(share, site.folder(), null);
      int step = share.operations + chunk;
      share.mount =
          path ->
              share.operations > step && share.operations <= step + operations
                  ? temporary.resolve("nothing")
                  : path;
      try {
        for (Moment.Needed needed : backup.moment.objects()) {
          assertThat(backup.read(needed)).isNotNull();
        }
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("went out of reach");
      }
    }
  }

  private interface Night {
    void run(Offsite site, FaultyShare share, int step) throws Exception;
  }

  private void atEachOperation(Night night) throws Exception {
    for (int step = 0; ; step++) {
      var share = new FaultyShare();
      try {
        night.run(afterOneNight(), share, step);
      } catch (AssertionError | IOException e) {
        throw new AssertionError("at operation " + step, e);
      }
      if (share.operations <= step) {
        assertThat(step).isGreaterThan(40);
        return;
      }
    }
  }

  private Offsite afterOneNight() throws Exception {
    var site = Offsite.in(temporary);
    site.backUp(cluster.holding(1, 2));
    Offsite.age(site.chunk(2));
    cluster.holding(2, 3, 4);
    return site;
  }

  private Optional<String> attempt(Offsite site, Share share, Extra... extras)
      throws InterruptedException {
    try {
      return Optional.of(site.backUp(cluster, share, extras).moment());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private void requireSound(Offsite site, Optional<String> made) throws Exception {
    List<String> moments = site.moments();
    assertThat(moments).isNotEmpty();
    made.ifPresent(name -> assertThat(moments).contains(name));
    for (String moment : moments) {
      site.restore(cluster, moment);
    }
    String next = site.backUp(cluster, PRUNE).moment();
    assertThat(site.contents()).hasSize(1 + site.restore(cluster, next).size());
    assertThat(Share.REAL.list(site.folder())).noneMatch(name -> name.startsWith("turn"));
  }
}
