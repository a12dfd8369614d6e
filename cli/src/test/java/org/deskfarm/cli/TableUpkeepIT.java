package org.deskfarm.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Progress;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loading declared tables, and what rights, quotas, snapshots and kept states make of them. */
final class TableUpkeepIT extends WithTwins {
  private static final String ANN = "--profile=ann.profile";
  private static final String BOB = "--profile=bob.profile";

  @Test
  void aSyncLoadsEachFileOnceAndEachDayWhole() throws Exception {
    twins.sql(
        "CREATE TABLE '/claims' (id BIGINT NOT NULL, code VARCHAR, paid DECIMAL(8,2), line VARCHAR)"
            + " CLUSTER BY code");
    write("in/line=motor/2026-05-01.csv", "id,code,paid\n1,007,1.5\n2,008,\n");
    write("in/line=home/2026-05-01.csv", "Paid,ID,code\r\n3,3,x\r\n");
    write("in/line=home/2026-05-02.csv", "id,code,paid\n");
    write("in/_SUCCESS", "");
    assertThat(sync(0)).contains("stored 3 files", "3 rows changed");
    twins.sql("UPDATE '/claims' SET paid = 20 WHERE id IN (2, 3)");
    twins.ok(List.of("table", "compact", "/claims", "--share=100%"));
    write("in/line=home/2026-05-01.csv", "Paid,ID,code\r\n3,3,x\r\n");
    assertThat(sync(0)).contains("3 files unchanged", "0 rows changed");

    Map<String, String> bad =
        Map.of(
            "03", "id,code,paid\n,a,1\n",
            "04", "id,code,paid\n41,a,1.234\n",
            "05", "id,code,payd\n51,a,1\n",
            "06", "id,code\n61,a\n");
    for (String day : List.of("03", "04", "05", "06", "07")) {
      write(
          "in/line=motor/2026-05-" + day + ".csv", "id,code,paid\n" + day.substring(1) + "0,m,1\n");
      write(
          "in/line=home/2026-05-" + day + ".csv", bad.getOrDefault(day, "id,code,paid\n71,h,1\n"));
    }
    write("in/line=motor/2026-05-01.csv", "id,code,paid\n1,007,9\n");
    assertThat(sync(1))
        .contains(
            "2026-05-03.csv",
            "id is NOT NULL",
            "1.234",
            "has a column payd",
            "lacks the column paid")
        .contains("motor/2026-05-01.csv has changed since it was loaded")
        .doesNotContain("_sync");
    assertThat(rows())
        .isEqualTo(
            "1,007,1.50,motor 2,008,20.00,motor 3,x,20.00,home 70,m,1.00,motor 71,h,1.00,home");

    for (String day : bad.keySet()) {
      Files.delete(folder.resolve("in/line=home/2026-05-" + day + ".csv"));
    }
    sync(0, "--reload");
    String loaded = rows();
    assertThat(loaded)
        .startsWith(
            "1,007,9.00,motor 3,x,20.00,home 30,m,1.00,motor 40,m,1.00,motor 50,m,1.00,motor 60,");

    Files.move(
        folder.resolve("in/line=home/2026-05-07.csv"),
        folder.resolve("in/line=home/2026-05-07-final.csv"));
    assertThat(sync(1, "--keep-both")).contains("has just the bytes of");
    write("in/line=home/2026-05-07-final.csv", "id,code,paid\n71,h,2\n");
    assertThat(sync(1)).contains("may repeat the rows of");
    assertThat(sync(1, "--delete")).contains("is a table");
    assertThat(rows()).isEqualTo(loaded);
    assertThat(farm.ok("ls").out() + farm.ok("trash", "list").out()).doesNotContain("_sync");
  }

  @Test
  void aSyncRefusesRowsThatTheTableMayHaveAlready() throws Exception {
    twins.sql("CREATE TABLE '/twice' (id BIGINT)");
    write("days/2026-05-01/a.csv", "id\n1\n");
    farm.ok("sync", "days", "/twice", "--settle=0s");
    write("copied/a.csv", "id\n1\n");
    assertThat(farm.refused("sync", "copied", "/twice", "--settle=0s")).contains("may repeat");
    Files.delete(folder.resolve("copied/a.csv"));
    write("copied/b.csv", "id\n1\n");
    assertThat(farm.refused("sync", "copied", "/twice", "--settle=0s"))
        .contains("has just the bytes of");
    farm.ok("sync", "days/2026-05-01", "/twice", "--settle=0s");
    assertThat(twins.sql("FROM '/twice'")).isEqualTo("id\n1\n");

    twins.sql("CREATE OR REPLACE TABLE '/twice' AS SELECT 1 AS id");
    assertThat(farm.refused("sync", "days", "/twice", "--settle=0s")).contains("may repeat");
    assertThat(twins.sql("FROM '/twice'")).isEqualTo("id\n1\n");
  }

  @Test
  void aDownloadOutlastsACompactionAndManyCorrections() throws Exception {
    twins.sql("CREATE TABLE '/long' AS FROM range(9) t(id)");
    twins.sql("DELETE FROM '/long' WHERE id < 2");
    var disturbed = new AtomicBoolean();
    Progress corrections =
        (_, _) -> {
          for (int id = 2; id < 6 && !disturbed.get(); id++) {
            twins.sql("DELETE FROM '/long' WHERE id = " + id);
          }
          disturbed.set(true);
        };
    try (Cluster client = farm.connect()) {
      OpenedFiles opened = client.names().open("/long");
      twins.ok(List.of("table", "compact", "/long", "--share=100%"));
      for (int row = 0; row < 3; row++) {
        twins.sql("INSERT INTO '/long' VALUES (9)");
      }
      Path copy = folder.resolve("long.csv");
      client.store().table(opened, copy, TextOptions.getDefaultInstance(), corrections);
      assertThat(disturbed).isTrue();
      assertThat(copy).hasContent("id\n2\n3\n4\n5\n6\n7\n8\n");
    }
  }

  @Test
  void rightsAndQuotasHold() throws Exception {
    farm.ok("user", "add", "ann");
    farm.ok("user", "add", "bob");
    farm.ok(ANN, "sql", "CREATE TABLE '/ann/rates' AS SELECT i AS id FROM range(100) t(i)");
    String delete = "DELETE FROM '/ann/rates' WHERE id < 10";
    assertThat(farm.refused(BOB, "sql", delete)).contains("not shared with bob");
    farm.ok(ANN, "share", "/ann/rates", "--with=bob");
    farm.ok(ANN, "sql", "CREATE VIEW '/ann/low' AS FROM '/ann/rates' WHERE id < 20");
    farm.ok(ANN, "share", "/ann/low", "--with=bob");
    for (String statement :
        List.of(
            delete,
            "DROP TABLE '/ann/rates'",
            "CREATE OR REPLACE TABLE '/ann/rates' (a INTEGER)")) {
      assertThat(farm.refused(BOB, "sql", statement)).contains("belongs to ann");
    }

    farm.ok(ANN, "share", "/ann/rates", "--with=bob", "--write");
    farm.ok(ANN, "snapshot", "create", "/ann/rates", "q1");
    farm.ok("user", "quota", "bob", "100kB");
    assertThat(farm.refused(BOB, "sql", "INSERT INTO '/ann/rates' FROM range(100000)"))
        .contains("bob has a quota");
    farm.ok(BOB, "sql", delete);
    write("bobs/new.csv", "id\n-1\n");
    farm.ok(BOB, "sync", "bobs", "/ann/rates", "--settle=0s", "--keep-both");
    assertThat(farm.ok(BOB, "sql", "SELECT count(*) AS n FROM '/ann/low'").out())
        .isEqualTo("n\n11\n");
    farm.refused(BOB, "snapshot", "restore", "/ann/rates", "q1");

    farm.ok(ANN, "unshare", "/ann/rates", "--with=bob");
    assertThat(farm.refused(BOB, "sql", "FROM '/ann/low'")).contains("not shared with bob");
    assertThat(farm.ok(BOB, "trash", "list").out()).doesNotContain("/ann");
    assertThat(farm.ok(ANN, "sql", "SELECT count(*) AS n FROM '/ann/rates'").out())
        .isEqualTo("n\n91\n");
  }

  @Test
  void aWriterWaitsForAnotherUsersChange() throws Exception {
    farm.ok("user", "add", "cy");
    twins.sql("CREATE TABLE '/team/turns' (id BIGINT)");
    farm.ok("share", "/team/turns", "--with=cy", "--write");
    String endless =
        "INSERT INTO '/team/turns' SELECT min(hash(range) % 2) FROM range(1e13::BIGINT)";
    String first = farm.ok("sql", endless, "--detach").out().strip();

    Deskfarm second =
        farm.begin("--profile=cy.profile", "sql", "INSERT INTO '/team/turns' VALUES (7)");
    Farm.eventually("it has met the first", () -> second.err().contains("job " + first));
    farm.ok("job", "cancel", first);
    second.await().expect(0);
    assertThat(twins.sql("FROM '/team/turns'")).isEqualTo("id\n7\n");
  }

  @Test
  void anIncrementalJobNeverReusesARowThatHasDied() throws Exception {
    twins.sql("CREATE TABLE '/nightly' AS SELECT i % 3 AS k FROM range(3000) t(i)");
    Object[] count = {
      "stream",
      "--input=/nightly",
      "--output=/counted",
      "--replace",
      "--incremental=/state/counted",
      "--csv-columns=k",
      "--mapper=cat",
      "--reducer=wc -l",
      "--reducers=1"
    };
    farm.ok(count);
    twins.sql("INSERT INTO '/nightly' VALUES (1)");
    assertThat(farm.ok(count).err()).contains("of the input reused");
    for (int left : List.of(2_001, 1_000)) {
      twins.sql("DELETE FROM '/nightly' WHERE k = (SELECT min(k) FROM '/nightly')");
      farm.ok(count);
      assertThat(farm.lines("/counted").getFirst().strip()).isEqualTo(String.valueOf(left));
    }
  }

  @Test
  void aSmallChangeLeavesOtherPartsVectorsAlone() throws Exception {
    String create = "CREATE TABLE '/many' %s AS SELECT i AS id FROM range(300000) t(i)";
    twins.sql(create.formatted("CLUSTER BY id"), "--one-task=100kB");
    twins.plain.run(create.formatted(""));
    twins.change("DELETE FROM '/many' WHERE id % 5 = 0", List.of());
    long before = sizeOf("/many");
    long written = 0;
    for (int id = 1; id < 10; id++) {
      String delete = "DELETE FROM '/many' WHERE id = " + id;
      written += written("sql", delete, "--one-task=2kB");
      twins.plain.run(delete);
    }
    twins.assertSameRows("/many", List.of());
    long all = written("sql", "DELETE FROM '/many' WHERE id % 100 = 11");
    twins.plain.run("DELETE FROM '/many' WHERE id % 100 = 11");
    assertThat(written).isLessThan(2 * all);
    assertThat(sizeOf("/many")).isLessThan(before + all / 2);
    twins.assertSameRows("/many", List.of());
  }

  /** Ten times the usual corrections and share, for a tenth of the nights. */
  @ParameterizedTest
  @ValueSource(strings = {"", "CLUSTER BY policy"})
  void nightsOfCorrectionsCostABoundedShare(String clustering) throws Exception {
    twins.sql(
        "CREATE OR REPLACE TABLE '/aging' %s AS SELECT i AS id, i %% 9973 AS policy, md5(i::VARCHAR) AS note, 0 AS night FROM range(1000000) t(i) ORDER BY id"
            .formatted(clustering),
        "--one-task=1MB");
    long size = sizeOf("/aging");
    long written = 0;
    int nights = 12;
    for (int night = 1; night <= nights; night++) {
      written +=
          written(
              "sql",
              "UPDATE '/aging' SET night = %d WHERE hash(id, %1$d) %% 100 = 0".formatted(night));
      written += written("table", "compact", "/aging", "--share=10%");
    }
    assertThat(written / nights).isLessThan(size * 15 / 100);
    assertThat(sizeOf("/aging")).isLessThan(size * 120 / 100);
    assertThat(twins.sql("SELECT count(DISTINCT id) AS ids, count(*) AS n FROM '/aging'"))
        .isEqualTo("ids,n\n1000000,1000000\n");
  }

  @Test
  void aRestoredFolderHasItsSnapshotsFilesAfterAllElseIsPurged() throws Exception {
    write("book/a.csv", "n\n" + "1\n".repeat(5_000));
    write("book/sub/b.csv", "n\n2\n");
    farm.ok("put", "book", "/book", "--chunk-size=1kB");
    farm.ok("snapshot", "create", "/book", "q1");
    farm.ok("rm", "--purge", "/book/sub/b.csv");
    farm.ok("put", write("c.csv", "n\n3\n"), "/book/");
    farm.ok("snapshot", "restore", "/book", "q1");
    farm.ok("trash", "restore", "/book", "/book-before");
    assertThat(twins.sql("SELECT max(n) AS n FROM '/book-before'")).isEqualTo("n\n3\n");
    farm.ok("rm", "-r", "--purge", "/book-before");
    farm.ok("snapshot", "remove", "/book", "q1");

    assertThat(twins.sql("SELECT filename, sum(n) AS n FROM '/book' GROUP BY ALL ORDER BY ALL"))
        .isEqualTo("filename,n\n/book/a.csv,5000\n/book/sub/b.csv,2\n");
    assertThat(
            twins.sql(
                "FROM '/book' a JOIN (SELECT 2 AS n) USING (n) WHERE a.filename LIKE '%/sub/%'"))
        .isEqualTo("n\n2\n");
    assertThat(twins.sql("SELECT b.*, count(filename) AS c FROM '/book' b GROUP BY ALL ORDER BY n"))
        .isEqualTo("n,c\n1,5000\n2,1\n");
    assertThat(farm.refused("snapshot", "restore", "/book", "q1")).contains("no snapshot named q1");
    farm.ok("fsck", "/book");
  }

  private String sync(int status, String... options) {
    SqlTwins.Said said =
        twins.run(
            Stream.concat(
                    Stream.of("sync", folder.resolve("in").toString(), "/claims", "--settle=0s"),
                    Stream.of(options))
                .toList());
    assertThat(said.status()).as(said.err()).isEqualTo(status);
    return said.err();
  }

  private String rows() {
    return twins.sql("FROM '/claims' ORDER BY id").lines().skip(1).collect(joining(" "));
  }

  private long written(String... words) {
    String json = twins.ok(Stream.concat(Stream.of(words), Stream.of("--json")).toList());
    return json.isEmpty()
        ? 0
        : JsonParser.parseString(json).getAsJsonObject().get("output_bytes").getAsLong();
  }

  private long sizeOf(String table) throws Exception {
    return farm.ok("ls", table, "--json")
        .json()
        .getAsJsonArray()
        .get(0)
        .getAsJsonObject()
        .get("size")
        .getAsLong();
  }
}
