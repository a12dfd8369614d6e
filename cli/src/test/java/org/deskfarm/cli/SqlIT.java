package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.testing.TpcH;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code deskfarm sql} on a calm cluster, against plain DuckDB. */
final class SqlIT extends OnOneFarm {
  private static final String AWKWARD =
      """
      SELECT i, (i - 3) * 1.25 AS amount, i / (i - 1) AS ratio, i % 2 = 0 AS even, DATE '1999-12-30' + i::INT AS day,
        TIMESTAMP '2024-02-29 12:00:00.5' AS seen, sum(i) OVER (ORDER BY i) AS total,
        ['', NULL, ' padded ', 'a,"b"', 'two' || chr(10) || 'lines', '007', 'Total', 'NA', 'é'][i + 1] AS note
      FROM range(9) t(i)
      """;

  private static SqlTwins twins;
  private static String risk;

  @BeforeEach
  void putOnce() throws Exception {
    if (twins == null) {
      twins = new SqlTwins(farm, folder);
      twins.putTpcH();
      risk = twins.putClaims();
    }
  }

  @AfterAll
  static void closeDuckDb() throws SQLException {
    twins.close();
  }

  static IntStream queries() {
    return IntStream.rangeClosed(1, TpcH.QUERIES);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void tpcHGivesDuckDbsAnswersHoweverItIsCut(int query) throws SQLException {
    for (List<String> options : List.of(List.<String>of(), SqlTwins.SHUFFLED, SqlTwins.BROADCAST)) {
      twins.assertEqual(TpcH.query(query), true, options);
    }
  }

  @Test
  void theRiskQueryGivesDuckDbsAnswer() throws SQLException {
    twins.assertEqual(risk, false, List.of());
    twins.assertEqual(risk, false, SqlTwins.SHUFFLED);
  }

  @Test
  void aPivotFindsItsColumnsAndARecursionRuns() throws Exception {
    String pivot =
        "PIVOT (FROM '/claims' WHERE paid_cents > $least) ON year(loss_date) USING sum(paid_cents)"
            + " GROUP BY line";
    twins.plain.run("CREATE TABLE pivoted AS " + pivot.replace("$least", "9"));
    twins.plain.requireAnswer("FROM pivoted", twins.sql(pivot, "-Dleast=9"), false);
    twins.sql(pivot, "-Dleast=9", "--output=/pivoted");
    twins.plain.requireAnswer("FROM pivoted", twins.sql("FROM '/pivoted'"), false);

    twins.assertEqual(
        """
        WITH RECURSIVE up AS (SELECT o_orderkey AS k, 0 AS n FROM '/orders' UNION ALL
          SELECT o_custkey, n + 1 FROM up JOIN '/orders' ON k = o_orderkey AND o_custkey < k)
        SELECT sum(k), histogram(n) FROM up
        """,
        false,
        SqlTwins.SHUFFLED);
  }

  @Test
  void aLargeAnswerIsSortedByManyTasksWhetherPrintedOrStored() throws Exception {
    String sorted = "SELECT l_comment, l_orderkey, l_linenumber FROM '/lineitem' ORDER BY ALL DESC";

    twins.assertEqual(sorted, true, List.of("--one-task=300kB"));
    twins.sql(sorted, "--one-task=300kB", "--output=/sorted");

    twins.plain.requireAnswer(sorted, "a,b,c\n" + twins.ok(List.of("cat", "/sorted")), true);
    assertThat(twins.ok(List.of("ls", "/sorted"))).contains("part-00005.csv");
  }

  @Test
  void anOutputKeepsItsTypesAndItsValuesForLaterQueries() throws Exception {
    twins.sql(AWKWARD, "--output=/awkward");

    twins.plain.requireAnswer(AWKWARD, twins.sql("FROM '/awkward'"), false);
    assertThat(twins.ok(List.of("describe", "/awkward")))
        .contains("9 rows", "BOOLEAN", "TIMESTAMP");
    assertThat(twins.refused("SELECT 1 AS one", "--output=/awkward")).contains("/awkward");
    twins.sql("SELECT 1 AS one WHERE false", "--output=/awkward", "--replace");
    assertThat(twins.sql("SELECT count(one) AS n FROM '/awkward'")).isEqualTo("n\n0\n");
  }

  @Test
  void theCommandReadsAFileAndPrintsEachFormat() throws Exception {
    String query = "SELECT $n + 1 AS n,\r\n$t AS t, '' AS e, NULL AS z, 1 / 0 AS x;\r\n";
    Files.writeString(folder.resolve("q.sql"), "\ufeff" + query, UTF_16LE);
    List<String> given = List.of("sql", "-f", folder + "/q.sql", "-Dn=1.50", "-Dt=x'); --");

    Deskfarm.Result csv = farm.ok(given.toArray());

    assertThat(csv.out()).isEqualTo("n,t,e,z,x\n2.50,x'); --,\"\",,inf\n");
    assertThat(csv.err()).doesNotContain("committed");
    assertThat(twins.sql("-- Where t = a quote.\n" + query, "-Dn=1.50", "-Dt=\"", "--format=json"))
        .isEqualTo("[{\"n\":2.50,\"t\":\"\\\"\",\"e\":\"\",\"z\":null,\"x\":\"inf\"}]\n");
    assertThat(twins.sql(query, "-Dn=1.50", "-Dt=\033", "--format=table"))
        .isEqualTo("   n  t       e     z    x\n2.50  \\u001b     NULL  inf\n");
  }

  @Test
  void aRefusalOrAFailureSaysWhyAndPrintsNoRows() {
    assertThat(twins.refused("SELEC 1")).contains("syntax error");
    assertThat(twins.refused("FROM '/absent'")).contains("/absent does not exist");
    assertThat(twins.refused("SELECT nothing FROM '/nation'")).contains("nothing");
    assertThat(twins.refused("SELECT random()")).contains("random");
    assertThat(twins.refused("SELECT [1] AS l", "--output=/list")).contains("column l");
    assertThat(twins.refused("SELECT l_shipmode::INT FROM '/lineitem'", "--one-task=1kB"))
        .contains("Could not convert string");
  }

  @Test
  void rowsThatDoNotFitAtOnceAreTakenInHalves() throws SQLException {
    twins.assertEqual(
        "SELECT count(*), sum(m) FROM (SELECT median(i) AS m FROM range(1000000) t(i) GROUP BY i //"
            + " 2)",
        true,
        List.of("--memory=48MB", "--reducers=1"));
  }

  @Test
  void aHotKeyInAJoinIsSpread() throws Exception {
    twins.put("hot", "SELECT if(i % 4 = 0, i, 7) AS k, i FROM range(80000) t(i)");
    Path report = folder.resolve("hot.json");

    twins.assertEqual(
        "SELECT i, o_custkey FROM '/hot' JOIN '/orders' ON k = o_orderkey",
        false,
        List.of("--broadcast=0", "--one-task=20kB", "--reducers=8", "--report=" + report));

    JsonObject figures = JsonParser.parseString(Files.readString(report)).getAsJsonObject();
    assertThat(figures.get("largest_range_bytes").getAsLong())
        .isPositive()
        .isLessThan(figures.get("shuffle_bytes").getAsLong() / 4);
  }

  @Test
  void aPercentileOrARankNeedNotFitInOneTask() throws SQLException {
    twins.assertEqual(
        "SELECT median(i % 99999) FROM range(4000000) t(i) GROUP BY if(i % 9 = 0, i % 10, 424242)",
        false, List.of("--memory=32MB", "--one-task=3MB"));
    twins.assertEqual(
        "SELECT sum(i * r) FROM (SELECT i, rank() OVER (ORDER BY hash(i) % 999999) r FROM"
            + " range(1000000) t(i))",
        false, List.of("--memory=32MB"));
  }

  @Test
  void aChunkWhoseRowsDoNotFitIsTakenInParts() throws SQLException {
    twins.assertEqual(
        "SELECT count(*), sum(k), sum(n) FROM (SELECT k, count(*) n FROM (SELECT c_custkey * 1000 +"
            + " unnest(range(1000)) k FROM '/customer') GROUP BY k)",
        false,
        List.of("--memory=32MB", "--maps=1"));
  }

  @Test
  void aKeyThatCannotFitIsNamed() {
    assertThat(
            twins.refused(
                "SELECT mad(i) FROM range(8000000) t(i) GROUP BY if(i % 9 = 0, i % 1000,"
                    + " 424242)",
                "--memory=48MB"))
        .contains("the key 424242", "--memory");
  }

  @Test
  void aQueryIsListedCancelledAndFollowedLikeAJob() throws Exception {
    String endless = "SELECT sum(i % 7) AS s FROM range(9000000000000) t(i)";
    String id = twins.sql(endless, "--output=/endless", "--detach", "--one-task=1000TB").strip();
    assertThat(twins.ok(List.of("job", "list"))).containsPattern(id + " +running.*SELECT sum");
    assertThat(twins.refused("SELECT 1 AS one", "--output=/endless")).contains("reserved");

    twins.ok(List.of("job", "cancel", id));

    assertThat(twins.ok(List.of("job", "explain", id))).contains("cancelled");
    Farm.eventually("its task has stopped", farm::isIdle);
    String first = twins.sql("SELECT 41 AS n", "--output=/endless", "--detach").strip();
    assertThat(twins.sql("SELECT n + 1 AS n FROM '/endless'", "--after=" + first))
        .isEqualTo("n\n42\n");
  }
}
