package org.deskfarm.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.PolicyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One person runs an office from the release package: three servers, and a PC with an owner. */
class PolicyIT {
  private static final List<String> ALL = List.of("a", "b", "c", "desk");

  @TempDir static Path folder;
  private static Rollout office;
  private static Cluster cluster;
  private static Path away;

  @BeforeAll
  static void rollOut() throws Exception {
    office = new Rollout(Rollout.install(folder), Files.createDirectory(folder.resolve("office")));
    office.found("a");
    cluster = office.connect("admin/profile");
    String token = office.invite("--seats", "--uses", 2);
    office.add("b", token, "--desktop");
    office.add("c", token, "--desktop");

    office.ok("admin", "policy", "owner_idle_seconds=0");
    assertThat(office.join("desk", office.invite(), "--desktop").expect(0).err())
        .contains("never holds a seat", "--seats");
    away = Files.createFile(folder.resolve("away"));
    Files.writeString(
        office.folder.resolve("desk").resolve(PeerConfig.FILE),
        "owner = desktop\nowner_command = test -e '%s'\n".formatted(away),
        APPEND);
    office.start("desk");
    office.awaitPresent(4);
    office.ok("put", Samples.text(folder.resolve("in"), "a\tb\n".repeat(800)), "/in");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    office.close();
  }

  @Test
  void aPauseStopsRunningTasksAndJobsCarryOnAfterIt() throws Exception {
    Path gate = folder.resolve("gate");
    Samples.waitingScript(office.folder, gate);
    List<ProcessHandle> shift =
        office.process("desk").process.children().filter(PolicyIT::isPeer).toList();
    Deskfarm running = stream("/first");
    Farm.eventually("a script runs", () -> scripts() > 0);

    office.ok("admin", "policy", "paused=true");
    awaitSlots(0, 0, 0, 0);
    Farm.eventually("no script runs", () -> scripts() == 0);
    Files.createFile(gate);
    Deskfarm later = stream("/second");
    Farm.eventually("both jobs wait", () -> cluster.status().getRunningJobs() == 2);
    assertThat(office.ok("status").out()).contains("paused=false");
    assertThat(office.ok("cat", "/in").out().lines()).hasSize(800);
    assertThat(cluster.status().getRunningJobs()).isEqualTo(2);

    office.ok("admin", "policy", "paused=");
    running.await().expect(0);
    later.await().expect(0);
    for (String output : List.of("/first", "/second")) {
      assertThat(office.ok("cat", output).out().lines()).hasSize(800).containsOnly("a\tb");
    }
    assertThat(cluster.jobs().status(1).getFigures().getFailedAttempts())
        .as(office.ok("job", "logs", 1).out())
        .isZero();
    assertThat(shift).hasSize(1).allMatch(ProcessHandle::isAlive);
    assertThat(office.ok("admin", "changes").out()).contains("set policy paused=true");
  }

  @Test
  void hoursAllowancesAndServingAreFollowed() throws Exception {
    office.ok("admin", "policy", "working_hours=Mon-Sun 00:00-24:00", "disk_allowance_bytes=500MB");
    awaitSlots(1, 1, 1, 0);
    Farm.eventually(
        "each has less room",
        () ->
            present(peer -> peer.getDisk().getFreeBytes()).values().stream()
                .allMatch(free -> free <= 500_000_000));

    office.ok(
        "admin", "policy", "working_hours=", "disk_allowance_bytes=", "serve_while_busy=true");
    awaitSlots(1, 1, 1, 1);
    Farm.eventually(
        "its caretaker can tell",
        () -> PolicyFile.read(office.folder.resolve("desk")).servesWhileBusy(false));
    Files.delete(away);
    awaitSlots(1, 1, 1, 0);
    assertThat(present(peer -> peer.getInfo().getTaskMemoryBytes()).get("desk"))
        .as("the memory that jobs may wait for")
        .isPositive();
    office.ok("admin", "policy", "serve_while_busy=seats");
    Farm.eventually("it stands aside", () -> !present(peer -> peer).containsKey("desk"));
    Files.createFile(away);
    awaitSlots(1, 1, 1, 1);
  }

  @Test
  void aMistakeOrAnAnalystChangesNothing() throws Exception {
    String before = office.ok("admin", "policy", "--json").out();
    assertThat(office.run("admin", "policy", "paused=true", "slots=many").expect(2).err())
        .contains("slots must be a whole number");
    office.ok("user", "add", "ann");
    assertThat(office.refused("--profile=ann.profile", "admin", "policy", "paused=true"))
        .contains("administrator");
    assertThat(office.ok("admin", "policy", "--json").out()).isEqualTo(before);
  }

  @Test
  void pcsJoinByTheirSubnetAreReimagedAndAreRevokedTogether() throws Exception {
    Path table = Samples.text(folder.resolve("subnets"), "127.0.9.0/24,9,9a\n127.0.0.3/32,7,7b\n");
    office.ok("admin", "policy", "--subnets", table);
    Farm.eventually(
        "a running PC has moved",
        () -> "7b".equals(present(peer -> peer.getInfo().getSwitchName()).get("b")));

    String token = office.invite("--uses", 2);
    assertThat(joinAt("127.0.8.1", "lab-1", token).expect(2).err()).contains("--floor");
    joinAt("127.0.9.1", "lab-1", token).expect(0);
    assertThat(joinAt("127.0.9.1", "lab-1", token).expect(0).err()).contains("already joined");
    joinAt("127.0.9.2", "lab-2", token).expect(0);
    office.start("lab-1");
    office.start("lab-2");
    office.awaitPresent(6);
    assertThat(office.listed("name", "--floor", 9)).containsOnlyKeys("lab-1", "lab-2");

    String rejoin = office.invite("--rejoin");
    assertThat(joinAt("127.0.9.3", "twin", rejoin, "lab-2").expect(1).err()).contains("running");
    Instant killed = Instant.now();
    office.kill("lab-1");
    office.awaitPresent(5);
    assertThat(Instant.parse(office.listed("last_seen").get("lab-1")))
        .isBetween(killed.minusSeconds(60), Instant.now());
    Files.move(office.folder.resolve("lab-1"), office.folder.resolve("old-disk"));
    assertThat(joinAt("127.0.9.1", "lab-1", office.invite()).expect(1).err()).contains("--rejoin");
    joinAt("127.0.9.1", "lab-1", rejoin).expect(0);
    office.run("peer", "run", "--folder", "old-disk").expect(4);
    office.start("lab-1");
    office.awaitPresent(6);

    assertThat(office.refused("peer", "revoke", "*", "--yes")).contains("seat");
    assertThat(office.run("peer", "revoke", "--floor", 9).expect(2).out()).contains("lab-2");
    office.awaitPresent(6);
    office.ok("peer", "revoke", "--floor", 9, "--yes");
    office.process("lab-1").await().expect(4);
    office.process("lab-2").await().expect(4);
    assertThat(office.listed("name", "--state", "present")).containsOnlyKeys(ALL);
    assertThat(office.ok("cat", "/in").out().lines()).hasSize(800);
  }

  private static Deskfarm.Result joinAt(String host, String name, String token) throws Exception {
    return joinAt(host, name, token, name);
  }

  private static Deskfarm.Result joinAt(String host, String disk, String token, String name)
      throws Exception {
    String words =
        "peer join %s --desktop --folder %s --name %s --host %s --listen %4$s --port %d --disk 2GB --slots 1 --no-owner"
            .formatted(token, disk, name, host, ReservedPorts.on(host));
    return office.run((Object[]) words.split(" "));
  }

  private static Deskfarm stream(String output) throws Exception {
    return office.begin(
        "stream",
        "--mapper",
        "sh wait.sh",
        "--files",
        "wait.sh",
        "--maps",
        8,
        "--memory",
        "100MB",
        "--input",
        "/in",
        "--output",
        output);
  }

  private static long scripts() {
    return ALL.stream()
        .flatMap(name -> office.process(name).process.descendants())
        .filter(child -> child.info().commandLine().orElse("").endsWith("wait.sh"))
        .count();
  }

  private static boolean isPeer(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("java");
  }

  private static void awaitSlots(Integer... slots) throws Exception {
    Farm.eventually(
        "the PCs have these slots: " + List.of(slots),
        () ->
            List.copyOf(present(peer -> peer.getInfo().getSlots()).values())
                .equals(List.of(slots)));
  }

  private static <T> Map<String, T> present(Function<PeerStatus, T> figure) throws Exception {
    Map<String, T> figures = new TreeMap<>();
    cluster.status().getPeersList().stream()
        .filter(peer -> peer.getPresence() == Presence.PRESENT)
        .forEach(peer -> figures.put(peer.getInfo().getContact().getName(), figure.apply(peer)));
    return figures;
  }
}
