package org.deskfarm.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.wire.Presence;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One PC of a real cluster has an owner, who is away for as long as a file exists. */
final class OwnerIT {
  private static final Duration PROMISE = Duration.ofSeconds(2);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOwnerGetsThePcBackAndTheJobCarriesOn(boolean serve) throws Exception {
    Path gate = folder.resolve("gate");
    Samples.waitingScript(folder, gate);
    Process logind = new ProcessBuilder("../tools/fake-logind", folder.toString()).start();
    try (Farm farm = Farm.start(folder, 4);
        Cluster cluster = farm.connect()) {
      farm.ok("put", Samples.text(folder.resolve("in"), "a\tb\n".repeat(800)), "/in");
      Process caretaker = giveAnOwner(farm, serve, logind.inputReader().readLine());
      try {
        Farm.eventually("it works", () -> slots(cluster) == 2);
        Deskfarm job =
            farm.begin(
                "stream",
                "--mapper",
                "sh wait.sh",
                "--files",
                "wait.sh",
                "--maps",
                16,
                "--memory",
                "100MB",
                "--input",
                "/in",
                "--output",
                "/out");
        Farm.eventually(
            "it has a script running",
            () -> caretaker.descendants().anyMatch(child -> commandOf(child).endsWith("wait.sh")));
        Farm.eventually("it stays awake", () -> inhibitor().equals("sleep deskfarm block"));
        List<ProcessHandle> ours = caretaker.descendants().toList();

        long start = System.nanoTime();
        Files.delete(away());
        Farm.eventually("they are gone", () -> ours.stream().allMatch(p -> commandOf(p).isEmpty()));
        assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(PROMISE);
        Farm.eventually("it stands aside", () -> slots(cluster) == (serve ? 0 : -1));
        Farm.eventually("it may sleep", () -> inhibitor().isEmpty());

        Files.createFile(gate);
        job.await().expect(0);
        assertThat(farm.lines("/out")).hasSize(800).containsOnly("a\tb");
        assertThat(cluster.jobs().status(1).getFigures().getFailedAttempts()).isZero();
        assertThat(inhibitor()).isEmpty();

        Files.createFile(away());
        Farm.eventually("it is back", () -> slots(cluster) == 2);
        caretaker.destroyForcibly();
        Farm.eventually("it goes with its caretaker", () -> slots(cluster) == -1);
      } finally {
        caretaker.destroyForcibly();
      }
    } finally {
      ProcessTree.kill(logind.toHandle());
    }
  }

  private Process giveAnOwner(Farm farm, boolean serve, String bus)
      throws IOException, InterruptedException {
    farm.peer(3).crash();
    Path peer = folder.resolve("cluster/peers/3");
    Files.writeString(
        peer.resolve("peer.properties"),
        "owner_idle_seconds = 0\nowner_command = test -e '%s'\nserve_while_busy = %s\n"
            .formatted(Files.createFile(away()), serve),
        APPEND);
    return new Deskfarm(
            folder, Map.of("DBUS_SYSTEM_BUS_ADDRESS", bus), "peer", "run", "--folder", peer)
        .process;
  }

  private String inhibitor() throws IOException {
    return Files.readString(folder.resolve("inhibitor"));
  }

  private Path away() {
    return folder.resolve("away");
  }

  /** Those of the owned PC, or -1 if it is not present. */
  private static int slots(Cluster cluster) throws IOException, InterruptedException {
    return cluster.status().getPeersList().stream()
        .filter(peer -> peer.getInfo().getContact().getName().equals("3"))
        .filter(peer -> peer.getPresence() == Presence.PRESENT)
        .mapToInt(peer -> peer.getInfo().getSlots())
        .findAny()
        .orElse(-1);
  }

  /** Empty once the process has no memory, even if nobody has reaped it yet. */
  private static String commandOf(ProcessHandle process) {
    return process.info().commandLine().orElse("");
  }
}
