package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.deskfarm.query.PlanSizes;
import org.deskfarm.sql.plan.Twins.Limits;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At any length, a statement is answered or refused. */
@Tag("slow")
class LongStatementsTest {
  @AutoClose
  private static final Twins TWINS =
      new Twins()
          .with(
              "/t",
              "SELECT nullif(i, 3) AS n, 'L' || i % 4 AS line, (i / 4)::DECIMAL(9, 2) AS paid,"
                  + " if(i = 5, 'unknown', 'P' || i) AS code FROM range(12) t(i)");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          400 | SELECT @ AS total FROM '/t'                     | n        | +
          400 | SELECT line, sum(@) FROM '/t' GROUP BY ALL      | paid     | -
          120 | SELECT n FROM '/t' WHERE @ > 9 ORDER BY n       | n * # / 7 | +
          120 | SELECT sum(n) FILTER (@ > 200) FROM '/t'        | n        | +
          120 | SELECT max(@) OVER (PARTITION BY line) FROM '/t' | n       | +
          120 | SELECT @ FROM '/t'                              | line     | `||`
          100 | SELECT n FROM '/t' WHERE @                      | (n = # AND line = 'L#') | OR
          200 | SELECT n FROM '/t' WHERE @                      | (n = # AND line = 'L#') | OR
          251 | SELECT n, @ FROM '/t'                           | (n = # AND line = 'L#') | OR
          251 | SELECT n FROM '/t' WHERE NOT (@)                | (n = # AND line = 'L#') | OR
          """)
  void aChainIsAnswered(int terms, String statement, String term, String operator) {
    TWINS.assertEqual(statement.replace("@", chain(terms, term, operator)), Limits.SHUFFLED);
  }

  /** Plain DuckDB doesn't survive the first. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          (n = # AND line = 'L#')             | OR  | 3
          (n, line) = (#, 'L#')               | OR  | 3
          n BETWEEN # AND #                   | OR  | 11
          n = #                               | OR  | 11
          NOT (n = # AND line = 'L#')         | AND | 8
          """)
  void thousandsOfConditionsAreAnswered(String term, String operator, String rows) {
    assertThat(answer("SELECT count(*) FROM '/t' WHERE " + chain(3000, term, operator)))
        .containsExactly(rows);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 900, 20_000})
  void aLongerSumIsRefused(int terms) {
    assertThatThrownBy(() -> answer("SELECT " + chain(terms, "n", "+") + " FROM '/t'"))
        .isInstanceOf(RefusedStatementException.class)
        .hasMessageMatching("(?s).*(too deeply|depth).*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count_if(CASE WHEN code SIMILAR TO 'P[0-9]+' THEN @ END) FROM '/t'",
        "SELECT sum(if(code = 'unknown', -1, (NOT @)::INTEGER)) FROM '/t'",
        "SELECT max(coalesce(nullif(code = 'unknown', false), @)) FROM '/t'"
      })
  void aLongListKeepsItsGuard(String statement) {
    TWINS.assertEqual(
        statement.replace("@", "substr(code, 2)::INTEGER IN (" + chain(600, "#0", ",") + ")"),
        Limits.SHUFFLED);
  }

  @Test
  void aLongListWithNoGuardFailsForABadValue() {
    String test = "substr(code, 2)::INTEGER IN (" + chain(600, "#0", ",") + ")";
    assertThatThrownBy(() -> answer("SELECT count_if(" + test + ") FROM '/t'"))
        .hasMessageContaining("nknown");
  }

  @Test
  void theLongestListFitsAJob() {
    String list = chain(100_000, "'123e4567-e89b-12d3-a456-426614#'", ",");
    assertThat(
            TWINS
                .plan("FROM '/t' WHERE code IN (" + list + ")", Map.of(), Limits.SHUFFLED)
                .getSerializedSize())
        .isLessThan(PlanSizes.MOST_BYTES);
  }

  private static List<String> answer(String statement) {
    return TWINS.chain(TWINS.plan(statement, Map.of(), Limits.ONE_TASK)).run().getFirst();
  }

  private static String chain(int terms, String term, String operator) {
    return IntStream.range(0, terms)
        .mapToObj(number -> term.replace("#", String.valueOf(number)))
        .collect(joining(" " + operator + " "));
  }
}
