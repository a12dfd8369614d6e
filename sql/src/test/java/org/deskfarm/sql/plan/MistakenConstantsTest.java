package org.deskfarm.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.QueryPlan;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MistakenConstantsTest {
  @AutoClose
  private static final Twins TWINS =
      new Twins()
          .with(
              "/t",
              "SELECT id, -id::DOUBLE k, DATE '2024-01-01' + id::INT d, [TIMESTAMP 'infinity',"
                  + " TIMESTAMP '-infinity', TIMESTAMP '2025-01-01'][id % 3 + 1] t FROM range(1,"
                  + " 61) t(id)");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          d + INTERVAL 1 MONTH                  | d + INTERVAL 30 DAY
          max(d + INTERVAL '1 year')            | max(d + 12 * INTERVAL 30 DAY)
          max(time_bucket('1 month', d))        | max(time_bucket('30 days', d))
          d + [INTERVAL 1 YEAR][id]             | d + [INTERVAL 360 DAY][id]
          d + INTERVAL 1 MONTH                  | list_transform([d], lambda x: x + INTERVAL 30 DAY)
          max(atan2(-0e0, k))                   | max(atan2(0, k))
          count(*) OVER (ORDER BY d RANGE INTERVAL 1 MONTH PRECEDING) | count(*) OVER (ORDER BY d RANGE INTERVAL 30 DAY PRECEDING)
          """)
  void aColumnIsTheSameBesideItsLookAlike(String one, String other) {
    String form =
        "SELECT id, %s FROM '/t' " + (one.startsWith("max") ? "GROUP BY id " : "") + "ORDER BY id";
    QueryPlan both = plan(form.formatted(one + ", " + other));
    List<List<String>> rows = TWINS.chain(both).run();

    assertThat(rows.stream().map(row -> row.get(row.size() - 2)).toList())
        .isEqualTo(lastColumn(form.formatted(one)));
    assertThat(rows.stream().map(List::getLast).toList())
        .isEqualTo(lastColumn(form.formatted(other)))
        .isNotEqualTo(lastColumn(form.formatted(one)));
    assertThat(both.getNamesList()).noneMatch(name -> name.contains("SELECT"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          d + INTERVAL 1 MONTH > '2024-02-10' AND d + INTERVAL 30 DAY > '2024-02-10' | 50
          t::DATE = 'infinity' OR t::DATE = DATE 'infinity'                         | 20
          date(t) = '-infinity' OR (t = '-infinity' AND id = 1)                     | 20
          """)
  void noConditionIsDropped(String condition, String count) {
    assertThat(lastColumn("SELECT count(*) FROM '/t' WHERE " + condition)).containsExactly(count);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          k.round(1)                 | 30
          d.year(), k.abs()          | 30
          1 x, list_transform([id], lambda x: x + 1) | 30
          30 AS grace                | grace
          15 AS half, half * 2 grace | grace
          30 AS grace, 7 AS k, k + 1 | grace
          id                         | coalesce(NULL, 30)
          id                         | CASE WHEN 1 < 2 THEN 30 END
          id                         | nullif(30, 0)
          count(*) OVER ()           | [30][1]
          """)
  void thirtyDaysAreSeenHoweverTheyAreWritten(String other, String days) {
    String statement =
        "SELECT %s, d + INTERVAL 1 MONTH, d + INTERVAL (%s) DAY FROM '/t' WHERE id = 1 ORDER BY 1"
            .formatted(other, days);
    assertThat(lastColumn(statement)).containsExactly("2024-02-01 00:00:00");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          d + INTERVAL 30 DAY AS due, d + INTERVAL 1 MONTH AS renewal, renewal > due FROM '/t' WHERE id = 1 | true
          d + INTERVAL 30 DAY AS due, d + INTERVAL 1 MONTH AS renewal, id FROM '/t' WHERE id IN (1, 40) ORDER BY renewal - due LIMIT 1 | 40
          d + INTERVAL 30 DAY AS due, d + INTERVAL 1 MONTH AS renewal, id FROM '/t' WHERE renewal > due ORDER BY due LIMIT 1 | 1
          d + INTERVAL 30 DAY AS due, d + INTERVAL 1 MONTH AS renewal, count(*) FROM '/t' WHERE id = 1 GROUP BY due, renewal HAVING renewal > due | 1
          d + INTERVAL 30 DAY AS due, max(d + INTERVAL 1 MONTH) AS renewal, renewal > due FROM '/t' WHERE id = 1 GROUP BY d | true
          30 AS terms, terms AS grace, d + INTERVAL 1 MONTH, (d + INTERVAL (grace) DAY)::DATE FROM '/t' WHERE id = 1 | 2024-02-01
          30 AS id, id AS grace, d + INTERVAL 1 MONTH, (d + INTERVAL (grace) DAY)::DATE FROM '/t' WHERE k = -1 | 2024-01-03
          30 AS id, d + INTERVAL 1 MONTH, (d + INTERVAL (id) DAY)::DATE FROM '/t' WHERE k = -1 | 2024-01-03
          coalesce(d, 'infinity') AS valid_to, valid_to > d FROM '/t' WHERE (d + INTERVAL 7 DAY)::DATE > '2023-01-01' AND (id = 1 OR id = 200) | false
          """)
  void theAliasOfAHiddenConstantMayBeUsedAgain(String rest, String last) {
    assertThat(lastColumn("SELECT " + rest)).containsExactly(last);
  }

  @Test
  void whereNeitherCanBeHiddenTheRefusalHasACure() {
    String form =
        "SELECT list_transform([d], lambda x: x + %s) = list_transform([d], lambda x: x + %s) FROM"
            + " '/t', (SELECT INTERVAL 30 DAY AS span) WHERE id = 1";
    assertThatThrownBy(() -> plan(form.formatted("INTERVAL 1 MONTH", "INTERVAL 30 DAY")))
        .hasMessageContaining("may take the constant 30 days for another");
    assertThat(lastColumn(form.formatted("INTERVAL 1 MONTH", "span"))).containsExactly("false");
  }

  private static List<String> lastColumn(String statement) {
    return TWINS.chain(plan(statement)).run().stream().map(List::getLast).toList();
  }

  private static QueryPlan plan(String statement) {
    return TWINS.plan(statement, Map.of(), Twins.Limits.SHUFFLED);
  }
}
