package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.query.Cutter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each construct, and each way in which cutting could give a wrong answer in silence. */
@Tag("slow")
class CutRulesTest {
  @AutoClose
  private static final Twins TWINS =
      SkewedTables.twins()
          .with(
              "/hot",
              "SELECT id, if(id % 4 > 0, 7, nullif(id % 400, 0))::BIGINT AS k FROM range(4000)"
                  + " t(id)");

  static Stream<Named<String>> statements() {
    return Stream.of("traps.sql", "constructs.sql").flatMap(StatementFiles::named);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.k BETWEEN b.k AND b.k + 5", "b.d > a.d AND b.d < a.d + 9"})
  void aJoinWithBandsLooksItsRowsUp(String condition) {
    LocalChain chain =
        TWINS.assertEqual(
            "SELECT a.id, b.id FROM '/a' a JOIN '/b' b ON " + condition, Twins.Limits.ONE_TASK);
    assertThat(chain.jobs.getLast().getMaps(0).getSelect()).containsPattern(" ON \\(\\w+ = ");
  }

  @ParameterizedTest
  @MethodSource("statements")
  void givesDuckDbsAnswer(String statement) {
    TWINS.assertEqual(statement);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT (SELECT k FROM '/b' b WHERE b.j = a.j) FROM '/a' a | More than one row
          SELECT count(*) FROM '/a' WHERE k = (SELECT k FROM '/b')  | More than one row
          SELECT sum(s::INT) FROM '/a'                              | Could not convert
          SELECT max(k * 100000000) FROM '/a'                       | Overflow
          SELECT max((m * 1e13)::DECIMAL(18, 2) * 9) FROM '/a'      | Overflow
          """)
  void failsWhereDuckDbFails(String statement, String message) {
    assertThatThrownBy(() -> TWINS.plain().run(statement)).hasMessageContaining(message);
    for (Twins.Limits limits : Twins.Limits.FINE) {
      assertThatThrownBy(TWINS.chain(TWINS.plan(statement, Map.of(), limits))::run)
          .hasMessageContaining(message);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT id FROM '/a' WHERE k > 3                                        | 1 | 0
          SELECT sum(m), avg(m), stddev(m), corr(k, j), arg_max(s, id) FROM '/a' | 1 | 3
          SELECT c.s, count(*) FROM '/a' JOIN '/c' c USING (k) GROUP BY 1        | 2 | 0
          SELECT count(*) FROM (FROM '/a' UNION ALL FROM '/b')                   | 1 | 6
          SELECT year(d) y, sum(m) FROM '/a' GROUP BY ROLLUP (y)                 | 2 | 0
          FROM '/a' ORDER BY id LIMIT 5                                          | 1 | 15
          FROM '/a' a JOIN '/b' b ON a.k = b.k WHERE b.id < 9                    | 2 | 0
          FROM '/c' c LEFT JOIN '/a' a ON c.id = a.id                            | 1 | 80
          SELECT k, sum(a.m + b.m) FROM '/a' a JOIN '/b' b USING (k) GROUP BY k  | 1 | 1500
          """)
  void movesNoMoreThanItMust(String statement, int jobs, long rowsExchanged) {
    LocalChain chain = TWINS.assertEqual(statement, Twins.Limits.MIXED);
    assertThat(chain.jobs.size()).isEqualTo(jobs);
    assertThat(chain.reduceRows.stream().mapToLong(Long::longValue).sum())
        .isLessThanOrEqualTo(rowsExchanged);
  }

  @Test
  void aLargeSortSharesEvenAHotKeyAmongItsRanges() {
    LocalChain chain =
        TWINS.assertEqual("SELECT k > 0 AS hot, id FROM '/a' ORDER BY hot", Twins.Limits.SHUFFLED);
    int ranges = chain.jobs.getLast().getPartitions();
    assertThat(ranges).isGreaterThan(10);
    assertThat(chain.reduceRows.reversed().subList(0, ranges))
        .allMatch(rows -> rows < 2 * 900 / ranges);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT h.id, b.m FROM '/hot' h JOIN '/b' b ON h.k = b.id",
        "SELECT h.id, b.id FROM '/hot' h LEFT JOIN '/b' b ON h.k = b.j AND b.m > h.id",
        "SELECT id FROM '/hot' h WHERE NOT EXISTS (FROM '/b' b WHERE b.j = h.k)",
        "SELECT h.id, b.id FROM '/hot' h ASOF JOIN '/b' b ON h.k = b.k AND h.id > b.id"
      })
  void aJoinSpreadsAKeyWithThreeQuartersOfTheRows(String statement) {
    List<Long> shares =
        TWINS.assertEqual(statement, Twins.Limits.SHUFFLED).reduceRows.reversed().subList(0, 3);
    assertThat(Collections.max(shares)).isLessThan(2 * Collections.min(shares));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, row_number() OVER (ORDER BY k, id), ntile(7) OVER (ORDER BY k, id), ntile(9999)"
            + " OVER (ORDER BY id) FROM '/hot'",
        "SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w"
            + " FROM '/hot' WINDOW w AS (PARTITION BY k ORDER BY nullif(id % 300, 5) DESC)",
        "SELECT id, sum(id) FILTER (id > 999) OVER w, avg(id * 0.01) OVER w, min(k) OVER w,"
            + " max(k::TEXT) OVER w, count(k) OVER w FROM '/hot' WINDOW w AS (ORDER BY id // 3)",
        "SELECT id, id / sum(id) OVER (PARTITION BY k), median(id) OVER (PARTITION BY k) FROM"
            + " '/hot'",
        "SELECT k, count(*), median(id * id % 1009), quantile_cont((id * id * -0.37)::DECIMAL(18,"
            + " 2), [0.001, 0.995, 1]), quantile_disc('x' || id, 0.7) FILTER (id < 3000 AND k < 99)"
            + " FROM '/hot' GROUP BY k",
        // As a double, 0.57 of a hundred cents is just under 57.
        "SELECT id // 2, quantile_cont((id - 500.43)::DECIMAL(18, 2), [0.29, 0.57, 0.58, 0.575])"
            + " FROM '/hot' GROUP BY 1",
        "SELECT quantile_disc(id, [0, 0.9]), quantile_cont((id * 99999999999937)::DECIMAL(18, 0),"
            + " 0.77) FROM '/hot'"
      })
  void noTaskHasAllOfALargePartition(String statement) {
    assertThat(TWINS.assertEqual(statement, Twins.Limits.SHUFFLED).mostRowsOfOneRoute)
        .isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "RIGHT JOIN", "SEMI JOIN"})
  void aSideThatIsTooLargeToBroadcastStillFiltersTheOther(String join) {
    LocalChain chain =
        TWINS.assertEqual(
            "FROM '/hot' h " + join + " (FROM '/b' WHERE id % 2 = 0) b ON h.id = b.j",
            Twins.Limits.MIXED);

    assertThat(chain.reduceRows.stream().mapToLong(Long::longValue).sum()).isBetween(300L, 700L);
  }

  @Test
  void aSumOfDoublesThatIsReadTwiceIsAddedUpOnce() {
    String statement =
        """
        WITH totals AS (SELECT k, sum(sqrt(id)) AS total FROM '/a' GROUP BY k)
        SELECT k FROM totals WHERE total = (SELECT max(total) FROM totals)
        """;
    assertThat(TWINS.assertEqual(statement, Twins.Limits.SHUFFLED).jobs)
        .flatExtracting(SqlProgram::getMapsList)
        .flatExtracting(SqlFragment::getSourcesList)
        .filteredOn(SqlSource::hasTable)
        .hasSize(1);
  }

  /** With all its passes, DuckDB 2.0.0 finds none. */
  @Test
  void aLeftJoinThatLooksForMissesKeepsTheRestOfItsCondition() {
    String misses =
        """
        SELECT count(*) FROM '/c' a LEFT JOIN (FROM '/c' LIMIT 100) b
        ON a.id = b.id AND b.m IS NULL WHERE b.id IS NULL
        """;
    assertThat(TWINS.chain(TWINS.plan(misses, Map.of(), Twins.Limits.SHUFFLED)).run())
        .isEqualTo(TWINS.plain().run("SELECT count(m) FROM '/c'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # The inner keys, of which the first is the outer one's; the jobs; and whether rows are sent whole.
          id // 4 AS x, id     | 2 | true
          k AS x, id           | 3 | true
          id % 200 AS x, id % 400 | 3 | false
          if(id % 20 = 0, 0, id) AS x | 2 | false
          """)
  void aTrialDecidesHowALargeGroupByIsShuffled(String keys, int jobs, boolean whole) {
    LocalChain chain =
        TWINS.assertEqual(
            "SELECT x, max(n), sum(s) FROM (SELECT "
                + keys
                + ", count(*) n, sum(k) s FROM '/hot' GROUP BY ALL) GROUP BY x",
            Twins.Limits.SHUFFLED);

    assertThat(chain.jobs).hasSize(jobs);
    assertThat(chain.jobs.get(1).getMaps(0).getSelect().contains("GROUP BY")).isNotEqualTo(whole);
  }

  @Test
  void aListMayHaveAHundredThousandValues() {
    String statement = "SELECT count(*), sum(m) FROM '/a' WHERE j ";
    QueryPlan plan =
        TWINS.plan(statement + "IN " + list(100_000, "%d"), Map.of(), Twins.Limits.SHUFFLED);
    assertThat(TWINS.chain(plan).run())
        .isEqualTo(TWINS.plain().run(statement + "% 3 = 0 AND j >= 0"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, k NOT IN NUMBERS, s IN TEXTS, m IN NUMBERS, try(j IN NUMBERS) FROM '/a'",
        "SELECT id, list_filter([k, j], lambda x: x IN NUMBERS) FROM '/a' ORDER BY k IN NUMBERS,"
            + " id",
        "SELECT k IN NUMBERS, count(*) FILTER (s IN TEXTS), sum(if(j IN NUMBERS, m, 0)) FROM '/a'"
            + " GROUP BY 1",
        "SELECT id, rank() OVER (ORDER BY k IN NUMBERS), median(id) FILTER (j IN NUMBERS) OVER ()"
            + " FROM '/a'",
        "SELECT a.id, b.id FROM '/a' a FULL JOIN '/b' b ON a.k = b.k AND a.j + b.j IN NUMBERS"
      })
  void aLongListMayStandAnywhere(String statement) {
    TWINS.assertEqual(
        statement.replace("NUMBERS", list(600, "%d")).replace("TEXTS", list(600, "'a%d'")),
        List.of(Twins.Limits.MIXED, Twins.Limits.STEPWISE_MIXED));
  }

  private static String list(int count, String value) {
    return IntStream.range(0, count)
        .mapToObj(at -> value.formatted(3 * at))
        .collect(joining(", ", "(", ")"));
  }

  @Test
  void aLargeInIsNotBroadcast() {
    LocalChain chain =
        TWINS.assertEqual("SELECT id, k IN (SELECT k FROM '/b') FROM '/a'", Twins.Limits.SHUFFLED);
    assertThat(chain.jobs.getLast().getMapsCount()).isEqualTo(2);
  }

  @Test
  void theSmallTablesOfAStarAreFilteredAtOnce() {
    String star =
        "SELECT sum(a.m) FROM '/a' a JOIN '/c' x ON a.k = x.k JOIN '/c' y ON a.j = y.j WHERE x.m >"
            + " 5 AND y.m < 500";
    assertThat(Cutter.ready(TWINS.plan(star, Map.of(), Twins.Limits.BROADCAST), Map.of()))
        .hasSize(2);
  }
}
