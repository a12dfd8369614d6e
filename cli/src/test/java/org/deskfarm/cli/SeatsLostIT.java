package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.net.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What takes every seat at once. */
final class SeatsLostIT {
  @TempDir Path folder;

  @Test
  void aFileWhoseChunksSurviveCanBeRecovered() throws Exception {
    Path tree = folder.resolve("tree");
    Samples.random(Files.createDirectories(tree).resolve("large"), 300_000);
    Samples.text(tree.resolve("empty"), "");
    for (String name : List.of("a", "b/c", "b/d")) {
      Samples.text(tree.resolve(name), name + "\n");
    }
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", tree.resolve("large"), "/torn", "--chunk-size=100KB");
      long torn;
      try (Cluster cluster = farm.connect()) {
        torn =
            cluster
                .names()
                .open("/torn")
                .getFiles(0)
                .getManifest()
                .getChunks(1)
                .getObject()
                .getId();
      }
      farm.ok("put", "tree", "/tree", "--chunk-size=100KB");
      farm.ok("stream", "--mapper=cat", "--reducers=4", "--input=/tree/b", "--output=/out");
      farm.ok("get", "/out", "out");
      farm.ok("put", Samples.text(folder.resolve("claims"), "may\n"), "/claims");
      farm.close();
      for (int peer = 0; peer < 3; peer++) {
        Folders.delete(folderOf(peer).resolve("seat"));
        Files.delete(farm.copy(peer, torn));
      }
      farm.launchAllAndAwaitPorts();
      Thread.sleep(5_000);

      assertThat(farm.ok("admin", "recover").out()).contains("came back", "left out: /torn");

      assertThat(farm.ok("cat", "/recovered/claims").out()).isEqualTo("may\n");
      farm.ok("get", "/recovered", "recovered");
      for (String name : List.of("tree", "out")) {
        assertThat(Samples.contents(folder.resolve("recovered").resolve(name)))
            .isEqualTo(Samples.contents(folder.resolve(name)));
      }
      farm.ok("mv", "/recovered/claims", "/claims");
      assertThat(farm.ok("cat", "/claims").out()).isEqualTo("may\n");

      assertThat(farm.ok("fsck").out()).contains("no name refers to");
      farm.ok("admin", "recover", "--discard-unnamed");
      farm.ok("rm", "-r", "--purge", "/*");
      Farm.eventually("the disks are empty", () -> farm.objects().isEmpty());
    }
  }

  @Test
  void whatARevokedLeaderSealedIsSealedAgainAndOtherwiseNotBelieved() throws Exception {
    try (Farm farm = Farm.start(folder, 12)) {
      Farm.eventually("the seats are filled", () -> farm.status().getStandbysCount() == 2);
      farm.ok("put", Samples.text(folder.resolve("claims"), "may\n"), "/claims");
      int revoked = farm.leader();
      ClusterStatus before = farm.status();
      int keeper =
          IntStream.range(0, 12)
              .filter(peer -> Files.exists(copyOn(peer)) && !isMember(before, peer))
              .filter(peer -> hasSealOf(copyOn(peer), revoked))
              .findFirst()
              .orElseThrow();
      byte[] oldCopy = Files.readAllBytes(copyOn(keeper));
      farm.awaitProtection();
      farm.peer(revoked).crash();
      farm.ok("peer", "revoke", revoked);

      Farm.eventually(
          "the keepers' copies and the tags are sealed again",
          () -> {
            ClusterStatus now = farm.status();
            return IntStream.range(0, 12)
                .filter(peer -> peer != revoked)
                .noneMatch(
                    peer ->
                        hasSealOf(folderOf(peer).resolve("store/tags"), revoked)
                            || (hasSealOf(copyOn(peer), revoked) && !isMember(now, peer)));
          });

      farm.close();
      for (int peer = 0; peer < 12; peer++) {
        Folders.delete(folderOf(peer).resolve("seat"));
      }
      Files.createDirectories(copyOn(keeper).getParent());
      Files.write(copyOn(keeper), oldCopy);
      farm.launchAllAndAwaitPorts();
      Thread.sleep(5_000);

      assertThat(farm.refused("admin", "recover")).contains("revoked", "--trust-revoked");
      farm.ok("admin", "recover", "--trust-revoked");
      Farm.eventually("it reads", () -> farm.run("cat", "/claims").out().equals("may\n"));
    }
  }

  private Path folderOf(int peer) {
    return folder.resolve("cluster/peers/" + peer);
  }

  private Path copyOn(int peer) {
    return folderOf(peer).resolve("seat/catalogue-copy");
  }

  private static boolean isMember(ClusterStatus status, int peer) {
    return status.getSeatsList().contains("" + peer)
        || status.getStandbysList().contains("" + peer);
  }

  /** What is sealed carries its sealer's certificate. A file that is just being replaced counts. */
  private boolean hasSealOf(Path place, int sealer) {
    if (Files.notExists(place)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(place)) {
      String pem = Files.readString(folderOf(sealer).resolve(Credentials.FILE));
      String own = pem.split("-----(BEGIN|END) CERTIFICATE-----", -1)[1];
      var certificate = new String(Base64.getMimeDecoder().decode(own), ISO_8859_1);
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(certificate)) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException _) {
      return true;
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
      Samples.waitingScript(folder, folder.resolve("go"));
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
