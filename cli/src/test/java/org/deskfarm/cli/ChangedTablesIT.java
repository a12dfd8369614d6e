package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.query.Cutter;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Declared tables on a real cluster, each with a twin in plain DuckDB. */
final class ChangedTablesIT extends WithTwins {
  private static final int STATEMENTS = Integer.getInteger("statements", 22);
  private static final int SEED = Integer.getInteger("seed", 0);

  @ParameterizedTest
  @CsvSource({"1, '', true", "2, CLUSTER BY policy, false"})
  void changesMeanWhatTheyDoInDuckDb(int seed, String clustering, boolean breaksLines)
      throws Exception {
    String path = "/random" + seed;
    var changes = new RandomChanges(SEED + seed, path, 20_000, breaksLines);
    create(path, clustering);
    assertThat(twins.change("INSERT INTO '" + path + "' " + changes.rows(0, 20_000), List.of()))
        .isTrue();
    var random = new Random(SEED + seed);
    int made = 0;
    for (int step = 0; step < STATEMENTS; step++) {
      List<String> cut =
          List.of(List.<String>of(), SqlTwins.SHUFFLED, SqlTwins.BROADCAST).get(random.nextInt(3));
      String statement = changes.next();
      made += twins.change(statement, cut) ? 1 : 0;
      assertThatCode(() -> twins.assertSameRows(path, cut))
          .as(statement)
          .doesNotThrowAnyException();
      if (step % 5 == 4) {
        twins.ok(List.of("table", "compact", path, "--share=" + (1 + random.nextInt(45)) + "%"));
        twins.assertSameRows(path, cut);
      }
    }
    assertThat(made).isGreaterThan(STATEMENTS / 2);
    twins.plain.requireAnswer("FROM '" + path + "'", fetched(path), false);
    twins.ok(List.of("table", "compact", path, "--share=100%"));
    twins.assertSameRows(path, List.of());
  }

  @Test
  void valuesInBracketsAreCastOneByOneToo() throws Exception {
    both("CREATE TABLE '/cells' (code VARCHAR)");
    both("INSERT INTO '/cells' (VALUES (1), (2.50))");
    both("INSERT INTO '/cells' (VALUES ('a'), ('b')) ORDER BY 1 LIMIT 1");
    twins.assertSameRows("/cells", List.of());
  }

  @Test
  void onlyARowThatReachesAMergesErrorRaisesIt() throws Exception {
    both("CREATE TABLE '/guarded' AS SELECT i AS id, 0 AS n FROM range(10) t(i)");
    String merge = "MERGE INTO '/guarded' t USING range(%s) s(id) ON t.id = s.id WHEN %s";
    for (String others : List.of("", " WHEN MATCHED THEN UPDATE SET n = n + 1")) {
      both(merge.formatted("5, 8", "NOT MATCHED THEN ERROR" + others));
      both(merge.formatted("5, 15", "MATCHED AND s.id > 12 THEN ERROR" + others));
      both(merge.formatted("15", "NOT MATCHED BY SOURCE THEN ERROR" + others));
      for (String reached :
          List.of("MATCHED AND s.id = 9", "NOT MATCHED", "NOT MATCHED BY SOURCE")) {
        assertThat(twins.refused(merge.formatted("5, 15", reached + " THEN ERROR 'oh'" + others)))
            .contains("reached its ERROR. oh");
      }
    }
    twins.assertSameRows("/guarded", List.of());
  }

  @Test
  void everyReaderSeesJustTheRowsThatLive() throws Exception {
    var changes = new RandomChanges(3, "/read", 9_000, true);
    create("/read", "");
    // Its first part has several chunks.
    both("INSERT INTO '/read' " + changes.rows(0, 280_000), "--one-task=1GB");
    both(
        "DELETE FROM '/read' WHERE id > 4000 AND id % 37 > 0 AND id NOT BETWEEN 270000 AND 274000");
    both("UPDATE '/read' SET paid = paid + 1, note = 'changed' WHERE id % 5 = 0");
    String all = "FROM '/read'";
    String some = "SELECT id, paid, \"the day\", policy FROM '/read'";

    twins.assertEqual(all, false, List.of());
    twins.assertEqual(all, false, List.of("--maps=7"));
    twins.assertEqual(
        "SELECT count(*), sum(b.paid) FROM '/read' a JOIN '/read' b USING (id)",
        false,
        SqlTwins.BROADCAST);
    twins.plain.requireAnswer(all, fetched("/read"), false);
    twins.plain.requireAnswer(
        some.replace("id, paid, \"the day\", policy", "count(*)"),
        "count\n" + farm.ok("describe", "/read", "--json").number("rows") + "\n",
        false);
    assertThat(farm.ok("head", "/read", "-n", "100000").out())
        .hasSameSizeAs(fetched("/read").replace(",\"\",", ",,"));
    farm.ok("get", "--table", "/read", "read.parquet");
    twins.plain.requireAnswer(
        "FROM '" + folder.resolve("read.parquet") + "'", twins.sql(all), false);

    farm.ok(
        "stream",
        "--input=/read",
        "--output=/by-script",
        "--mapper=cat",
        "--reducers=0",
        "--csv-columns=id,paid,the day,policy");
    twins.plain.requireAnswer(
        some, "header,,,\n" + farm.ok("cat", "/by-script").out().replace("\t", ""), false);
    Path jar =
        jar(
            "Copy",
            """
            public class Copy extends CsvJob {
              static final Column ID = Column.named("id");
              static final Column PAID = Column.named("paid");
              static final Column DAY = Column.named("the day");
              static final Column POLICY = Column.named("policy");
              final TextField line = groupBy().textField();

              public void map(Row row, Emitter out) {
                out.set(line, row.getLong(ID) + "," + (row.isEmpty(PAID) ? "" : row.getDecimal(PAID)) + ","
                    + (row.isEmpty(DAY) ? "" : java.time.LocalDate.ofEpochDay(row.getEpochDay(DAY))) + "," + row.getString(POLICY)).emit();
              }

              public void reduce(Group group, Output out) {
                while (group.next()) {
                  out.append(group.get(line)).endLine();
                }
              }
            }
            """);
    farm.ok(
        "run", "--jar", jar, "--class=Copy", "--input=/read", "--output=/by-java", "--reducers=1");
    twins.plain.requireAnswer(some, "header,,,\n" + farm.ok("cat", "/by-java").out(), false);

    for (String bytes :
        List.of(
            "cat /read",
            "get /read copy",
            "get --merge /read copy",
            "get / copy",
            "stream --input=/read --output=/lines --mapper=cat")) {
      assertThat(farm.refused((Object[]) bytes.split(" "))).contains("is a table, which has rows");
    }
  }

  @Test
  void aStatementThatFailsChangesNothingAndSaysWhy() throws Exception {
    twins.put("raw", "SELECT i AS id FROM range(10) t(i)");
    both("CREATE TABLE '/firm' (id BIGINT NOT NULL, name VARCHAR)");
    both("INSERT INTO '/firm' SELECT i, 'n' || i FROM range(5000) t(i)");
    Map<String, String> reasons = new LinkedHashMap<>();
    reasons.put(
        "INSERT INTO '/firm' SELECT nullif(i, 4000), '' FROM range(5000) t(i)", "id is NOT NULL");
    reasons.put("UPDATE '/firm' SET id = name WHERE id > 4990", "Could not convert");
    reasons.put(
        "UPDATE '/firm' t SET name = s.i FROM range(4) s(i) WHERE t.id = s.i // 2", "twice");
    reasons.put("INSERT INTO '/firm' VALUES (1)", "1 values for 2 columns");
    reasons.put("UPDATE '/firm' SET nme = 'x'", "has no column nme");
    reasons.put("UPDATE '/firm' SET name = COLUMNS(*)", "COLUMNS()");
    reasons.put("DELETE FROM '/firm' WHERE COLUMNS(*) IS NOT NULL", "Name them");
    reasons.put("DELETE FROM '/firm' t WHERE t::VARCHAR LIKE '%NULL%'", "Name them");
    reasons.put("DELETE FROM '/firm' RETURNING *", "RETURNING");
    reasons.put("DELETE FROM '/firm' WHERE id = 1; DELETE FROM '/firm'", "one statement at a time");
    reasons.put("DELETE FROM '/firm' WHERE", "syntax error");
    reasons.put("INSERT INTO '/firm' VALUES (1, '') ON CONFLICT DO NOTHING", "ON CONFLICT");
    reasons.put("DELETE FROM firm", "path in the store");
    reasons.put("DELETE FROM '/raw'", "CREATE TABLE '/raw-table' AS SELECT * FROM '/raw'");
    reasons.put("DELETE FROM '/fir*'", "CREATE TABLE");
    reasons.put("DROP TABLE '/raw'", "is no declared table");
    reasons.put("CREATE TABLE '/firm' (a INTEGER)", "exists already");
    reasons.put("CREATE OR REPLACE TABLE '/raw' AS SELECT 1", "only replaces a table");
    reasons.put("CREATE TABLE '/firm/inner' (a INTEGER)", "nothing inside it");
    reasons.put("CREATE TABLE '/new' (a INTEGER PRIMARY KEY)", "PRIMARY KEY");
    reasons.put("CREATE TABLE '/new' (a INTEGER DEFAULT 1)", "DEFAULT 1");
    reasons.put("CREATE TABLE '/new' (a INTEGER) CLUSTER BY b", "has no column b");
    reasons.put("CREATE TABLE '/new' (a INTEGER[], _row BIGINT)", "can't hold");
    reasons.put("FROM '/firm/*.csv'", "nothing inside it");

    reasons.forEach(
        (statement, reason) -> assertThat(twins.refused(statement)).as(statement).contains(reason));
    assertThat(twins.refused("SELECT 1", "--output=/firm", "--replace")).contains("is a table");
    Path more = write("more/more.csv", "id,name\n1,x\n");
    for (String command :
        List.of(
            "put %s /firm/",
            "put more /firm --replace",
            "rm /firm/*",
            "mv /raw /firm/",
            "trash restore /firm/_replaced")) {
      assertThat(farm.refused((Object[]) command.formatted(more).split(" ")))
          .as(command)
          .contains("/firm is a table");
    }
    twins.assertSameRows("/firm", List.of());
  }

  @Test
  void aTableIsMadeOfAQueryReplacedAndDropped() throws Exception {
    twins.put(
        "days",
        "SELECT i AS id, DATE '2024-01-01' + (i // 1000)::INTEGER AS day FROM range(30000) t(i)");
    both("CREATE TABLE '/made' AS SELECT *, id * 2 AS twice FROM '/days' WHERE id < 10000");
    both("INSERT INTO '/made' SELECT *, 0 FROM '/days' WHERE id >= 10000");
    both("CREATE TABLE IF NOT EXISTS '/made' (a INTEGER)");
    both("CREATE OR REPLACE TABLE '/copy' (key) AS FROM '/made'");
    assertThat(twins.sql("DELETE FROM '/copy' WHERE key < $most", "-Dmost=10")).isEqualTo("10\n");
    twins.plain.run("DELETE FROM '/copy' WHERE key < 10");
    both(
        "CREATE OR REPLACE TABLE '/copy' AS SELECT day, sum(key) AS total FROM '/copy' GROUP BY"
            + " ALL");
    twins.assertEqual("FROM '/copy'", false, List.of());
    assertThat(farm.ok("ls", "/copy").out()).startsWith("table").hasLineCount(1);

    twins.sql("FROM '/days' ORDER BY day", "--output=/sorted", "--one-task=100kB");
    for (String table : List.of("/made", "/sorted")) {
      farm.ok(
          "sql",
          "SELECT count(*) FROM '" + table + "' WHERE day = '2024-01-03'",
          "--report=skip.json");
      JsonObject report =
          JsonParser.parseString(Files.readString(folder.resolve("skip.json"))).getAsJsonObject();
      assertThat(report.get("scanned_bytes").getAsLong())
          .isLessThan(report.get("input_bytes").getAsLong() / 2);
    }

    both("TRUNCATE '/copy'");
    assertThat(fetched("/copy")).isEqualTo("day,total\n");
    twins.sql("DROP TABLE '/made'");
    twins.sql("DROP TABLE IF EXISTS '/made'");
    assertThat(twins.refused("FROM '/made'")).contains("does not exist");
    farm.ok("trash", "restore", "/made");
    both("UPDATE '/made' SET twice = -1 WHERE id % 2 = 0");
    twins.assertSameRows("/made", List.of());
  }

  @Test
  void aViewIsItsQueryOnTheTablesAsTheyAreNow() throws Exception {
    both("CREATE TABLE '/book/all' AS SELECT i AS id, i % 3 = 0 AS shut FROM range(100) t(i)");
    both("CREATE VIEW '/book/open' AS SELECT id, [id] AS listed FROM '/book/all' WHERE NOT shut");
    both(
        "CREATE VIEW '/book/odd' (key) AS WITH odd AS (FROM '/book/open' WHERE id % 2 = 1) FROM"
            + " odd;");
    both("DELETE FROM '/book/all' WHERE id IN (SELECT key + 1 FROM '/book/odd' WHERE key < 50)");
    twins.assertEqual(
        "WITH odd AS (SELECT 1 AS one) FROM '/book/odd', odd, '/book/open' o WHERE o.id = key ORDER"
            + " BY key",
        true,
        List.of());
    assertThat(twins.sql("PIVOT (SELECT id FROM '/book/open') ON id < 3 USING count(*)"))
        .isEqualTo("false,true\n56,1\n");
    both("CREATE OR REPLACE VIEW '/book/open' AS SELECT id FROM '/book/all' WHERE shut");
    twins.assertEqual("FROM '/book/odd'", false, List.of());

    assertThat(twins.refused("CREATE OR REPLACE VIEW '/book/open' AS FROM '/book/odd'"))
        .contains("would read itself");
    assertThat(twins.refused("CREATE OR REPLACE VIEW '/book/all' AS SELECT 1"))
        .contains("is no view");
    assertThat(twins.refused("DELETE FROM '/book/open'")).contains("is a view");
    assertThat(twins.refused("FROM '/book'")).contains("is a view");
    assertThat(farm.refused("cat", "--table", "/book/open")).contains("is a view");
    assertThat(
            farm.refused(
                "stream",
                "--input=/book/open",
                "--output=/of-view",
                "--mapper=cat",
                "--csv-columns=id"))
        .contains("is a view");
    farm.ok("snapshot", "create", "/book", "q4");
    assertThat(twins.refused("FROM '/book@q4/open'")).contains("as they are today");
    twins.sql("DROP VIEW '/book/open'");
    assertThat(twins.refused("FROM '/book/odd'")).contains("/book/open does not exist");
  }

  @Test
  void anOldViewKeepsItsListedNamesWhileItsTablesStand() throws Exception {
    twins.sql("CREATE TABLE '/other/t' AS SELECT 10 AS paid, 1 AS id");
    twins.sql("CREATE TABLE '/old/t' AS SELECT 1 AS id, 10 AS paid");
    twins.sql("CREATE VIEW '/old-inner' AS FROM '/old/t'");
    makeAsRelease06("CREATE VIEW '/old-view' (claim, amount) AS FROM '/old-inner'");
    twins.sql("UPDATE '/old/t' SET paid = 20");
    assertThat(twins.sql("FROM '/old-view'")).isEqualTo("claim,amount\n1,20\n");

    twins.ok(List.of("mv", "/old", "/older"));
    twins.ok(List.of("mv", "/other", "/old"));
    assertThat(twins.refused("FROM '/old-view'")).contains("Make it again");

    makeAsRelease06("CREATE VIEW '/older/view' (claim, amount) AS FROM '/older/t'");
    twins.sql("CREATE OR REPLACE TABLE '/older/t' AS SELECT paid, id FROM '/older/t'");
    assertThat(twins.refused("FROM '/older/view'")).contains("Make it again");
    twins.sql("CREATE VIEW IF NOT EXISTS '/older/view' AS SELECT 1", "--token=view");
    assertThat(twins.refused("FROM '/older/view'")).contains("Make it again");
  }

  @Test
  @KnownBug(
      slug = "upgrade_refuses_view_of_files_with_listed_names",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A view of 0.6.0 that lists names for a `SELECT *` must be made again if it reads plain"
              + " files, or for a query that waits.",
      failsWith = "Make it again")
  void anOldViewOfAFileKeepsThemToo() throws Exception {
    twins.put("old-file", "SELECT 1 AS id, 10 AS paid");
    makeAsRelease06("CREATE VIEW '/of-file' (claim, amount) AS FROM '/old-file'");
    assertThat(twins.sql("FROM '/of-file'")).isEqualTo("claim,amount\n1,10\n");
  }

  /** That didn't note which names a view's statement listed. */
  private void makeAsRelease06(String view) throws Exception {
    var statement = new Queries.Statement(view, Map.of(), Cutter.usualLimits(1 << 30));
    var deaf =
        new Jobs.Watcher() {
          @Override
          public void running(JobStatus job) {}

          @Override
          public void outOfTouch(String cause) {}
        };
    try (Cluster cluster = farm.connect();
        var planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()))) {
      var job =
          cluster
              .statements()
              .plan(planner, statement, Jobs.newSubmit("view").build(), deaf)
              .orElseThrow()
              .toBuilder();
      job.getProgramBuilder()
          .getQueryBuilder()
          .getChangeBuilder()
          .getDefinitionBuilder()
          .clearRenamed();
      twins.ok(List.of("job", "wait", "" + cluster.jobs().submit(job.build()).getJob()));
    }
  }

  @Test
  void aViewNeverGivesOneColumnUnderAnothersName() throws Exception {
    both("CREATE TABLE '/shift/t' AS SELECT 'P1' AS policy, 100 AS paid, 7 AS reserve");
    both("CREATE VIEW '/shift/all' AS FROM '/shift/t'");
    both("CREATE VIEW '/shift/first' (id) AS FROM '/shift/all'");
    both("CREATE VIEW '/shift/named' (id, amount) AS FROM '/shift/all'");
    both(
        "CREATE VIEW '/shift/summed' (id, total) AS SELECT policy, sum(paid) FROM '/shift/t' GROUP"
            + " BY 1");
    twins.assertEqual("SELECT id, amount, reserve FROM '/shift/named'", false, List.of());
    both("CREATE OR REPLACE TABLE '/shift/t' AS SELECT policy, 5 AS fee, paid FROM '/shift/t'");

    assertThat(twins.sql("FROM '/shift/all'")).isEqualTo("policy,fee,paid\nP1,5,100\n");
    assertThat(twins.sql("FROM '/shift/first'")).isEqualTo("id,fee,paid\nP1,5,100\n");
    assertThat(twins.sql("FROM '/shift/summed'")).isEqualTo("id,total\nP1,100\n");
    assertThat(twins.refused("SELECT amount FROM '/shift/named'")).contains("Make it again");
    String earlier = twins.sql("SELECT 1", "--output=/shift/one", "--detach").strip();
    String waiting =
        twins.sql(
            "FROM '/shift/named'",
            "--output=/shift/out",
            "--after=" + earlier,
            "--detach",
            "--token=shift");
    assertThat(farm.refused("job", "wait", waiting.strip())).contains("Make it again");
  }

  @Test
  void aViewIsNoRecursionInAStatementThatHasOne() throws Exception {
    both("CREATE VIEW '/united' AS SELECT 10 AS paid UNION ALL SELECT 100.50 ORDER BY 1");
    both("CREATE VIEW '/plainly' AS SELECT 10 AS paid UNION ALL SELECT 100.50");
    for (String view : List.of("/plainly", "/united")) {
      twins.assertEqual(
          "WITH RECURSIVE years(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM years WHERE n < 2)"
              + " SELECT sum(paid) FROM '"
              + view
              + "', years",
          false,
          List.of());
    }
  }

  @Test
  void aClauseEndsWhereDuckDbEndsIt() throws Exception {
    both("CREATE TABLE '/tight' AS SELECT 'old' AS band, 10 AS paid, 1 AS \"end\", 2 AS \"from\"");
    for (String value :
        List.of(
            "CASE WHEN paid < 5 THEN 1 ELSE 0END",
            "CASE WHEN paid < 5THEN 1 ELSE 2.END",
            "CASE WHEN paid < 5 THEN 1 ELSE 1_0.5e1END",
            "m. end",
            "m . /* a column */ from")) {
      both("UPDATE '/tight' m SET band = " + value + ", paid = paid + 1");
      twins.assertEqual("FROM '/tight'", false, List.of());
    }
    both("UPDATE '/tight' SET paid = 0WHERE paid < 0");
    twins.assertEqual("FROM '/tight'", false, List.of());
  }

  @Test
  void aStatementCannotReachTheHiddenColumns() throws Exception {
    both("CREATE TABLE '/own' AS SELECT i AS id, i AS source_a, i AS row_b FROM range(6) t(i)");
    for (String name : List.of("rowid", "_row", "_source", "\"\1\"", "\"\2\"")) {
      assertThat(
              twins.refused(
                  "DELETE FROM '/own' WHERE %s IN (SELECT %1$s FROM '/own' WHERE id = 1)"
                      .formatted(name)))
          .doesNotContain("bindings: \"_", "\1", "\2", "\3");
    }
    assertThat(twins.refused("DELETE FROM '/own' WHERE #5 IS NOT NULL")).contains("by its place");
    twins.sql("DELETE FROM '/own' WHERE COLUMNS('source') = 1");
    twins.sql("DELETE FROM '/own' WHERE COLUMNS('row') = 2");
    twins.plain.run("DELETE FROM '/own' WHERE id IN (1, 2)");
    both(
        "UPDATE '/own' SET source_a = _source FROM (VALUES (3, 30)) v(_row, _source) WHERE id ="
            + " _row");
    twins.assertSameRows("/own", List.of());
  }

  /** Each file is a map of its own, and any rows may be the first. */
  @Test
  void aMergeBreaksEachTieOnce() throws Exception {
    for (int day = 0; day < 8; day++) {
      twins.put(
          "tied-" + day + ".csv",
          "SELECT i AS id, 1 AS paid FROM range(%d, %d) t(i)"
              .formatted(day * 500, day * 500 + 500));
    }
    String largest = "s.id IN (SELECT id FROM '/tied-*.csv' ORDER BY paid LIMIT 100)";
    String merge = "MERGE INTO '/triage' t USING '/tied-*.csv' s ON t.id = s.id ";
    String large = " THEN UPDATE SET band = 'large', desk = 'large' ";
    String small = " THEN UPDATE SET band = 'small', desk = 'small' ";
    Map<String, String> outcomes = new LinkedHashMap<>();
    outcomes.put(
        "WHEN MATCHED AND " + largest + large + "WHEN MATCHED" + small,
        "large,large,100\nsmall,small,3900\n");
    outcomes.put(
        "AND " + largest + " WHEN MATCHED" + large + "WHEN NOT MATCHED BY SOURCE" + small,
        "large,large,100\nsmall,small,3900\n");
    String reset =
        "CREATE OR REPLACE TABLE '/triage' AS SELECT id, '' AS band, '' AS desk FROM '/tied-*.csv'";
    String[] spread = {"--broadcast=0", "--one-task=2kB", "--maps=8", "--reducers=3"};
    for (var outcome : outcomes.entrySet()) {
      twins.sql(reset);
      twins.sql(merge + outcome.getKey(), spread);
      assertThat(
              twins.sql(
                  "SELECT band, desk, count(*) AS n FROM '/triage' GROUP BY ALL ORDER BY ALL"))
          .as(outcome.getKey())
          .isEqualTo("band,desk,n\n" + outcome.getValue());
    }
    // Each row's own subquery may take another of the tied rows, so any number may be large. But a
    // row below 10 ties with none, and each row must take just one clause.
    String first =
        "WHEN MATCHED AND s.id = (SELECT id FROM '/tied-*.csv' o WHERE o.id % 10 = s.id % 10 AND"
            + " (o.id < 10) = (s.id < 10) ORDER BY paid LIMIT 1)";
    String tally =
        "SELECT count(*) FILTER (band = 'large' AND desk = 'large' AND id < 10) AS sure, count(*)"
            + " FILTER (band <> desk OR band = '') AS wrong, count(DISTINCT id) = count(*) AS once"
            + " FROM '/triage'";
    for (String otherwise : List.of(small, " THEN DELETE")) {
      twins.sql(reset);
      assertThat(twins.sql(merge + first + large + "WHEN MATCHED" + otherwise, spread))
          .isEqualTo("4000\n");
      assertThat(twins.sql(tally)).as(otherwise).isEqualTo("sure,wrong,once\n10,0,true\n");
      assertThat(
              twins.sql(
                  otherwise.equals(small)
                      ? "SELECT 4000 - count(*) AS n FROM '/triage' WHERE band IN ('large',"
                          + " 'small')"
                      : "SELECT count(*) AS n FROM '/triage' WHERE band IS DISTINCT FROM 'large'"))
          .as(otherwise)
          .isEqualTo("n\n0\n");
    }
    assertThat(
            twins.refused(
                merge
                    + "AND s.paid = (SELECT paid FROM '/tied-*.csv' o WHERE o.id = s.id LIMIT 1)"
                    + " WHEN MATCHED THEN DELETE WHEN NOT MATCHED BY SOURCE THEN DELETE"))
        .contains("USING");
  }

  @Test
  void aMergesSubqueriesMeanWhatTheyDoInDuckDb() throws Exception {
    both("CREATE TABLE '/sub/t' AS SELECT i AS id, nullif(i % 5, 0) AS n FROM range(60) t(i)");
    both("CREATE TABLE '/sub/s' AS SELECT i AS id, nullif(i % 7, 0) AS m FROM range(30, 90) t(i)");
    for (String clauses :
        List.of(
            "USING (id) WHEN MATCHED AND id IN (SELECT m * 7 FROM '/sub/s') THEN DO NOTHING WHEN"
                + " MATCHED AND n IS NULL THEN UPDATE SET n = 9 WHEN NOT MATCHED AND EXISTS (FROM"
                + " '/sub/t' o WHERE o.n = m) THEN INSERT VALUES (id, m)",
            "ON t.id = s.id AND s.id > (SELECT avg(id) FROM '/sub/t') WHEN MATCHED THEN UPDATE SET"
                + " n = m WHEN NOT MATCHED BY SOURCE AND n = (SELECT max(n) FROM '/sub/t' o WHERE"
                + " o.id < t.id) THEN DELETE",
            "ON t.id = s.id AND s.m = (SELECT max(m) FROM '/sub/s' o WHERE o.id <= s.id) WHEN"
                + " MATCHED AND (SELECT true) THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id"
                + " + 100, 0)")) {
      assertThat(
              twins.change("MERGE INTO '/sub/t' t USING '/sub/s' s " + clauses, SqlTwins.SHUFFLED))
          .as(clauses)
          .isTrue();
      twins.assertSameRows("/sub/t", List.of());
    }
  }

  @Test
  void aTokenMakesAChangeOnlyOnce() throws Exception {
    both("CREATE TABLE '/once' (n INTEGER)");
    for (int night = 0; night < 2; night++) {
      assertThat(twins.sql("INSERT INTO '/once' VALUES (1)", "--token=first")).isEqualTo("1\n");
      twins.sql("INSERT INTO '/once' VALUES (10)");
    }
    assertThat(twins.refused("DELETE FROM '/once'", "--token=first")).contains("another statement");
    assertThat(twins.sql("SELECT sum(n) AS n FROM '/once'")).isEqualTo("n\n21\n");
  }

  private void create(String path, String clustering) throws SQLException {
    String create = "CREATE TABLE '%s' (%s) ".formatted(path, RandomChanges.COLUMNS);
    twins.plain.run(create);
    twins.sql(create + clustering);
  }

  private void both(String statement, String... options) throws SQLException {
    twins.plain.run(statement);
    twins.sql(statement, options);
  }

  private String fetched(String path) throws IOException {
    Path file = Files.createTempDirectory(folder, "fetched").resolve("table.csv");
    twins.ok(List.of("get", "--table", path, file.toString()));
    return Files.readString(file);
  }
}
