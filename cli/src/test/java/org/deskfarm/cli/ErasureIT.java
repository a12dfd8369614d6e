package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Erased rows stay erased, and once nothing is said to remain, nothing does. */
final class ErasureIT {
  private static final int PEERS = 7;

  /** It sorts amid the other notes, so it is no part's least or greatest. */
  private static final String MARKER = "mErAsEdMaRkEr";

  private static final String COLUMNS = "id BIGINT, policy VARCHAR, note VARCHAR";
  private static final String SECRET = "policy IN ('p7', 'p8', 'p9')";

  @TempDir Path folder;

  @Test
  void noDiskHasAnErasedRowOnceNothingRemains() throws Exception {
    Path backup = folder.resolve("backup");
    try (Farm farm = Farm.start(folder, PEERS);
        var twins = new SqlTwins(farm, folder)) {
      var search = new DiskSearch(farm, MARKER, folder.resolve("cluster"), backup);
      twins.sql("CREATE TABLE '/book/claims' (" + COLUMNS + ") CLUSTER BY policy");
      twins.plain.run("CREATE TABLE '/book/claims' (" + COLUMNS + ")");
      load(twins, 1);
      search.keepKeys("/book/claims");
      twins.sql("UPDATE '/book/claims' SET id = id", "--one-task=2kB", "--reducers=8");
      search.keepKeys("/book/claims");
      twins.ok(List.of("snapshot", "create", "/book", "q1"));
      twins.plain.run("CREATE TABLE '/book@q1/claims' AS FROM '/book/claims'");
      load(twins, 2);
      assertThat(
              twins.change(
                  "DELETE FROM '/book/claims' WHERE policy = 'p9' OR id % 50 = 0", List.of()))
          .isTrue();
      twins.ok(List.of("snapshot", "create", "/book/claims", "q2"));
      twins.plain.run("CREATE TABLE '/book/claims@q2' AS FROM '/book/claims'");
      twins.ok(List.of("snapshot", "create", "/book/claims", "audit"));
      assertThat(twins.change("UPDATE '/book/claims' SET id = -id WHERE policy = 'p8'", List.of()))
          .isTrue();
      twins.sql("FROM '/book/claims' WHERE policy = 'p7'", "--output=/extract");
      twins.sql("FROM '/extract/*.csv'", "--output=/second-hand");
      twins.sql("CREATE TABLE '/copy' AS FROM '/book/claims'");
      twins.sql("INSERT INTO '/copy' VALUES (0, 'a', 'b')");
      farm.ok(
          "stream",
          "--input=/book/claims",
          "--output=/counted",
          "--incremental=/state",
          "--csv-columns=note",
          "--mapper=cat",
          "--reducer=wc -l",
          "--reducers=1");
      search.keepKeys("/book", "/book@q1", "/extract", "/second-hand", "/copy");
      farm.awaitProtection();
      assertThat(search.keepParity()).isPositive();
      farm.ok("admin", "backup", backup);
      assertThat(search.hits()).anyMatch(file -> file.startsWith(backup));

      int leader = farm.leader();
      int absent =
          IntStream.range(0, PEERS)
              .filter(peer -> peer != leader)
              .filter(peer -> hasAny(search, folder.resolve("cluster/peers/" + peer)))
              .findFirst()
              .orElseThrow();
      farm.awaitQuorumWithout(Set.of(leader, absent));
      farm.peer(absent).crash();
      twins.ok(
          List.of(
              "put",
              Samples.text(folder.resolve("keys.csv"), "policy\np7\np8\np9\n").toString(),
              "/keys.csv"));
      Deskfarm erase =
          farm.begin("table", "erase", "/book/claims", "--keys=/keys.csv", "--keep-in=audit");
      Farm.eventually(
          "an erasure runs",
          () ->
              !erase.process.isAlive() || twins.ok(List.of("job", "list")).contains("erase from"));
      farm.peer(leader).crash();
      assertThat(erase.await().expect(0).out())
          .isEqualTo(twins.plain.change("DELETE FROM '/book/claims' WHERE " + SECRET) + "\n");
      for (String version : List.of("/book@q1/claims", "/book/claims@q2")) {
        twins.plain.run("DELETE FROM '" + version + "' WHERE " + SECRET);
        twins.assertSameRows(version, List.of());
      }
      twins.assertSameRows("/book/claims", List.of());
      assertThat(erasures(twins).out())
          .contains(
              "/book/claims@audit",
              "/extract",
              "/second-hand",
              "/copy",
              "/counted",
              "PC " + absent,
              backup.toString())
          .doesNotContain("@q1", "@q2");

      // Nothing undoes it.
      assertThat(twins.run(List.of("snapshot", "restore", "/book/claims", "audit")).err())
          .contains("can't be restored");
      twins.ok(List.of("snapshot", "restore", "/book/claims", "q2"));
      twins.plain.run("CREATE OR REPLACE TABLE '/book/claims' AS FROM '/book/claims@q2'");
      assertThat(load(twins, 3)).contains("of erased keys left out");
      twins.plain.run("DELETE FROM '/book/claims' WHERE " + SECRET);
      assertThat(twins.sql("INSERT INTO '/book/claims' FROM '/book/claims@audit' WHERE " + SECRET))
          .isEqualTo("0\n");
      assertThat(twins.refused("UPDATE '/book/claims' SET policy = 'p7' WHERE id = 1"))
          .contains("was erased");
      assertThat(twins.refused("CREATE OR REPLACE TABLE '/book/claims' AS FROM '/copy'"))
          .contains("CLUSTER BY policy");
      twins.sql(
          "CREATE OR REPLACE TABLE '/book/claims' CLUSTER BY policy AS FROM '/book/claims' UNION"
              + " ALL FROM '/extract'");
      twins.sql(
          "MERGE INTO '/book/claims' USING '/extract' USING (id) WHEN NOT MATCHED THEN INSERT");
      twins.assertSameRows("/book/claims", List.of());

      twins.ok(List.of("table", "erase", "/book/claims", "--release=audit"));
      for (String output : List.of("/extract", "/second-hand", "/copy", "/counted")) {
        twins.ok(List.of("rm", "-r", "--purge", output));
      }
      twins.ok(List.of("trash", "empty", "/copy"));
      search.keepKeys("/book", "/book@q1", "/book/claims@q2", "/book/claims@audit");
      farm.ok("admin", "backup", backup, "--prune");
      Farm.eventually(
          "only the absent PCs remain", () -> erasures(twins).out().lines().count() <= 3);
      assertThat(erasures(twins).out()).contains("PC " + absent).doesNotContain("backup");
      assertThat(hasAny(search, folder.resolve("cluster/peers/" + absent))).isTrue();
      farm.up();
      Farm.eventually("nothing remains", () -> erasures(twins).status() == 0);
      assertThat(search.hits()).isEmpty();

      String rows = twins.sql("FROM '/book/claims' ORDER BY id");
      farm.recoverFromTags();
      Farm.eventually(
          "every peer is back",
          () -> farm.run("admin", "recover").err().contains("nothing to recover"));
      twins.sql("INSERT INTO '/recovered/book/claims' VALUES (0, 'p7', '')");
      assertThat(twins.sql("FROM '/recovered/book/claims' ORDER BY id")).isEqualTo(rows);
    }
  }

  private static SqlTwins.Said erasures(SqlTwins twins) {
    return twins.run(List.of("table", "erasures", "/book/claims"));
  }

  private static boolean hasAny(DiskSearch search, Path disk) {
    try {
      return search.hits().stream().anyMatch(file -> file.startsWith(disk));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Syncs one more day, and gives what the command said. */
  private String load(SqlTwins twins, int day) throws Exception {
    Path source = Files.createDirectories(folder.resolve("days"));
    String rows =
        """
        SELECT i AS id, 'p' || i %% 200 AS policy,
          CASE WHEN %s THEN '%s' ELSE chr(97 + (i %% 26)::INTEGER) || i END AS note
        FROM range(%d * 10000, %3$d * 10000 + 10000) t(i)
        """
            .formatted(SECRET, MARKER, day - 1);
    twins.plain.run("COPY (%s) TO '%s/2026-05-0%d.csv'".formatted(rows, source, day));
    twins.plain.run("INSERT INTO '/book/claims' " + rows);
    SqlTwins.Said said =
        twins.run(List.of("sync", source.toString(), "/book/claims", "--settle=0s"));
    assertThat(said.status()).as(said.err()).isZero();
    return said.err();
  }
}
