package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that the peers write as Parquet, and queries that wait for a job on the cluster. */
final class StoredAnswersIT {
  private static final String OF_EVERY_TYPE =
      """
      SELECT i, i % 3 + 2022 AS year,
        ['motor', 'a/b=c %41?', 'NULL', NULL, '', 'caf' || chr(233), '_x'][i % 7 + 1] AS line,
        if(i % 11 = 0, NULL, i % 2 = 0) AS open, (i % 200 - 100)::TINYINT AS tiny,
        (-i % 30000)::SMALLINT AS small, nullif(i % 1000, 3)::INTEGER AS whole, i::UINTEGER AS unsigned,
        (i / 4)::FLOAT AS single, if(i = 5, 'nan'::DOUBLE, i / -7) AS real,
        (i / -100)::DECIMAL(7,2) AS short, (i * 1001.5)::DECIMAL(15,3) AS medium,
        ((i - 9000)::HUGEINT * 10000000000000000000)::DECIMAL(38,4) AS long,
        DATE '1960-01-01' + i::INT AS day, TIME '01:02:03.5' + to_seconds(i % 5000) AS clock,
        TIMESTAMP '2024-02-29 23:59:59.000001' + to_minutes(i) AS moment,
        TIMESTAMPTZ '1969-12-31 12:00:00' + to_minutes(i) AS instant, md5(i::VARCHAR)::UUID AS id,
        if(i % 13 = 0, NULL, repeat(md5(i::VARCHAR), i % 9)) AS note, unhex(md5((i % 5)::VARCHAR)) AS bytes,
        NULL::INTEGER AS nothing
      FROM '/numbers'\
      """;

  @TempDir static Path folder;
  private static Farm farm;
  private static SqlTwins twins;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, 4);
    twins = new SqlTwins(farm, folder);
    twins.put("numbers", "SELECT i FROM range(60000) t(i)");
  }

  @AfterAll
  static void stop() throws Exception {
    try (Farm _ = farm) {
      twins.close();
    }
  }

  /** With little memory a file has several row groups, and so several chunks. */
  @ParameterizedTest
  @CsvSource({"whole, --memory=64MB", "parts, '--partition-by=year,LINE --maps=4 --one-task=2MB'"})
  void duckDbAndQueriesReadEveryValueOfAParquetOutput(String name, String options)
      throws Exception {
    twins.sql(OF_EVERY_TYPE, ("--output=/" + name + " --format=parquet " + options).split(" ", -1));
    twins.ok(List.of("get", "/" + name, folder.resolve(name).toString()));
    twins.plain.run(
        "CREATE VIEW \"/%s\" AS FROM read_parquet('%s/**/*.parquet')"
            .formatted(name, folder.resolve(name)));
    String rows = "SELECT year, line, * EXCLUDE (year, line) FROM (%s) ORDER BY i";

    String written = twins.sql(rows.formatted("FROM '/" + name + "'"));
    twins.plain.requireAnswer(rows.formatted(OF_EVERY_TYPE), written, true);
    twins.plain.requireAnswer(rows.formatted("FROM '/" + name + "'"), written, true);
    twins.assertEqual(
        "SELECT count(*), sum(medium) FROM '/%s' WHERE year = 2023 AND line = 'NULL' AND i > 40000"
            .formatted(name),
        true,
        SqlTwins.SHUFFLED);
    try (Stream<Path> files = Files.walk(folder.resolve(name))) {
      assertThat(files.filter(file -> file.toString().endsWith(".parquet"))).hasSizeLessThan(50);
    }
  }

  @Test
  void anEmptyAnswerKeepsItsColumnsAndUnfitPartitionsAreRefused() {
    String rows = "SELECT i, i % 2 AS odd, i / 2 AS half FROM '/numbers' WHERE i % 5 > 9";
    twins.sql(rows, "--output=/none", "--format=parquet", "--partition-by=odd", "--maps=3");
    assertThat(twins.sql("FROM '/none'")).isEqualTo("i,odd,half\n");

    Map.of("even", "no column", "half", "DOUBLE", "odd,odd", "twice")
        .forEach(
            (columns, why) ->
                assertThat(
                        twins.refused(
                            rows, "--output=/no", "--format=parquet", "--partition-by=" + columns))
                    .contains(why));
  }

  @Test
  void noPartitionIsHiddenOrGivenAnotherValueByItsPath() {
    String rows = "SELECT 'paid.partial' AS state, 1 AS n";
    twins.sql(rows, "--output=/states", "--format=parquet", "--partition-by=state");
    assertThat(twins.sql("FROM '/states'")).isEqualTo("n,state\n1,paid.partial\n");
    assertThat(
            twins
                .run(
                    List.of(
                        "sql",
                        rows,
                        "--output=/state=open",
                        "--format=parquet",
                        "--partition-by=state"))
                .err())
        .contains("gives a value already");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void partitionsAndSnapshotsChangeNoAnswer(int seed) throws Exception {
    var random = new Random(seed);
    List<String> kinds =
        new ArrayList<>(
            List.of(
                "['7', '12', '100', '2024-1-5', NULL][i % 5 + 1]",
                "['Null', 'NULL', 'ann@home', '', NULL][i % 5 + 1]",
                "[9, 100000000000000000000, -3][i % 3 + 1]::DECIMAL(38, 0)",
                "[true, false, NULL][i % 3 + 1]",
                "(i % 12 - 1)::SMALLINT",
                "DATE '0999-12-30' + i::INTEGER % 4",
                "(i % 3)::VARCHAR",
                "NULL::INTEGER"));
    Collections.shuffle(kinds, random);
    String path = "/kept" + seed;
    String rows =
        "SELECT i, i * 2 AS p_, %s AS p, %s AS q FROM range(90) t(i) ORDER BY q DESC, p, i"
            .formatted(kinds.get(0), kinds.get(1));
    twins.plain.run("CREATE TABLE \"" + path + "\" AS " + rows);
    twins.sql(rows, "--output=" + path, "--format=parquet", "--partition-by=p,q");
    twins.ok(List.of("snapshot", "create", path, "then"));

    for (String name : List.of(path, path + "@then")) {
      for (String statement :
          List.of(
              "SELECT *, typeof(p), typeof(q) FROM '%s' ORDER BY p, q, i",
              "SELECT count(*), max(q) FROM '%s' WHERE p IS NOT NULL")) {
        twins.plain.requireAnswer(
            statement.formatted(path), twins.sql(statement.formatted(name)), true);
      }
    }
    twins.assertEqual("FROM '" + path + "' ORDER BY i", true, SqlTwins.SHUFFLED);
    Path local = folder.resolve("kept" + seed + ".csv");
    twins.ok(List.of("get", "--table", path, local.toString()));
    twins.plain.requireAnswer(rows, Files.readString(local), true);
  }

  @Test
  void aSnapshotsNameIsNoPartOfAFoldersValue() throws Exception {
    put("/owned/by=ann@home/a.csv", "id,paid\n1,10\n");
    twins.ok(List.of("snapshot", "create", "/owned/by=ann@home", "q4"));
    String both =
        "SELECT a.by, b.by AS kept FROM '/owned/by=ann@home' a JOIN '/owned/by=ann@home@q4' b"
            + " USING (id) WHERE b.by = 'ann@home'";
    for (List<String> options : List.of(List.<String>of(), SqlTwins.SHUFFLED, SqlTwins.BROADCAST)) {
      assertThat(twins.sql(both, options.toArray(String[]::new)))
          .isEqualTo("by,kept\nann@home,ann@home\n");
    }
    Path local = folder.resolve("owned.csv");
    twins.ok(List.of("get", "--table", "/owned/by=ann@home@q4", local.toString()));
    assertThat(local).hasContent("id,paid,by\n1,10,ann@home\n");
  }

  @Test
  @KnownBug(
      slug = "partitions_override_order_by",
      rank = Rank.WRONG_ANSWER,
      summary =
          "If an answer was stored with `--partition-by`, and its `ORDER BY` doesn't start with"
              + " those columns, `get --table` gives the rows in order only within each partition.",
      failsWith = "rows in the order asked for")
  void aPartitionedAnswerKeepsAnOrderByOtherColumns() throws Exception {
    twins.sql(
        "SELECT i, i % 2 AS odd FROM range(4) t(i) ORDER BY i",
        "--output=/ranked", "--format=parquet", "--partition-by=odd");
    Path local = folder.resolve("ranked.csv");
    twins.ok(List.of("get", "--table", "/ranked", local.toString()));
    assertThat(Files.readAllLines(local))
        .as("rows in the order asked for")
        .containsExactly("i,odd", "0,0", "1,1", "2,0", "3,1");
  }

  @Test
  @KnownBug(
      slug = "late_snapshot_names_folders_value",
      rank = Rank.MISREAD_INPUT,
      summary =
          "If a snapshot of a folder such as `line=motor` is made while the job that reads it waits"
              + " for `--after`, the column's value has the snapshot's name: `motor@q4`. Make the"
              + " snapshot first.",
      failsWith = "value of the folder.*motor@q4")
  void aSnapshotThatIsMadeWhileAQueryWaitsIsNoPartOfAFoldersValue() throws Exception {
    put("/closing/line=motor/a.csv", "id,paid\n1,10\n");
    Path gate = folder.resolve("closing-gate");
    String earlier =
        detach(
            "stream",
            "--input=/closing",
            "--output=/closed",
            "--reducers=0",
            "--mapper=sh -c 'until [ -e %s ]; do sleep 0.1; done; cat'".formatted(gate));
    String query;
    try {
      query =
          detach(
              "sql",
              "SELECT line FROM '/closing/line=motor@q4'",
              "--after=" + earlier,
              "--output=/closed-lines");
      twins.ok(List.of("snapshot", "create", "/closing/line=motor", "q4"));
    } finally {
      Files.createFile(gate);
    }
    twins.ok(List.of("job", "wait", query));
    assertThat(twins.sql("FROM '/closed-lines'"))
        .as("value of the folder")
        .isEqualTo("line\nmotor\n");
  }

  @Test
  @KnownBug(
      slug = "odd_folder_values_stay_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A few spellings in a folder's name stay text where DuckDB reads a number or a date, such"
              + " as `code=0x10` and `until=infinity`. Cast the column.",
      failsWith = "gave .VARCHAR VARCHAR. for .BIGINT DATE")
  void oddSpellingsInFoldersNamesHaveDuckDbsTypes() throws Exception {
    Path local = folder.resolve("spelled");
    Path file = Files.createDirectories(local.resolve("code=0x10/until=infinity")).resolve("a.csv");
    Files.writeString(file, "id,paid\n1,10\n");
    twins.ok(List.of("put", local.toString(), "/spelled"));
    String types = "SELECT typeof(code) || ' ' || typeof(until) AS types FROM '%s'";
    twins.plain.requireAnswer(types.formatted(file), twins.sql(types.formatted("/spelled")), true);
  }

  @Test
  void aDeclaredTableAndItsListOfKeysTakeNoColumnsFromFolders() throws Exception {
    twins.sql("CREATE TABLE '/year=2024/book' CLUSTER BY policy AS SELECT 'P1' AS policy, 5 AS n");
    twins.sql(
        "INSERT INTO '/year=2024/book' SELECT * REPLACE ('P2' AS policy) FROM '/year=2024/book'");
    put("/day=2026-05-01/keys.csv", "policy\nP1\n");
    twins.ok(List.of("table", "erase", "/year=2024/book", "--keys", "/day=2026-05-01/keys.csv"));
    assertThat(twins.sql("FROM '/year=2024/book'")).isEqualTo("policy,n\nP2,5\n");
  }

  @Test
  void aLoadKeepsAFoldersTextThatLooksLikeADate() throws Exception {
    Path day = Files.createDirectories(folder.resolve("coded/code=2024-1-5/day=2024-2-7"));
    Files.writeString(day.resolve("a.csv"), "id,paid\n1,10\n");
    twins.sql("CREATE TABLE '/coded' (id BIGINT, paid BIGINT, code VARCHAR, day DATE)");
    twins.ok(List.of("sync", folder.resolve("coded").toString(), "/coded", "--settle=0s"));
    assertThat(twins.sql("SELECT code, day FROM '/coded'"))
        .isEqualTo("code,day\n2024-1-5,2024-02-07\n");
  }

  @Test
  void twoPathsOfOneStoredFileEachHaveItsRows() throws Exception {
    Path file = folder.resolve("history.csv");
    Files.writeString(file, "id,note\n" + ("1," + "x".repeat(97) + "\n").repeat(8_000));
    twins.ok(List.of("put", file.toString(), "/history/a.csv", "--chunk-size=1kB"));
    twins.ok(List.of("snapshot", "create", "/history", "q4"));
    twins.ok(List.of("mv", "/history", "/both/version=new"));
    twins.ok(List.of("snapshot", "restore", "/history", "q4"));
    twins.ok(List.of("mv", "/history", "/both/version=old"));
    assertThat(twins.sql("SELECT version, sum(id) AS n FROM '/both' GROUP BY 1 ORDER BY 1"))
        .isEqualTo("version,n\nnew,8000\nold,8000\n");
  }

  @Test
  void filenameBindsWhereDuckDbsDoesAndIsNoPartOfARow() throws Exception {
    put("/named/a.csv", "claim,amount\n1,10\n2,20\n");
    put("/named/b.csv", "claim,amount\n2,20\n");
    put("/listed.csv", "filename,claim\n/named/a.csv,1\n/named/c.csv,7\n");
    String all = " FROM '/named' t WHERE filename LIKE '%.csv'";
    Map.of(
            "SELECT filename FROM '/listed.csv' WHERE filename NOT IN (SELECT filename FROM"
                + " '/named')",
            "filename\n/named/c.csv\n",
            "SELECT claim AS filename, concat(filename) AS path FROM '/named' WHERE claim = 1",
            "filename,path\n1,/named/a.csv\n",
            "SELECT count(DISTINCT t)" + all,
            "count(DISTINCT t)\n2\n",
            "SELECT max(COLUMNS('a'))" + all,
            "claim,amount\n2,20\n",
            "SELECT max(COLUMNS(lambda c: c LIKE '%m%'))" + all,
            "claim,amount\n2,20\n",
            "SELECT * LIKE '%m%'" + all + " AND claim = 1",
            "claim,amount\n1,10\n",
            "SELECT filename, amount FROM '/listed.csv' JOIN '/named' USING (claim)",
            "filename,amount\n/named/a.csv,10\n",
            "SELECT claim AS filename, count(*) AS n FROM '/named' GROUP BY filename ORDER BY 1",
            "filename,n\n1,1\n2,2\n",
            "FROM '/named' t(filename) WHERE filename = 1",
            "filename,amount\n1,10\n")
        .forEach((statement, answer) -> assertThat(twins.sql(statement)).isEqualTo(answer));
  }

  @Test
  void theLongestListIsStoredAsItIsPrinted() {
    String statement =
        IntStream.range(0, 100_000)
            .mapToObj(number -> "'policy " + number * 7 + "'")
            .collect(
                Collectors.joining(
                    ",", "SELECT count(*) AS n FROM '/numbers' WHERE 'policy ' || i IN (", ")"));
    twins.sql(statement, "--output=/chosen");
    assertThat(twins.sql("FROM '/chosen'")).isEqualTo("n\n8572\n");
  }

  private static void put(String path, String text) throws IOException {
    Path file = Files.writeString(Files.createTempFile(folder, "rows", ".csv"), text);
    twins.ok(List.of("put", file.toString(), path, "--has-header"));
  }

  @Test
  void detachedQueriesWaitOnTheClusterThroughAKilledLeader() throws Exception {
    for (int year = 2022; year < 2025; year++) {
      Path file = Files.createDirectories(folder.resolve("rates")).resolve(year + ".csv");
      Files.writeString(file, "year,rate\n" + year + "," + (year - 2020) + "\n");
    }
    twins.ok(List.of("put", folder.resolve("rates").toString(), "/rates"));
    twins.sql("CREATE VIEW '/rate' AS SELECT rate FROM '/rates' WHERE year = 2023");
    Path gate = folder.resolve("gate");
    String job =
        detach(
            "stream",
            "--input=/numbers",
            "--output=/raw",
            "--output-columns=odd,n",
            "--reducers=0",
            "--maps=3",
            "--mapper=sh -c 'until [ -e %s ]; do sleep 0.1; done; awk \"/^[0-9]/ { print \\$1 %% 2 \\\",\\\" \\$1 }\"'"
                .formatted(gate));
    String[] totals = {
      "sql",
      "SELECT odd, sum(n * rate) AS due FROM '/raw', '/rate' WHERE n >= $least GROUP BY 1",
      "-Dleast=59996",
      "--after=" + job,
      "--output=/totals",
      "--token=tonight"
    };
    String first = detach(totals);
    String second =
        detach(
            "sql",
            "FROM '/totals'",
            "--after=" + first,
            "--output=/lake",
            "--format=parquet",
            "--partition-by=odd");
    String wrong = detach("sql", "SELECT m FROM '/raw'", "--after=" + job, "--output=/wrong");
    String none =
        detach(
            "stream",
            "--after=" + job,
            "--input=/raw",
            "--output=/nothing",
            "--output-columns=a,b",
            "--reducers=0",
            "--mapper=sed d");
    twins.sql("CREATE TABLE '/book' CLUSTER BY i AS FROM '/numbers' WHERE i < 100");
    twins.sql("DELETE FROM '/book' WHERE i >= 10");
    String counts =
        detach(
            "sql",
            "SELECT count(a) AS n FROM '/nothing' UNION ALL SELECT sum(i) FROM '/book'",
            "--after=" + none,
            "--output=/counts");
    assertThat(detach(totals)).isEqualTo(first);
    int leader = farm.leader();
    farm.awaitQuorumWithout(Set.of(leader));
    farm.peer(leader).crash();
    Files.createFile(gate);

    twins.ok(List.of("job", "wait", second));
    assertThat(twins.sql("SELECT odd, due FROM '/lake' ORDER BY 1"))
        .isEqualTo("odd,due\n0,359982\n1,359988\n");
    assertThat(detach(totals)).isEqualTo(first);
    twins.ok(List.of("job", "wait", counts));
    assertThat(twins.sql("FROM '/counts' ORDER BY n")).isEqualTo("n\n0\n45\n");
    assertThat(twins.run(List.of("job", "wait", wrong)).err()).contains("\"m\" not found");
    try (Cluster cluster = farm.connect()) {
      assertThat(cluster.jobs().status(Long.parseLong(first)).getQuery().getSkippedBytes())
          .isGreaterThanOrEqualTo(2 * Files.size(folder.resolve("rates/2022.csv")));
    }
    farm.up();
  }

  private static String detach(String... words) {
    return twins.ok(Stream.concat(Stream.of(words), Stream.of("--detach")).toList()).strip();
  }
}
