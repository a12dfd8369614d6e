package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.schema.Judgements;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What each release left on a cluster's disks, kept by {@code tools/keep-state}, opens whole. */
final class KeptStateIT extends KeptCluster {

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
        requireDeclaredTable(farm);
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

  /** It fails if a format has changed since this release's own state was kept. */
  @Test
  void thisReleaseOpensWhatItKept() throws Exception {
    try (Farm farm = Farm.start(folder, unpack(ownPowerCut()))) {
      requireFiles(farm);
      requireLastChange(farm);
      farm.ok("admin", "policy", "paused=false");
      farm.ok("job", "cancel", expected("unfinished-query"));
      requireDeclaredTable(farm);
    }
  }

  /** Releases before 0.6.0 have none. */
  private void requireDeclaredTable(Farm farm) throws Exception {
    Path loads = folder.resolve("expected/loads");
    if (!Files.exists(loads)) {
      return;
    }
    // Neither may add a row: the file has been loaded, and the key erased.
    farm.ok("sync", loads, "/book", "--settle", 0);
    farm.ok("sql", "INSERT INTO '/book' VALUES ('P7', 1)");
    assertThat(total(farm, "'/book'")).isEqualTo("98,99.50");
    assertThat(total(farm, "'/book' WHERE policy = 'P8'")).isEqualTo("1,2.50");
    assertThat(total(farm, "'/book@loaded'")).isEqualTo("99,99.00");
    assertThat(total(farm, "'/large'")).isEqualTo("1,2.50");
    assertThat(total(farm, "'/parquet'")).isEqualTo("98,99.50");
  }

  private static String total(Farm farm, String rows) throws Exception {
    return farm.ok("sql", "SELECT count(*), sum(paid) FROM " + rows).out().lines().toList().get(1);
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
      requireDeclaredTable(fresh);
    }
    assertThat(farm.ok("admin", "backup", "expected/backup", "--verify").err())
        .doesNotContain("damaged");
    assertThat(farm.ok("admin", "backup", "expected/backup", "--prune").err())
        .contains(" 0 B copied");
    assertThat(folder.resolve("expected/backup/catalogues").toFile().list()).hasSize(1);
  }
}
