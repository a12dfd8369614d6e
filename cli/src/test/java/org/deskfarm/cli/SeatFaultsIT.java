package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Profile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The coordinator on real processes, while its PCs go, come back, or are copied or destroyed. */
final class SeatFaultsIT {
  @TempDir Path folder;

  @Test
  void aClientThatWasOffWhileEverySeatMovedFindsTheCluster() throws Exception {
    Path file = Samples.random(folder.resolve("file"), 100_000);
    try (Farm farm = Farm.start(folder, 14)) {
      List<String> seats = farm.status().getSeatsList();
      Profile full = Profile.read(farm.profile());
      Path laptop = folder.resolve("laptop");
      new Profile(
              full.credentials(),
              full.peers().stream().filter(peer -> seats.contains(peer.getName())).toList())
          .write(laptop);
      farm.ok("--profile", laptop, "put", file, "/before");

      for (String seat : seats) {
        farm.awaitQuorumWithout(Set.of(Integer.valueOf(seat)));
        farm.peer(Integer.parseInt(seat)).crash();
      }

      farm.ok("--profile", laptop, "ls", "/before");
      farm.ok("--profile", laptop, "put", file, "/after");
      assertThat(farm.ok("--profile", laptop, "cat", "/after").outFile())
          .hasSameBinaryContentAs(file);
    }
  }

  @Test
  void theOfficeGoesDarkInMidJobAndReturnsInAnyOrder() throws Exception {
    var random = new Random(1);
    try (Farm farm = Farm.start(folder, 7);
        var job = new HeldJob(farm, folder)) {
      job.holdReducers(HeldJob.REDUCERS / 2);
      job.submit();
      job.awaitReducers(HeldJob.REDUCERS / 2);

      for (int night = 0; night < 3; night++) {
        farm.ok("put", Samples.text(folder.resolve("day"), night + "\n"), "/days/" + night);
        farm.ok("local", "down", "cluster");
        var order = new ArrayList<>(IntStream.range(0, 7).boxed().toList());
        Collections.shuffle(order, random);
        var trace = new StringBuilder("at_s,peer,event\n");
        for (int second = 0; second < order.size(); second++) {
          trace.append(second + "," + order.get(second) + ",join\n");
        }
        farm.ok("local", "churn", "cluster", Files.writeString(folder.resolve("dawn.csv"), trace));
        farm.up();
      }

      job.finish();
      assertThat(farm.lines("/days")).containsExactly("0", "1", "2");
    }
  }

  @Test
  void aClonedDiskNeverCountsAsAnotherCopy() throws Exception {
    Path file = Samples.random(folder.resolve("file"), 100_000);
    Path disk = folder.resolve("clone");
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", file, "/before", "--chunk-size", "10kB");
      farm.peer(2).crash();
      farm.peer(2).backUp(disk);
      farm.up();
      Process clone = startLike(2, disk);
      try {
        Path log = folder.resolve("clone.log");
        Farm.eventually(
            "the clone is refused", () -> Files.readString(log).contains("another process"));
        farm.ok("put", file, "/after", "--chunk-size", "10kB");
        farm.peer(0).crash();
        assertThat(farm.refused("put", file, "/never")).containsPattern("(three|3) copies");
        farm.up();

        // The clone takes the original's place, and must be given what it lacks.
        farm.peer(2).crash();
        Set<String> everything = objects(folder.resolve("cluster/peers/2"));
        Farm.eventually("the clone has caught up", () -> objects(disk).containsAll(everything));
        assertThat(farm.ok("cat", "/after").outFile()).hasSameBinaryContentAs(file);
      } finally {
        clone.destroyForcibly().waitFor();
      }
    }
  }

  /** Starts a running peer's command again, on another disk and port. */
  private Process startLike(int peer, Path disk) throws IOException {
    Path settings = disk.resolve(PeerConfig.FILE);
    String port = "port = " + ReservedPorts.on("127.0.0.1");
    Files.writeString(settings, Files.readString(settings).replaceAll("(?m)^port *=.*", port));
    String pid = Files.readString(folder.resolve("cluster/pids/" + peer)).strip();
    var command =
        new ArrayList<>(List.of(Files.readString(Path.of("/proc", pid, "cmdline")).split("\0")));
    command.set(command.size() - 1, disk.toString());
    return new ProcessBuilder(command)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("clone.log").toFile())
        .start();
  }

  private static Set<String> objects(Path disk) {
    return Set.of(disk.resolve("store/objects").toFile().list());
  }

  @Test
  void recoverBringsEverythingBackFromTheSeatsThatSurvive() throws Exception {
    try (Farm farm = Farm.start(folder, 5);
        var job = new HeldJob(farm, folder)) {
      assertThat(farm.refused("admin", "recover")).contains("nothing to recover");
      farm.ok("local", "down", "cluster");
      for (int peer = 0; peer < 3; peer++) {
        farm.peer(peer).wipe();
      }
      farm.launchAllAndAwaitPorts();
      farm.run("ls", "--timeout", 5).expect(3);

      assertThat(farm.ok("admin", "recover").out()).contains("log on peer", "Recovered");

      farm.up();
      job.submit();
      job.finish();
      farm.ok("fsck");
    }
  }

  @Test
  void recoverFindsACopyOfTheCatalogueWhenEverySeatAndStandbyIsDestroyed() throws Exception {
    Path file = Samples.random(folder.resolve("file"), 100_000);
    try (Farm farm = Farm.start(folder, 10)) {
      Farm.eventually("the seats are filled", () -> farm.status().getStandbysCount() == 2);
      ClusterStatus status = farm.status();
      farm.ok("put", file, "/file");
      List<String> members =
          Stream.concat(status.getSeatsList().stream(), status.getStandbysList().stream()).toList();
      // The keeper goes first, or it could be made a standby as the members go.
      for (int peer :
          IntStream.range(0, 10)
              .boxed()
              .sorted(Comparator.comparing(number -> members.contains("" + number)))
              .toList()) {
        farm.peer(peer).crash();
      }
      farm.ok("local", "down", "cluster");
      for (String member : members) {
        Folders.delete(folder.resolve("cluster/peers/" + member + "/seat"));
      }
      farm.launchAllAndAwaitPorts();
      farm.run("ls", "--timeout", 5).expect(3);

      assertThat(farm.ok("admin", "recover").out()).contains("sealed copy", "Recovered");

      farm.up();
      assertThat(farm.ok("cat", "/file").outFile()).hasSameBinaryContentAs(file);
      farm.ok("put", file, "/after");
    }
  }

  @Test
  void peersWithoutSeatsRestoreAnOfficeWhoseOnlyDesktopIsDestroyed() throws Exception {
    Path file = Samples.random(folder.resolve("file"), 100_000);
    try (var office = new Rollout(Deskfarm.LAUNCHER, folder)) {
      office.found("desktop");
      String token = office.invite("--uses", 3, "--no-seats");
      for (String name : List.of("a", "b", "c")) {
        office.add(name, token, "--laptop");
      }
      office.awaitPresent(4);
      office.ok("put", file, "/file");
      office.kill("desktop");
      assertThat(office.refused("admin", "recover")).contains("cluster add-desktop");

      office.ok(office.withPlace("spare", "cluster", "add-desktop", "admin"));
      office.start("spare");
      Contact spare = PeerConfig.read(folder.resolve("spare")).contact();
      Farm.eventually(
          "the office is recovered",
          () ->
              office
                  .run("admin", "recover", "--peer", spare.getHost() + ":" + spare.getPort())
                  .out()
                  .contains("Recovered"));

      assertThat(office.ok("cat", "/file").outFile()).hasSameBinaryContentAs(file);
      office.add("d", office.invite("--seats"), "--desktop");
      office.awaitPresent(5);
    }
  }
}
