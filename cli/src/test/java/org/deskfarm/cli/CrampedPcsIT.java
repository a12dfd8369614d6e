package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.net.PeerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** PCs that are short of disk or memory, for a while or for good. */
final class CrampedPcsIT {
  @TempDir Path folder;

  @Test
  void aTaskThatHasNoRoomForItsLibrariesIsNotTheJobsFault() throws Exception {
    tune("prefix = prlimit --fsize=400000");
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", Samples.text(folder.resolve("in"), "claim\n".repeat(20_000)), "/in");
      Deskfarm job =
          farm.begin(
              "stream", "--mapper=cat", "--reducer=cat", "--input=/in", "--output=/out", "--json");
      try {
        // It may commit, wait for room, or fail after as many tries as a faulty PC is given.
        if (job.process.waitFor(Duration.ofSeconds(20)) && job.await().status() != 0) {
          assertThat(job.await().number("failed_attempts"))
              .as(job.err())
              .isGreaterThanOrEqualTo(20);
        }
      } finally {
        job.process.destroyForcibly();
      }
    }
  }

  @Test
  void parityIsServedOnceTheTemporaryFolderHasRoomAgain() throws Exception {
    Path temporary = Files.createDirectory(folder.resolve("temporary"));
    tune("java_options = -Djava.io.tmpdir=" + temporary);
    try (Farm farm = Farm.start(folder, 7)) {
      farm.ok("put", Samples.random(folder.resolve("in"), 1_600_000), "/in", "--chunk-size=200kB");
      farm.awaitProtection();
      farm.close();
      farm.up();
      Folders.delete(temporary);
      Files.createFile(temporary);
      long chunk;
      try (Cluster client = farm.connect()) {
        chunk =
            client.names().open("/in").getFiles(0).getManifest().getChunks(0).getObject().getId();
      }
      for (int peer : farm.holders(chunk)) {
        Files.delete(farm.copy(peer, chunk));
      }
      farm.run("cat", "/in");

      Files.delete(temporary);
      Files.createDirectory(temporary);
      Thread.sleep(5_000);

      assertThat(farm.ok("cat", "/in").outFile()).hasSameBinaryContentAs(folder.resolve("in"));
    }
  }

  @Test
  void aSmallJobGetsMemoryAsWellAsASlot() throws Exception {
    try (var office = new Rollout(Deskfarm.LAUNCHER, folder)) {
      office.ok(office.withPlace("a", "cluster", "init", "admin"));
      startWithMemoryForOneScript(office, "a");
      office.awaitPresent(1);
      String token = office.invite("--uses=2");
      for (String name : List.of("b", "c")) {
        office.join(name, token, "--laptop").expect(0);
        startWithMemoryForOneScript(office, name);
      }
      office.awaitPresent(3);
      office.ok("put", Samples.text(folder.resolve("big"), "a\n".repeat(20)), "/big");
      office.ok("put", Samples.text(folder.resolve("small"), "a\n"), "/small");
      office.ok(
          "stream",
          "--mapper=sleep 100",
          "--lines-per-map=1",
          "--reducers=0",
          "--input=/big",
          "--output=/big.out",
          "--detach");
      Thread.sleep(5_000);

      Process small =
          office.begin(
                  "stream",
                  "--mapper=cat",
                  "--priority=high",
                  "--reducers=0",
                  "--input=/small",
                  "--output=/small.out")
              .process;
      boolean ended = small.waitFor(Duration.ofSeconds(25));

      small.destroyForcibly();
      office.ok("job", "cancel", 1);
      assertThat(ended).as("the small job has ended").isTrue();
    }
  }

  private void tune(String line) throws IOException {
    Samples.text(folder.resolve("cluster/tuning.properties"), "version = 1\n" + line + "\n");
  }

  private static void startWithMemoryForOneScript(Rollout office, String name) throws IOException {
    Files.writeString(
        office.folder.resolve(name).resolve(PeerConfig.FILE),
        "\nslots = 3\nmemory_allowance_bytes = 2000000000\n",
        StandardOpenOption.APPEND);
    office.start(name);
  }
}
