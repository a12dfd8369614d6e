package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an erasure accepts, from whom, and how one that was left unfinished is finished. */
final class ErasureRequestsIT extends WithTwins {
  @Test
  void aKeyThatMayHaveBeenMisreadErasesNothing() throws Exception {
    twins.sql("CREATE TABLE '/numbered' CLUSTER BY id AS SELECT i AS id FROM range(10) t(i)");
    twins.sql(
        "CREATE TABLE '/named' CLUSTER BY id AS FROM (VALUES ('007'), ('7'), ('1.5'), ('ann'),"
            + " (NULL)) t(id)");
    twins.sql("CREATE TABLE '/plain' AS FROM '/numbered'");
    assertThat(erase("/plain", "id\n1\n").err()).contains("has no CLUSTER BY");
    assertThat(erase("/numbered", "id\n1\n1.5\n").err()).contains("1.5", "no value of id");
    assertThat(erase("/numbered", "id\n1\nx\n").err()).contains("no value of id");
    assertThat(erase("/numbered", "id,n\n1,1\n").err()).contains("2 columns");
    assertThat(erase("/named", "ann\np1\np2\n").err()).contains("start it with the line id");
    assertThat(erase("/numbered", "claim\n1\n2\n").err()).contains("a column named claim");
    assertThat(erase("/named", "id\n1.5\n2.25\n").err()).contains("--types id=VARCHAR");
    assertThat(erase("/named", "id\n7\n", "--keep-in=none").err()).contains("no snapshot");
    assertThat(erase("/numbered", "id\n").out()).isEqualTo("0\n");
    assertThat(twins.ok(List.of("table", "erasures", "/numbered")))
        .contains("nothing has been erased");

    assertThat(erase("/numbered", "ID\n3\n3\n4\n99\n").out()).isEqualTo("2\n");
    assertThat(erase("/named", "id\n007\n").out()).isEqualTo("1\n");
    assertThat(erase("/named", "id\n007\n").out()).isEqualTo("0\n");
    assertThat(twins.sql("INSERT INTO '/named' VALUES (NULL), ('007'), ('7')")).isEqualTo("2\n");
    assertThat(twins.sql("INSERT INTO '/numbered' VALUES (99), (98)")).isEqualTo("1\n");
    assertThat(twins.sql("SELECT sum(id) AS n FROM '/numbered'")).isEqualTo("n\n136\n");
  }

  @Test
  void aTextKeyIsErasedAsItIsWrittenEvenPastAQuota() throws Exception {
    String eve = "--profile=eve.profile";
    farm.ok("user", "add", "eve");
    farm.ok(
        eve,
        "sql",
        "CREATE TABLE '/eve/t' CLUSTER BY id AS FROM (VALUES ('  12'), ('12'), ('(5)'), ('-5'),"
            + " ('7')) t(id)");
    farm.ok(eve, "put", write("padded.csv", "id\n  12\n(5)\n7\n"), "/eve/keys.csv");
    farm.ok("user", "quota", "eve", "1");
    farm.ok(eve, "table", "erase", "/eve/t", "--keys=/eve/keys.csv");
    assertThat(twins.sql("FROM '/eve/t' ORDER BY id")).isEqualTo("id\n-5\n12\n");
  }

  @Test
  void onlyItsOwnerErasesAndAnAdministratorReachesOthersSnapshots() throws Exception {
    String ann = "--profile=ann.profile";
    String bob = "--profile=bob.profile";
    farm.ok("user", "add", "ann");
    farm.ok("user", "add", "bob");
    farm.ok(
        ann, "sql", "CREATE TABLE '/ann/t' CLUSTER BY id AS SELECT i AS id FROM range(10) t(i)");
    farm.ok(ann, "sql", "SELECT 1 AS id", "--output=/ann/keys");
    farm.ok(ann, "share", "/ann", "--with=bob", "--write");
    farm.ok(bob, "sql", "FROM '/ann/t'", "--output=/bob/private/copy");
    assertThat(farm.refused(bob, "table", "erase", "/ann/t", "--keys=/ann/keys"))
        .contains("only the owner");
    farm.ok(ann, "snapshot", "create", "/ann", "q1");
    farm.ok(ann, "sql", "DELETE FROM '/ann/t' WHERE id = 9");
    twins.ok(List.of("chown", "/ann/t", "bob"));
    twins.ok(List.of("sql", "SELECT 1 AS id", "--output=/bob/keys"));
    farm.ok(ann, "unshare", "/ann", "--with=bob");
    twins.ok(List.of("mv", "/ann/t", "/bob/t"));
    farm.ok(bob, "table", "erase", "/bob/t", "--keys=/bob/keys");
    assertThat(farm.run(bob, "table", "erasures", "/bob/t").expect(1).out())
        .contains("version (hidden from you)", "/bob/private/copy");
    assertThat(farm.refused(ann, "snapshot", "restore", "/ann", "q1"))
        .contains("can't be restored");
    twins.ok(List.of("table", "erase", "/bob/t"));
    assertThat(farm.ok(ann, "sql", "SELECT sum(id) AS n FROM '/ann@q1/t'").out())
        .isEqualTo("n\n44\n");
  }

  @Test
  void aKeptSnapshotStaysKeptAndATwinFromTheTrashIsListed() throws Exception {
    twins.sql("CREATE TABLE '/held' CLUSTER BY id AS SELECT i AS id FROM range(10) t(i)");
    twins.ok(List.of("snapshot", "create", "/held", "court"));
    twins.ok(List.of("snapshot", "create", "/held", "monday"));
    twins.ok(List.of("table", "erase", "/held", "--keep-in=court"));
    twins.ok(List.of("snapshot", "restore", "/held", "monday"));
    twins.ok(List.of("trash", "restore", "/held", "/twin"));
    erase("/held", "id\n1\n");
    erase("/twin", "id\n5\n");
    erase("/held", "id\n2\n");
    String sums =
        "SELECT (SELECT sum(id) FROM '/twin') AS twin, (SELECT sum(id) FROM '/held@monday') AS"
            + " other, sum(id) AS kept FROM '/held@court'";
    assertThat(twins.sql(sums)).isEqualTo("twin,other,kept\n40,42,45\n");
    assertThat(farm.run("table", "erasures", "/held").expect(1).out()).contains("copy /twin");
    twins.ok(List.of("table", "erase", "/held", "--release=court"));
    assertThat(twins.sql(sums)).isEqualTo("twin,other,kept\n40,42,42\n");
    assertThat(twins.ok(List.of("admin", "changes"))).contains("restore snapshot /held@monday");
    twins.ok(List.of("fsck"));
  }

  @Test
  void aRestoredClusterListsTheOldOnesBackups(@TempDir Path office) throws Exception {
    twins.sql("CREATE TABLE '/saved' CLUSTER BY id AS SELECT i AS id FROM range(10) t(i)");
    twins.sql("SELECT 1 AS id", "--output=/saved-keys");
    Path monday = office.resolve("monday");
    Path tuesday = office.resolve("tuesday");
    farm.ok("admin", "backup", monday);
    farm.ok("admin", "backup", tuesday);

    try (Farm fresh = Farm.start(office, 3)) {
      fresh.ok("admin", "restore", tuesday, "--authority", folder.resolve("cluster/authority.pem"));
      fresh.ok("table", "erase", "/saved", "--keys=/saved-keys");
      assertThat(fresh.run("table", "erasures", "/saved").expect(1).out())
          .contains(monday.toString(), tuesday.toString());
      fresh.ok("admin", "backup", monday, "--forget");
      fresh.ok("admin", "backup", tuesday, "--forget");
      Farm.eventually(
          "nothing remains", () -> fresh.run("table", "erasures", "/saved").status() == 0);
    }
  }

  private SqlTwins.Said erase(String table, String keys, String... options) throws IOException {
    twins.ok(List.of("put", write("keys.csv", keys).toString(), "/keys.csv", "--replace"));
    return twins.run(
        Stream.concat(Stream.of("table", "erase", table, "--keys=/keys.csv"), Stream.of(options))
            .toList());
  }
}
