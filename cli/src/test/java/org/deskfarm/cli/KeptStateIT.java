package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.schema.Judgements;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What each release left on a cluster's disks, kept by {@code tools/keep-state}, opens whole. */
final class KeptStateIT {

  @TempDir Path folder;

  /** Two clusters from one archive have the same keys and addresses, and would join each other. */
  private FileChannel turn;

  @AfterEach
  void endTurn() throws IOException {
    if (turn != null) {
      turn.close();
    }
  }

  /**
   * What this release kept is for later ones: its office has switched, and its maps still count.
   */
  static List<Path> archives() throws IOException {
    String own = "deskfarm-" + Releases.own().getVersion();
    try (Stream<Path> files = Files.list(Path.of("src/test/kept").toAbsolutePath())) {
      return files.filter(each -> !each.getFileName().toString().startsWith(own)).sorted().toList();
    }
  }

  /** Their seats' logs differ in length, and that of peer 0 ends with entries that no other has. */
  static List<Path> powerCuts() throws IOException {
    return archives().stream()
        .filter(each -> each.toString().endsWith("-power-cut.tar.gz"))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("archives")
  void filesTrashUsersAndJobsAreAllThere(Path archive) throws Exception {
    try (Farm farm = Farm.start(folder, unpack(archive))) {
      requireFiles(farm);
      requireLastChange(farm);
      if (Files.exists(folder.resolve("expected/table"))) {
        assertThat(farm.ok("admin", "policy").out()).containsPattern("owner_idle_seconds +77");
        farm.ok("admin", "policy", "paused=false");
        requireTable(farm);
        requireQueries(farm);
        requireRightsAndQuota(farm);
        requireBackup(farm);
      }

      Deskfarm.Result resumed = farm.ok("job", "wait", expected("unfinished-job"), "--json");
      // Another release may have read the input differently.
      assertThat(resumed.number("finished_maps_rerun")).isPositive();
      assertThat(farm.ok("cat", "/lines").out().strip()).isEqualTo(expected("lines"));

      if (Files.exists(folder.resolve("expected/failed-job"))) {
        farm.ok("job", "retry", expected("failed-job"));
        assertThat(farm.ok("cat", "/retried").out().strip()).isEqualTo(expected("lines"));
        assertThat(farm.ok("ls", "/state").out()).startsWith("state");
      }

      if (Files.exists(folder.resolve("expected/reusing-job"))) {
        Deskfarm.Result reusing = farm.ok("job", "wait", expected("reusing-job"), "--json");
        assertThat(reusing.number("reused_input_bytes")).isZero();
        assertThat(farm.ok("cat", "/second-night").out().strip()).isEqualTo(expected("lines"));
        farm.ok("job", "wait", expected("waiting-job"));
        assertThat(farm.ok("cat", "/follower").out().strip()).isEqualTo(expected("lines"));
      }

      Deskfarm.Result again =
          farm.ok(
              "run",
              "risk",
              "--input",
              "/files/claims",
              "--output",
              "/again",
              "--reducers",
              2,
              "--incremental",
              "/state",
              "--json");
      assertThat(again.number("reused_input_bytes")).isZero();
      farm.ok("run", "risk", "--input", "/files/claims", "--output", "/plain", "--reducers", 2);
      assertThat(farm.lines("/plain")).isEqualTo(farm.lines("/risk"));
      assertThat(farm.lines("/again")).isEqualTo(farm.lines("/risk"));
      if (!Files.exists(folder.resolve("expected/table"))) {
        requireOldFilesOpenUntilClosed(farm);
      } else {
        requireJudgedAgain(farm, "/files/claims");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("powerCuts")
  void aRecoveryOpensTheOneLogThatIsLeft(Path archive) throws Exception {
    try (var farm = new Farm(folder, unpack(archive))) {
      recoverWithout(farm, "[1-7]/seat 0/seat/catalogue-copy");
      requireFiles(farm);
      requireLastChange(farm);
    }
  }

  /** The keeper was made a member before the last change. Those of 0.1.0 lagged much further. */
  @ParameterizedTest
  @MethodSource("powerCuts")
  void aRecoveryOpensAKeepersCopy(Path archive) throws Exception {
    assumeThat(archive.toString()).doesNotContain("0.1.0");
    try (var farm = new Farm(folder, unpack(archive))) {
      recoverWithout(farm, "*/seat/log");

      if (!archive.toString().contains("0.2.0")) {
        var found = new StringBuilder();
        for (String name : List.of("/last-change", "/moved-*")) {
          found
              .append(farm.run("cat", name).out())
              .append(farm.run("cat", "/recovered" + name).out());
        }
        assertThat(found.toString().strip())
            .as("the last put, which has tags")
            .isEqualTo(expected("last-change"));
      }
      requireFiles(farm);
    }
  }

  private static void requireOldFilesOpenUntilClosed(Farm farm) throws Exception {
    farm.ok("user", "add", "newcomer");
    String newcomer = "--profile=newcomer.profile";
    farm.ok(newcomer, "cat", "/files", "/risk", "/trashed.txt");
    farm.refused(newcomer, "cat", "/plain");
    farm.ok("unshare", "/files", "--with=everyone");
    farm.ok("run", "risk", "--input=/files/claims", "--output=/risk", "--replace");
    farm.refused(newcomer, "cat", "/risk");
    farm.ok("unshare", "/", "--with=everyone");
    assertThat(farm.ok(newcomer, "ls").out()).isEmpty();
  }

  private void requireTable(Farm farm) throws Exception {
    for (String name : List.of("table", "table@before")) {
      Path copy = Files.createTempDirectory(folder, "got").resolve(name);
      farm.ok("get", "/" + name, copy);
      tool("diff", "-r", "expected/" + name, copy);
    }
    assertThat(farm.ok("describe", "/table").out()).contains("DECIMAL(9,2)");
    farm.ok("describe", "/table@before");
    requireJudgedAgain(farm, "/table");
    requireJudgedAgain(farm, "/table@before");
  }

  private static void requireJudgedAgain(Farm farm, String path) throws Exception {
    try (var cluster = farm.connect()) {
      assertThat(cluster.names().open(path).getFilesList())
          .isNotEmpty()
          .allMatch(file -> Judgements.isCurrent(file.getManifest()));
    }
  }

  private void requireQueries(Farm farm) throws Exception {
    farm.ok("job", "wait", expected("unfinished-query"));
    assertThat(farm.lines("/query")).containsExactly("15000000");
    assertThat(farm.ok("sql", "SELECT paid FROM '/total'").out().lines())
        .containsExactly("paid", "24000.25");

    String files = farm.ok("ls", "/table", "--json").out();
    farm.ok("sync", "expected/table", "/table", "--keep-options", "--settle", 0);
    assertThat(farm.ok("ls", "/table", "--json").out()).isEqualTo(files);

    Deskfarm.Result lookUp =
        farm.ok("sql", "FROM '/table' WHERE policy = 'P1-77'", "--output", "/one", "--json");
    assertThat(farm.lines("/one")).containsExactly("P1-77,1.00");
    assertThat(lookUp.number("scanned_bytes")).as("with the index").isLessThan(30_000);
  }

  private static void requireRightsAndQuota(Farm farm) throws Exception {
    // A kept profile would expire. Rights belong to the name.
    farm.ok("user", "revoke", "member");
    farm.ok("user", "add", "member");
    String member = "--profile=member.profile";
    farm.ok(member, "cat", "/table");
    assertThat(farm.refused(member, "cat", "/table@before")).contains("is not shared");
    assertThat(farm.refused(member, "put", "expected/table", "/copy")).contains("quota");
  }

  private void requireBackup(Farm farm) throws Exception {
    try (Farm fresh = Farm.start(Files.createDirectory(folder.resolve("restored")), 3)) {
      fresh.ok("admin", "restore", "../expected/backup", "--authority", "../cluster/authority.pem");
      requireTable(fresh);
      tool("cp", "-R", "expected/backup", "inherited");
      assertThat(fresh.ok("admin", "backup", "../inherited").err()).contains(" 0 B copied");
    }
    assertThat(farm.ok("admin", "backup", "expected/backup", "--verify").err())
        .doesNotContain("damaged");
    assertThat(farm.ok("admin", "backup", "expected/backup", "--prune").err())
        .contains(" 0 B copied");
    assertThat(folder.resolve("expected/backup/catalogues").toFile().list()).hasSize(1);
  }

  private void recoverWithout(Farm farm, String destroyed) throws Exception {
    tool("sh", "-c", "cd cluster/peers && rm -rf " + destroyed);
    farm.launchAll();
    Farm.eventually(
        "all answer",
        () -> farm.run("admin", "recover", "--dry-run").out().contains("8 peers answered"));
    farm.ok("admin", "recover");
  }

  /** Returns the number of peers. */
  private int unpack(Path archive) throws Exception {
    Path lock = Path.of(System.getProperty("java.io.tmpdir"), archive.getFileName() + ".lock");
    turn = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    var _ = turn.lock();
    tool("tar", "-xzf", archive);
    try (Stream<Path> peers = Files.list(folder.resolve("cluster/peers"))) {
      return (int) peers.count();
    }
  }

  private void requireLastChange(Farm farm) throws Exception {
    if (Files.exists(folder.resolve("expected/last-change"))) {
      assertThat(farm.ok("cat", "/last-change").out().strip()).isEqualTo(expected("last-change"));
    }
  }

  private void requireFiles(Farm farm) throws Exception {
    farm.ok("trash", "restore", "/trashed.txt");
    for (String name : List.of("files", "risk", "trashed.txt")) {
      farm.ok("get", "/" + name, name);
      tool("diff", "-r", "expected/" + name, name);
    }
    assertThat(farm.ok("fsck", "--json").number("corrupt")).isZero();
    assertThat(farm.ok("user", "list").out()).contains("analyst").doesNotContain("former");
    assertThat(farm.ok("admin", "changes").out()).containsPattern("revoke.*former");
    assertThat(farm.ok("job", "list").out()).containsPattern("committed.*nightly");
  }

  private String expected(String name) throws IOException {
    return Files.readString(folder.resolve("expected").resolve(name)).strip();
  }

  private void tool(String program, Object... arguments) throws Exception {
    new Deskfarm(Path.of(program), folder, Map.of(), arguments).await().expect(0);
  }
}
