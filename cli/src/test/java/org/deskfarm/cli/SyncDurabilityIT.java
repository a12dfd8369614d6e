package org.deskfarm.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code sync} succeeds when three PCs have all that it stores, and only then. */
final class SyncDurabilityIT {
  private static final String ROWS =
      "policy,town,premium\n" + InOwnFolders.lines(200, row -> row + ",Bath,640.25");

  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "sync_verify_passes_single_copy",
      rank = Rank.FALSE_REPORT,
      summary = "`sync --verify` exits 0 for a file that has fewer than three copies.",
      failsWith = "sync succeeded with copies on")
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
  @KnownBug(
      slug = "repeated_sync_acks_name_on_two",
      rank = Rank.FALSE_REPORT,
      summary =
          "The repeat of a `sync` that exited 3 exits 0 while only two PCs have its files' names.",
      failsWith = "the repeat")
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
      Set<Long> earlier = farm.objects();
      Samples.text(folder.resolve("export/2023-03-01.csv"), ROWS);
      Deskfarm first = farm.begin("sync", "export", "/t", "--settle=4s", "--timeout=3s");
      Farm.eventually(
          "three PCs have the day",
          () ->
              farm.objects().stream()
                  .anyMatch(id -> !earlier.contains(id) && farm.holders(id).size() == 3));
      // The chunk is in every log by then, and the commit is yet to come.
      Thread.sleep(1500);
      new Deskfarm(Path.of("prlimit"), folder, Map.of(), "--pid", pid, "--fsize=20000")
          .await()
          .expect(0);
      assumeThat(first.await().status()).as("the disk was full before the commit").isNotZero();
      for (int repeat = 0; repeat < 3; repeat++) {
        assertThat(farm.run("sync", "export", "/t", "--timeout=3s").status())
            .as("the repeat")
            .isNotZero();
      }
    }
  }

  @Test
  @KnownBug(
      slug = "sync_waits_for_chunks_it_gave_up",
      rank = Rank.HANG_OR_CRASH,
      summary =
          "After `sync` has held a bad day back, it refuses the mended day while the PCs that got"
              + " the bad one are off.",
      failsWith = "left during the put")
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
