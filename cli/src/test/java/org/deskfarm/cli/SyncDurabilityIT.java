package org.deskfarm.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Progress;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.sync.LocalFolder;
import org.deskfarm.client.sync.SyncOptions;
import org.deskfarm.client.sync.SyncRun;
import org.deskfarm.client.sync.SyncSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code sync} succeeds when three PCs have all that it stores, and only then. */
final class SyncDurabilityIT {
  private static final String ROWS =
      "policy,town,premium\n" + InOwnFolders.lines(200, row -> row + ",Bath,640.25");

  @TempDir Path folder;

  @Test
  void verifyingAFileThatIsShortOfCopiesMendsItOrFails() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      var random = new SplittableRandom(1);
      String day =
          "policy,draw\n" + InOwnFolders.lines(30_000, row -> "P" + row + "," + random.nextLong());
      sync(farm, day).expect(0);
      long chunk = farm.objects().first();
      farm.ok("local", "down", "cluster");
      Files.delete(farm.copy(0, chunk));
      Files.delete(farm.copy(1, chunk));
      Samples.text(
          folder.resolve("cluster/tuning.properties"),
          "version = 1\n0.disk_allowance_bytes = 80000\n1.disk_allowance_bytes = 80000\n");
      farm.up();
      Farm.eventually("the last copy can be read", () -> farm.run("cat", "/t").status() == 0);
      if (sync(farm, day, "--verify", "--timeout=10s").status() == 0) {
        List<Integer> holders = farm.holders(chunk);
        assertThat(holders).withFailMessage("sync succeeded with copies on %s", holders).hasSize(3);
      }
    }
  }

  @Test
  void aRenameIsCaughtWhileTheOldFileIsOutOfReach() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      Path draft = Samples.text(folder.resolve("days/2023-03-01/draft.csv"), ROWS);
      farm.ok("sync", "days", "/days", "--settle=0s");
      for (long object : farm.objects()) {
        for (int holder : farm.holders(object)) {
          Files.delete(farm.copy(holder, object));
        }
      }
      Files.move(draft, draft.resolveSibling("signed.csv"));

      assertThat(farm.refused("sync", "days", "/days", "--settle=0s")).contains("renamed");
    }
  }

  @Test
  void aRepeatAlsoWaitsUntilThreePcsHaveTheNames() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      // Past this limit on a file's size, a PC takes small chunks and tags but can't add to its
      // log.
      var random = new SplittableRandom(1);
      for (int each = 0; each < 400; each++) {
        Files.createDirectories(
            folder
                .resolve("padding")
                .resolve(random.longs(12).mapToObj(Long::toHexString).collect(joining())));
      }
      farm.ok("put", "padding", "/padding");
      farm.ok("put", Samples.text(folder.resolve("first"), "on all three\n"), "/first");
      String pid =
          Files.readString(folder.resolve("cluster/pids/" + (farm.leader() + 1) % 3)).strip();
      Samples.text(folder.resolve("export/2023-03-01.csv"), ROWS);
      var export = new LocalFolder(folder.resolve("export"), Links.REFUSE);
      var listings = new AtomicInteger();
      SyncSource fillingTheDisk =
          () -> {
            // The second listing comes between the last chunk and the commit.
            if (listings.incrementAndGet() == 2) {
              assertThatCode(
                      () ->
                          new Deskfarm(
                                  Path.of("prlimit"),
                                  folder,
                                  Map.of(),
                                  "--pid",
                                  pid,
                                  "--fsize=20000")
                              .await()
                              .expect(0))
                  .doesNotThrowAnyException();
            }
            return export.list();
          };
      try (Cluster client = farm.connect()) {
        SyncRun run = Syncs.listed(client, fillingTheDisk, "/t", SyncOptions.Missing.KEEP);
        var first = new FutureTask<>(() -> run.run(Progress.IGNORED, _ -> {}));
        Thread.ofPlatform().daemon().start(first);
        Farm.eventually(
            "two PCs have the name", () -> farm.run("ls", "/t", "--timeout=3s").status() == 0);
        assertThat(first.state()).isNotEqualTo(Future.State.SUCCESS);
        first.cancel(true);
      }
      for (int repeat = 0; repeat < 3; repeat++) {
        assertThat(farm.run("sync", "export", "/t", "--timeout=3s").status())
            .as("the repeat")
            .isNotZero();
      }
    }
  }

  @Test
  void chunksOfADayThatWasHeldBackAreNotAwaited() throws Exception {
    try (Farm farm = Farm.start(folder, 6)) {
      sync(farm, ROWS.substring(0, ROWS.length() - 10)).expect(1);
      for (int holder :
          farm.objects().stream().limit(1).flatMap(id -> farm.holders(id).stream()).toList()) {
        farm.awaitQuorumWithout(Set.of(holder));
        farm.peer(holder).leave(Duration.ZERO);
      }
      farm.ok("put", Samples.text(folder.resolve("probe"), "there is room\n"), "/probe");
      sync(farm, ROWS).expect(0);
      assertThat(farm.ok("cat", "/t").out()).isEqualTo(ROWS);
    }
  }

  private Deskfarm.Result sync(Farm farm, String day, String... options) throws Exception {
    Samples.text(folder.resolve("export/2023-03-01.csv"), day);
    return farm.run(
        Stream.concat(Stream.of("sync", "export", "/t", "--settle=0s"), Stream.of(options))
            .toArray());
  }
}
