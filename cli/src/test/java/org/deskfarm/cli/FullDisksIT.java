package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four peers, with 48 MB among them. */
final class FullDisksIT {
  @TempDir Path folder;

  @Test
  void roomGoesToWhatNeedsItAndAJobThatHasNoneSaysSo() throws Exception {
    Path cluster = Files.createDirectory(folder.resolve("cluster"));
    Samples.text(
        cluster.resolve("tuning.properties"), "version = 1\ndisk_allowance_bytes = 12000000\n");
    try (Farm farm = Farm.start(folder, 4)) {
      Path huge = Samples.random(folder.resolve("huge"), 30_000_000);
      assertThat(farm.refused("put", huge, "/huge", "--chunk-size=200kB")).contains("no room");
      Farm.eventually(
          "the refused put's room is free",
          () -> farm.ok("df", "--json").number("used_bytes") == 0);

      // With a fourth copy of this, no disk has room for the output of a job.
      farm.ok(
          "put", Samples.random(folder.resolve("old"), 7_000_000), "/old", "--chunk-size=200kB");
      farm.ok("put", Samples.text(folder.resolve("in"), "a\n"), "/in");
      farm.awaitProtection();
      String noise = "--mapper=sh -c 'cat; head -c 5500000 /dev/urandom | base64'";
      farm.ok("stream", noise, "--reducers=0", "--input=/in", "--output=/first");

      Deskfarm job =
          farm.begin("stream", noise, "--reducers=0", "--input=/in", "--output=/second", "--json");
      Farm.eventually(
          "the command tells of the stall",
          () -> job.err().contains("is waiting, because its output can't be stored"));
      farm.ok("rm", "--purge", "/old");
      assertThat(job.await().expect(0).number("output_bytes")).isGreaterThan(5_000_000);
    }
  }
}
