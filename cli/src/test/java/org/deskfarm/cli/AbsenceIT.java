package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands do when peers are gone. */
final class AbsenceIT {
  @TempDir Path folder;

  @Test
  void anAcknowledgedPutSurvivesTheDeathOfEveryProcess() throws Exception {
    Path file = Samples.random(folder.resolve("file"), 3_000_000);
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", file, "/file", "--chunk-size", "100kB");
      for (int peer = 0; peer < 3; peer++) {
        farm.peer(peer).crash();
      }
      assertThat(farm.run("ls", "--timeout", 1).expect(3).err()).contains("did not answer");

      farm.up();

      assertThat(farm.ok("cat", "/file").outFile()).hasSameBinaryContentAs(file);
    }
  }

  @Test
  void aResumedPutSendsAgainWhatOnlyAbsentPeersHad() throws Exception {
    Path file = Samples.random(folder.resolve("file"), 20_000_000);
    try (Farm farm = Farm.start(folder, 7)) {
      Farm.eventually("five seats vote", () -> farm.status().getSeatsCount() == 5);
      Deskfarm put = farm.begin("put", file, "/file", "--chunk-size", "10kB");
      Farm.eventually("chunks arrive", () -> farm.status().getObjects() > 300);
      put.process.destroyForcibly().waitFor();
      List<String> seats = farm.status().getSeatsList();
      List<Integer> gone =
          farm.objects().stream()
              .limit(300)
              .map(farm::holders)
              .filter(
                  holders -> holders.stream().filter(peer -> seats.contains("" + peer)).count() < 3)
              .filter(holders -> holders.size() == 3)
              .findFirst()
              .orElseThrow();
      for (int peer : gone) {
        farm.peer(peer).crash();
      }

      farm.ok("put", file, "/file", "--chunk-size", "10kB", "--resume");

      assertThat(farm.ok("cat", "/file").outFile()).hasSameBinaryContentAs(file);
    }
  }

  @Test
  void twoPeersServeReadsButRefuseAPutAndOneStillGivesAStatus() throws Exception {
    Path file = Samples.random(folder.resolve("file"), 300_000);
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", file, "/before", "--chunk-size", "10kB");
      farm.peer(0).crash();

      assertThat(farm.refused("put", file, "/after")).containsPattern("(three|3) copies");
      farm.refused("ls", "/after");
      assertThat(farm.ok("cat", "/before").outFile()).hasSameBinaryContentAs(file);

      farm.peer(1).crash();
      JsonObject status = farm.ok("status", "--json").json().getAsJsonObject();
      assertThat(status.get("quorum").getAsBoolean()).isFalse();
      assertThat(status.getAsJsonArray("missing_seats").toString())
          .contains("0", "1")
          .doesNotContain("2");
    }
  }

  @Test
  void aWaitingJobCommandOutlastsAFullStop() throws Exception {
    Path gate = folder.resolve("gate");
    Samples.waitingScript(folder, gate);
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", Samples.text(folder.resolve("in"), "a\tb\n"), "/in");
      Deskfarm job =
          farm.begin(
              "stream",
              "--mapper",
              "sh wait.sh",
              "--files",
              "wait.sh",
              "--input",
              "/in",
              "--output",
              "/out",
              "--timeout",
              5);
      Farm.eventually("the job is submitted", () -> job.err().contains("submitted"));
      farm.ok("local", "down", "cluster");
      Farm.eventually("the command misses the cluster", () -> job.err().contains("still waiting"));

      farm.up();
      Files.createFile(gate);

      job.await().expect(0);
      assertThat(farm.lines("/out")).containsExactly("a\tb");
    }
  }
}
