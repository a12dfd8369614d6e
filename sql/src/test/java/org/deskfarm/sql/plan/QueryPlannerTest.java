package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.query.FragmentSettings;
import org.deskfarm.query.QueryExplanation;
import org.deskfarm.query.SqlText;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.TestLibrary;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryPlannerTest {
  @AutoClose
  private static final Twins TWINS =
      SkewedTables.twins()
          .with(
              "/it's \"odd\"/*.csv",
              "SELECT 5 AS \"a \"\"b\"\"\", 'x' AS \"select\", 6 AS column0");

  @Test
  void aConstantThatIsTooLargeToPlanIsNamedAsTheCause() {
    try (var planner = new QueryPlanner(new DuckDbDatabase(TestLibrary.DUCKDB), 20_000_000)) {
      CutLimits limits = Twins.Limits.ONE_TASK.limits;
      Function<String, QueryTable> none = _ -> QueryTable.getDefaultInstance();
      assertThatThrownBy(() -> planner.plan("SELECT unnest(range(300000))", Map.of(), none, limits))
          .hasMessageContaining("too large to plan");
      assertThat(planner.plan("SELECT 1 AS one", Map.of(), none, limits).getNamesList())
          .containsExactly("one");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT k % 2 x, x + 100 FROM '/a' GROUP BY 1, x          | gives one column twice
          SELECT k % 2 x FROM '/a' GROUP BY 1, x ORDER BY -x       | gives one column twice
          SELECT bit_or(v) FROM (VALUES ('10'::BIT)) t(v)          | can't use
          FROM range(3) a(x) JOIN range(2) b(y) ON true JOIN range(1) c(z) ON true FULL JOIN range(4) d(w) ON EXISTS (FROM '/c' WHERE id = x AND id = y AND id = z AND id = w) | Put that side in a WITH
          FROM '/c' o, (FROM '/b' p ASOF JOIN (FROM '/a' WHERE id <= o.id) r ON p.id >= r.id) | right side names a column
          FROM (VALUES (5), (9)) o(n), (FROM '/b' p ASOF JOIN (FROM '/a' WHERE id <= o.n) r ON p.id >= r.id) | right side names a column
          SELEC 1                                                  | syntax error
          -- nothing                                               | has 0 statements
          SELECT 1; SELECT 2                                       | has 2 statements
          DELETE FROM '/a'                                         | must be one SELECT
          SET threads = 2                                          | must be one SELECT
          PIVOT '/a' ON k USING sum(m)                             | one SELECT
          DESCRIBE '/a'                                            | deskfarm describe
          SELECT nothing_like_it FROM '/a'                         | "nothing_like_it" not found
          FROM claims                                              | as in FROM '/claims'
          FROM 'claims.csv'                                        | as in FROM '/claims'
          FROM repeat_row(1, 0, num_rows := 5)                     | table function repeat_row()
          SELECT table_name FROM duckdb_tables                     | duckdb_tables()
          SELECT row_number() OVER (PARTITION BY k) FROM '/a'      | row_number() depends on the order
          SELECT LAG(k) OVER () FROM '/a'                          | lag() depends on the order
          SELECT sum(m) OVER (ROWS UNBOUNDED PRECEDING) FROM '/a'  | ROWS depends on the order
          SELECT string_agg(s, ',') FROM '/a'                      | string_agg() depends on the order
          SELECT (SELECT first(k) FROM '/b') FROM '/a'             | first() depends on the order
          SELECT list(k) OVER (PARTITION BY s) FROM '/a'           | list() depends on the order
          SELECT DISTINCT ON (k) id FROM '/a'                      | DISTINCT ON depends on the order
          FROM '/a' LIMIT 5 OFFSET 5                               | OFFSET depends on the order
          SELECT (SELECT k + b.j FROM '/c' b(i, n) OFFSET 39) FROM '/a' | OFFSET depends on the order
          FROM '/a' ORDER BY id LIMIT 5% OFFSET 1                  | numbers of rows
          FROM '/a' POSITIONAL JOIN '/b'                           | POSITIONAL_JOIN
          FROM '/a' USING SAMPLE 10                                | SAMPLE
          FROM '/a' TABLESAMPLE 10% (system)                       | SAMPLE
          FROM range(3) WITH ORDINALITY                            | WITH ORDINALITY
          SELECT random() FROM '/a'                                | Take hash()
          SELECT age(d) FROM '/a'                                  | own clock
          SELECT approx_quantile(m, 0.5) FROM '/a'                 | are exact
          SELECT s COLLATE nocase FROM '/a' GROUP BY 1             | COLLATE
          SELECT url_encode(k::TEXT) FROM '/a'                     | the function url_encode()
          SELECT max(m, id) FROM '/a'                              | must be a constant
          SELECT 1 FROM '/a' GROUP BY GROUPING SETS ((), ())       | empty grouping set twice
          SELECT s::JSON FROM '/a'                                 | the type JSON
          SELECT d::TIMESTAMP_NS FROM '/a'                         | the type TIMESTAMP_NS
          WITH RECURSIVE r(n) USING KEY (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) FROM r | USING KEY
          WITH RECURSIVE r(n) AS (SELECT 1 UNION (WITH RECURSIVE s AS (FROM r UNION SELECT n // 2 FROM s) FROM s)) FROM r | inside the rounds
          """)
  void refusesWithTheReason(String statement, String reason) {
    assertRefused(statement, Map.of(), reason);
    assertThat(answer("SELECT count(*) FROM '/c'", Map.of())).containsExactly("40");
  }

  @Test
  void refusesWhatIsTooLongOrTooDeep() {
    assertRefused("SELECT 1" + " ".repeat(4_000_000), Map.of(), "four million characters");
    assertRefused("SELECT 1\0, 2", Map.of(), "zero byte");
    assertRefused("SELECT j" + " + j".repeat(600) + " FROM '/a'", Map.of(), "nested too deeply");
    TWINS.assertEqual("SELECT j" + " + j".repeat(100) + " FROM '/c'");
  }

  @Test
  void thePlannerCanOpenNoFile(@TempDir Path folder) throws IOException {
    String read =
        "FROM read_csv("
            + SqlText.literal(Files.writeString(folder.resolve("a.csv"), "a\n1\n").toString())
            + ")";
    var database = new JdbcDatabase();
    assertThat(database.run(read)).hasSize(1);
    try (var _ = new QueryPlanner(database)) {
      assertThatThrownBy(() -> database.run(read)).hasMessageContaining("Permission Error");
      assertThatThrownBy(() -> database.run("SET memory_limit = '9GB'"))
          .hasMessageContaining("locked");
    }
  }

  @Test
  void refusesANodeOrAFieldThatItDoesNotKnow() {
    String plan = "{error: false, plans: [{type: LOGICAL_%s, table_index: 0, children: [], %s}]}";
    OperatorReader.read(plan.formatted("DUMMY_SCAN", "alias: x"), QueryPlan.newBuilder());
    assertThatThrownBy(
            () ->
                OperatorReader.read(
                    plan.formatted("DUMMY_SCAN", "twice: true"), QueryPlan.newBuilder()))
        .hasMessageContaining("calls twice");
    assertThatThrownBy(
            () ->
                OperatorReader.read(
                    plan.formatted("DUMMY_SCAN", "depth: 1"), QueryPlan.newBuilder()))
        .hasMessageContaining("calls depth");
    assertThatThrownBy(
            () ->
                OperatorReader.read(plan.formatted("NOVELTY", "alias: x"), QueryPlan.newBuilder()))
        .hasMessageContaining("calls NOVELTY");
  }

  @Test
  void namesStayNames() {
    String statement = "SELECT *, 1 AS \"it's\" FROM '/it''s \"odd\"/*.csv'; -- the end";
    assertThat(plan(statement, Map.of()).getNamesList())
        .containsExactly("a \"b\"", "select", "column0", "it's");
    assertThat(answer(statement, Map.of())).containsExactly("5", "x", "6", "1");
  }

  @Test
  void aParameterIsAValue() {
    String text = "x'); SELECT $b, \"é\" --";
    assertThat(
            answer(
                "SELECT 'é€ $a', $a /* $c */, $A || left(min(s), 0), $b FROM '/c'",
                Map.of("a", text, "b", "007")))
        .containsExactly("é€ $a", text, text, "007");
    assertThat(
            answer(
                "SELECT typeof($a), typeof($b), $c + 1",
                Map.of("a", "12", "b", "'12'", "c", "-0.05")))
        .containsExactly("INTEGER", "VARCHAR", "0.95");
    assertThat(answer("SELECT count(*) FROM '/a' WHERE id > $least", Map.of("least", "897.5")))
        .containsExactly("2");
    assertThat(answer("SELECT count(*) FROM '/a' WHERE d <= $asof", Map.of("asof", "2023-12-31")))
        .isEqualTo(TWINS.plain().run("SELECT count(*) FROM '/a' WHERE year(d) = 2023").getFirst());
    assertRefused("SELECT $a", Map.of(), "$a has no value");
    assertRefused("SELECT 1", Map.of("a", "1"), "has no $a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".5",
        "-.5",
        "+1.5",
        "5e-01",
        "1.5E0",
        "0.50000000000000000000000000000000000000001"
      })
  void aFractionIsANumberHoweverItIsSpelled(String number) {
    String above = "SELECT count(*) FROM '/a' WHERE id - 1 > ";
    assertThat(answer(above + "$least", Map.of("least", number)))
        .isEqualTo(TWINS.plain().run(above + number).getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"12E3", "+44", "01.5", "1.2.3"})
  void aCodeStaysText(String code) {
    assertThat(answer("SELECT $code", Map.of("code", code))).containsExactly(code);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id > $x",
        "id = $x",
        "id IN ($x, 7)",
        "id BETWEEN $x AND 9",
        "coalesce(nullif(id, 2), $x) > 1",
        "id::DECIMAL(9, 1) < $x",
        "id = (SELECT $x)",
        "id IN (FROM (VALUES (1), ($x)))"
      })
  void textIsNotRoundedToANumber(String condition) {
    for (String text : List.of("01.55", "'1.55'", "1.55 ", "0155e-2")) {
      assertRefused("FROM '/a' WHERE " + condition, Map.of("x", text), "would be rounded");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(coalesce(nullif(id, 2), $x) * $y)",
        "sum(greatest(id - $y, $x))",
        "sum(CASE WHEN id >= $x THEN 1 END * $y)",
        "count(*) FILTER (id IN (SELECT $x UNION ALL SELECT $y))"
      })
  void aParameterWithNoTypeIsANumberWhereOneIsWanted(String item) {
    Map<String, PlanExpression> untyped = new HashMap<>();
    Map.of("x", "1.4", "y", "3")
        .forEach(
            (name, text) ->
                untyped.put(
                    name,
                    QueryParameters.untyped(
                        List.of(
                            QueryParameters.typed("'" + text + "'"),
                            QueryParameters.typed(text)))));
    String select = "SELECT " + item + " FROM '/a'";

    assertThat(TWINS.chain(TWINS.plan(select, untyped, Twins.Limits.SHUFFLED)).run())
        .isEqualTo(TWINS.plain().run(select.replace("$x", "1.4").replace("$y", "3")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT c FROM '/a' JOIN (VALUES ($x)) m(c) ON c::INT = id",
        "SELECT '\u00e9', c FROM '/a' JOIN (SELECT $x) m(c) ON CAST(c AS DECIMAL(9, 2)) = id",
        "SELECT $x AS c FROM '/a' WHERE id = $x::INT OR id + 1 = $x::INT"
      })
  void aParameterWithNoTypeStaysTextThoughItIsAlsoCast(String select) {
    PlanExpression code =
        QueryParameters.untyped(List.of(QueryParameters.typed("'01'"), QueryParameters.typed("1")));

    assertThat(TWINS.chain(TWINS.plan(select, Map.of("x", code), Twins.Limits.SHUFFLED)).run())
        .isNotEmpty()
        .isEqualTo(TWINS.plain().run(select.replace("$x", "'01'")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id::VARCHAR <> $x", "id / 2 > $x", "id::DECIMAL(9, 1) > $x"})
  void textThatLosesNothingIsTaken(String condition) {
    String count = "SELECT count(*) FROM '/a' WHERE " + condition;
    assertThat(answer(count, Map.of("x", "01.5")))
        .isEqualTo(TWINS.plain().run(count.replace("$x", "'01.5'")).getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM '/a' ORDER BY $by",
        "SELECT list(k ORDER BY $by) FROM '/a'",
        "SELECT row_number() OVER (ORDER BY $by) FROM '/a'",
        "SELECT sum(m) FROM '/a' GROUP BY $by",
        "SELECT DISTINCT ON ($by) k FROM '/a' ORDER BY id"
      })
  void aParameterIsNoKey(String statement) {
    assertRefused(statement, Map.of("by", "k"), "can't name a column");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH t AS (FROM '/a' LIMIT 9) FROM t WHERE id NOT IN (SELECT id FROM t) LIMIT 5",
        "FROM (WITH u AS (FROM '/b'), \"T t\"(n) AS (FROM '/a' LIMIT 9) FROM \"t t\" UNION ALL FROM"
            + " \"T t\" LIMIT 5)",
        "FROM (FROM '/a' LIMIT 9) x WHERE m > (SELECT min(m) FROM '/b' y WHERE y.k < x.k) LIMIT 5",
        "FROM (FROM '/a' LIMIT 9) x WHERE EXISTS (FROM (FROM '/b' LIMIT 7) y WHERE y.k + x.k <"
            + " x.j)",
        "SELECT count(DISTINCT k), count(DISTINCT j), sum(m) FROM (FROM '/a' LIMIT 9) LIMIT 5"
      })
  void rowsAreChosenOnce(String statement) {
    assertThat(plan(statement, Map.of()).getNodesList())
        .filteredOn(node -> node.getLimit().getCount() == 9)
        .hasSize(1);
  }

  @Test
  void aPivotFailsOnAValueThatWasNotFound() {
    String listed =
        OpenPivot.find("PIVOT '/a' ON id % 3 USING count(*) GROUP BY s")
            .orElseThrow()
            .listing(List.of("0", "1"));
    assertThatThrownBy(() -> answer(listed, Map.of())).hasMessageContaining("gave other rows");
  }

  @Test
  void aPivotOfTiesFailsOnAValueThatItDoesNotMeetAgain() {
    OpenPivot pivot =
        OpenPivot.find("PIVOT (SELECT id % 2 odd FROM '/a' ORDER BY id LIMIT 4) ON odd")
            .orElseThrow();
    assertThat(answer(pivot.listing(List.of("0", "1")), Map.of())).containsExactly("2", "2");
    assertThatThrownBy(() -> answer(pivot.listing(List.of("0", "1", "2")), Map.of()))
        .hasMessageContaining("gave other rows");
  }

  @Test
  void aParameterMayFollowNoBreakSpaces() {
    assertThat(answer("SELECT\u00a0'\u00a0',\u2003$r,\u00a0$r + 10", Map.of("r", "1")))
        .containsExactly("\u00a0", "1", "11");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM range(9) ORDER BY 1 LIMIT (SELECT 2.5)",
        "FROM range(9) ORDER BY 1 LIMIT (SELECT 3.5)",
        "SELECT DISTINCT range % 2, any_value(range) OVER (PARTITION BY range % 2 ORDER BY range"
            + " DESC ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM range(5000)",
        "SELECT list_zip([id], NULL), list_zip(n, [id], true) FROM (SELECT id, NULL n FROM '/c')",
        "SELECT id, list_concat(n, n), n[1:2], list_sort(n), flatten(n), map_keys(n) FROM (SELECT"
            + " id, NULL n FROM '/c')",
        "SELECT unnest(n), unnest([id]) FROM (SELECT id, NULL n FROM '/c')",
        "SELECT id, [k % 3] IN (SELECT [k % 3] FROM '/c' i WHERE i.id < o.id) FROM '/c' o",
        "SELECT count(*), count(b.id) FROM '/a' a LEFT JOIN '/b' b ON a.k = b.k AND {'s': [a.s]} ="
            + " {'s': [b.s]}"
      })
  void rareFormsAnswerAsInDuckDb(String statement) {
    TWINS.assertEqual(statement);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT p.id, r.id FROM '/c' p ASOF JOIN (FROM '/c' o WHERE EXISTS (FROM '/c' WHERE id >"
            + " o.id * 2)) r ON p.id > r.id",
        "SELECT k % 2 x, 42 y, y + 1, count(*) FROM '/a' GROUP BY 1, x, y",
        "WITH abc AS (FROM range(3) a(x) JOIN range(2) b(y) ON true JOIN range(1) c(z) ON true)"
            + " FROM abc FULL JOIN range(4) d(w) ON EXISTS (FROM '/c' WHERE id = x AND id = y AND"
            + " id = z AND id = w)",
        "SELECT id FROM '/c' o WHERE EXISTS (FROM '/c' p ASOF JOIN '/c' r ON p.id > r.id WHERE r.id"
            + " > o.id)"
      })
  void formsBesideThoseThatDuckDbGetsWrongAreAnswered(String statement) {
    TWINS.assertEqual(statement);
  }

  /** Plain DuckDB may give no rows for it. */
  @Test
  void aConditionAboveAJoinWithASubqueryReadsItsOwnColumns() {
    assertThat(
            answer(
                "SELECT count(*) FROM '/c' a RIGHT JOIN '/c' b ON (SELECT 3::BIGINT) = a.id SEMI"
                    + " JOIN '/c' c ON (b.id + 1 = c.id OR a.id > c.id + 100)",
                Map.of()))
        .containsExactly("39");
  }

  @Test
  void aSubqueryJoinsTheElementsOfAListThatHoldsANull() {
    assertThat(
            answer(
                "SELECT (SELECT count(*) FROM (SELECT unnest(l) x) JOIN (SELECT unnest(l) x) USING"
                    + " (x)) FROM (SELECT [1, NULL, 1] l)",
                Map.of()))
        .containsExactly("4");
  }

  @Test
  void anInfiniteTimeHasAnInfiniteDate() {
    assertThat(
            answer(
                "SELECT count(*) FROM (VALUES (TIMESTAMP 'infinity', 1), (TIMESTAMP '2025-01-01',"
                    + " 2)) v(t, y) WHERE t::DATE = DATE 'infinity' OR (t = TIMESTAMP 'infinity'"
                    + " AND y = 2)",
                Map.of()))
        .containsExactly("1");
  }

  @Test
  void theSignOfAZeroTellsTwoCallsApart() {
    assertThat(
            answer(
                "SELECT atan2(-0.0::DOUBLE, k) < atan2(0.0::DOUBLE, k) FROM (SELECT (id -"
                    + " 1)::DOUBLE k FROM '/c' WHERE id = 0)",
                Map.of()))
        .containsExactly("true");
  }

  @Test
  void aRunningCountWithAFilterIsCarriedAcrossTasks() {
    TWINS.assertEqual(
        "SELECT id, count(s) FILTER (k > 2) OVER (PARTITION BY id % 2 ORDER BY id), count(s) FILTER"
            + " (id % 3 = 0) OVER (ORDER BY k) FROM '/a'");
  }

  @Test
  void questionMarksAreNumberedAsDuckDbDoes() {
    assertThat(StatementText.withNumberedParameters("SELECT ?,'?',(?)/*?*/,$5,?3,?"))
        .isEqualTo("SELECT  $1 ,'?',( $2 )/*?*/,$5,?3, $6 ");
  }

  @Test
  void theClockIsReadOnceAndByThePlanner() {
    String statement =
        """
        SELECT count(DISTINCT (now(), current_date, localtimestamp, if(id < 0, NULL, current_timestamp))),
          bool_and(today() + k - k = current_date) FROM '/a'
        """;
    assertThat(answer(statement, Map.of())).containsExactly("1", "true");
    assertThat(plan(statement, Map.of()).getNodesList().toString())
        .doesNotContain("now", "current", "today");
  }

  @Test
  void aTaskIsInUtcWhateverItsPcsZone() {
    try (var database = new JdbcDatabase()) {
      database.run("SET TimeZone = 'Asia/Tokyo'; SET Calendar = 'japanese'");
      FragmentSettings.STATEMENTS.forEach(database::run);
      assertThat(database.run("SELECT year(t), hour(t) FROM (SELECT to_timestamp(0) t)").getFirst())
          .containsExactly("1970", "0");
    }
  }

  @Test
  void explainsItsJobs() {
    QueryPlan plan =
        plan(
            "SELECT c.s, sum(a.m) FROM '/a' a JOIN '/c' c USING (k) WHERE c.j > 9 GROUP BY 1",
            Map.of());
    assertThat(
            QueryExplanation.of(plan)
                .lines()
                .filter(line -> !line.contains("SELECT"))
                .collect(joining("\n")))
        .startsWith(
            """
            Job 1
              Maps
                source(0): a share of /c (k, j, s)
            Job 2
              Maps
                source(0): a share of /a (k, m)
                source(1): all of job 1's output
            Job 3, the answer
              One map
                source(0): all of job 2's output
            """);
  }

  private static void assertRefused(
      String statement, Map<String, String> parameters, String reason) {
    assertThatThrownBy(() -> plan(statement, parameters))
        .isInstanceOf(RefusedStatementException.class)
        .hasMessageContaining(reason);
  }

  private static List<String> answer(String statement, Map<String, String> parameters) {
    return TWINS.chain(plan(statement, parameters)).run().getFirst();
  }

  private static QueryPlan plan(String statement, Map<String, String> parameters) {
    Map<String, PlanExpression> typed = new HashMap<>();
    parameters.forEach((name, value) -> typed.put(name, QueryParameters.typed(value)));
    return TWINS.plan(statement, typed, Twins.Limits.SHUFFLED);
  }
}
