package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What takes every seat at once. */
final class SeatsLostIT {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "file_lost_with_members_and_keepers",
      rank = Rank.LOST_DATA,
      summary =
          "A file is lost if every seat's log and every keeper's copy is destroyed, even though its"
              + " holders still have its bytes.",
      failsWith = "cat, /claims",
      seconds = 180)
  void aFileWhoseChunksSurviveCanBeRecovered() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", Samples.text(folder.resolve("claims"), "may\n"), "/claims");
      farm.close();
      for (int peer = 0; peer < 3; peer++) {
        Folders.delete(folder.resolve("cluster/peers/" + peer + "/seat"));
      }
      farm.launchAll();
      Thread.sleep(5_000);

      farm.run("admin", "recover");

      assertThat(farm.ok("cat", "/claims", "--timeout=5s").out()).isEqualTo("may\n");
    }
  }

  @Test
  void aFollowerWithALargeInputStarts() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      for (int day = 0; day < 8_000; day++) {
        Samples.text(folder.resolve("tree/%0200d/%0200d".formatted(day, day)), "");
      }
      farm.ok("put", "tree", "/tree");
      farm.ok("put", Samples.text(folder.resolve("in"), "a\n"), "/in");
      Samples.text(
          folder.resolve("wait.sh"),
          "until [ -e '%s/go' ]; do sleep 0.1; done; cat\n".formatted(folder));
      String first =
          farm.ok(
                  "stream",
                  "--files=wait.sh",
                  "--mapper=sh wait.sh",
                  "--input=/in",
                  "--output=/first",
                  "--detach")
              .out()
              .strip();
      farm.ok(
          "stream",
          "--mapper=cat",
          "--input=/tree",
          "--output=/second",
          "--detach",
          "--after",
          first);

      Files.createFile(folder.resolve("go"));
      Thread.sleep(15_000);

      assertThat(IntStream.range(0, 3).filter(peer -> farm.peer(peer).isRunning()).count())
          .as("seats that still run")
          .isEqualTo(3);
    }
  }
}
