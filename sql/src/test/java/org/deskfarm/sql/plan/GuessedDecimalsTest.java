package org.deskfarm.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.QueryPlan;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A guessed DECIMAL answers no worse than the DOUBLE that DuckDB would read from the same file. */
class GuessedDecimalsTest {
  private static final String ROWS =
      """
      SELECT id, (25000.51 + id * id * 7.07)::%s paid, (1.083412 - id * 0.010101)::%s rate,
        DATE '2024-01-01' + id::INT due FROM range(10) t(id)
      """;
  private static final String DECIMALS = ROWS.formatted("DECIMAL(18,2)", "DECIMAL(18,6)");

  @AutoClose
  private static final Twins TWINS =
      new Twins()
          .with("/t", DECIMALS, true)
          .with("/declared", DECIMALS)
          .with("/doubles", ROWS.formatted("DOUBLE", "DOUBLE"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT median(paid), quantile_cont(paid, 0.99), mad(paid) FROM '/t'",
        "SELECT percentile_cont(0.37) WITHIN GROUP (ORDER BY paid DESC) FROM '/t'",
        "SELECT quantile_cont(paid, [0.37, 0.5])[1], median(paid) FILTER (id > 1) + 1 FROM '/t'",
        "SELECT median(paid) OVER (ORDER BY id) FROM '/t' ORDER BY id DESC",
        "SELECT median(COLUMNS('paid|rate|id')) FROM '/t'",
        "SELECT list_median(l), list_mad(l), list_aggregate(l, 'Quantile_Cont', 0.37),"
            + " array_aggr(l, 'me' || 'dian') FROM (SELECT list(paid ORDER BY id) l FROM '/t')",
        "SELECT list(paid ORDER BY id).list_median() FROM '/t'",
        "SELECT fill(if(id IN (0, 4), paid, NULL)) OVER (ORDER BY id ** 3) FROM '/t' ORDER BY id <>"
            + " 1",
        "WITH s AS (SELECT sum(paid) x FROM '/t' GROUP BY id) SELECT median(x) * 3, (SELECT mad(x)"
            + " FROM s) FROM s",
        "SELECT \"median(paid)\" FROM (SELECT median(paid) FROM '/t')",
        "PIVOT (SELECT id // 6 g, paid FROM '/t') ON g IN (0, 1) USING median(paid), max(paid * 2)",
        "SELECT sum(paid * rate * rate), sum(paid * (1 + 0.0325) * (1 + 0.0325) * (1 + 0.0325))"
            + " FROM '/t'",
        "SELECT sum(paid * paid * paid * rate * rate * rate * rate) FROM '/t'",
        "SELECT sum(paid * rate * rate * rate * rate * rate * rate * rate) FROM '/t'",
        "SELECT count(*) FROM '/t' WHERE rate * rate * paid > 2 * 14000",
        "SELECT t.paid * rate * rate FROM '/t' t GROUP BY paid * RATE * rate ORDER BY ALL",
        "SELECT sum(x * rate) FROM (SELECT paid * rate x, rate FROM '/t' UNION ALL SELECT 1, 1)"
      })
  void answersAsDoublesDo(String statement) {
    String reference = statement.replace("'/t'", "'/doubles'");
    List<String> right = TWINS.plain().run(reference).getFirst();
    QueryPlan plan = plan(statement);
    List<String> answer = TWINS.chain(plan).run().getFirst();

    assertThat(plan.getNamesList())
        .isEqualTo(
            TWINS.plain().run("DESCRIBE " + reference).stream().map(List::getFirst).toList());
    for (int at = 0; at < right.size(); at++) {
      assertThat(Double.parseDouble(answer.get(at)))
          .isCloseTo(Double.parseDouble(right.get(at)), withinPercentage(1e-10));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(paid), min(rate), quantile_disc(paid, 0.5), median(due), max(id * 2) FROM '/t'",
        "SELECT median(paid::DECIMAL(12, 2)) FROM '/t'",
        "SELECT typeof(list_aggr(l, 'sum')), list_aggr(l, 'max'), list_median(l::DECIMAL(12, 2)[])"
            + " FROM (SELECT list(paid ORDER BY id) l FROM '/t')",
        "SELECT median(d.paid), max(d.paid * d.rate), sum(t.paid) FROM '/declared' d JOIN '/t' t"
            + " USING (id)"
      })
  void sumsAndChosenTypesKeepDuckDbsRules(String statement) {
    TWINS.assertEqual(statement, Twins.Limits.SHUFFLED);
  }

  @Test
  void aProductStaysExact() {
    assertThat(TWINS.chain(plan("SELECT sum(paid * rate * rate) FROM '/t'")).run())
        .isEqualTo(TWINS.plain().run("SELECT sum(paid::DECIMAL(38, 2) * rate * rate) FROM '/t'"));
  }

  @Test
  void anAnswerKnowsWhichOfItsTypesWereGuessed() {
    assertThat(plan("SELECT id, paid + 1, paid::DECIMAL(9, 2) FROM '/t'").getGuessedResultsList())
        .containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"median(COLUMNS(*))", "paid.median()"})
  void aPercentileThatCannotBeCastIsRefused(String call) {
    assertThatThrownBy(() -> plan("SELECT " + call + " FROM '/t'"))
        .hasMessageContaining("::DOUBLE");
  }

  private static QueryPlan plan(String statement) {
    return TWINS.plan(statement, Map.of(), Twins.Limits.SHUFFLED);
  }
}
