package org.deskfarm.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A guessed DECIMAL answers no worse than the DOUBLE that DuckDB would read from the same file. */
@Tag("slow")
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
          .with(
              "/claims",
              """
              SELECT id, id // 3 claim, (0.412345 + id // 3 * 0.01)::DECIMAL(18,6) rate,
                ([1100.10, 2200.20, -3300.30][id % 3 + 1] * (id // 3 + 1))::DECIMAL(18,2) paid,
                (1234567890123456.00 + id * 0.01)::DECIMAL(18,2) ref FROM range(30) t(id)
              """,
              true)
          .with(
              "/quotients",
              "SELECT '5000000000.3333333333333333333333333333'::DECIMAL(38,28) earned FROM"
                  + " range(10)",
              true)
          .with(
              "/large",
              "SELECT 123456789.123456789012::DECIMAL(38,12) a,"
                  + " 987654321.123456789012::DECIMAL(38,12) b, 0.1234567891::DECIMAL(18,10) rate",
              true)
          .with("/declared", DECIMALS)
          .with("/doubles", ROWS.formatted("DOUBLE", "DOUBLE"));

  @Test
  @KnownBug(
      slug = "product_of_large_amounts_overflows",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A product of several large amounts and rates fails with an overflow if it needs over 38"
              + " digits, until one factor is cast to `DOUBLE`.",
      failsWith = "Overflow in multiplication")
  void aProductOfSeveralLargeAmountsDoesNotOverflow() {
    String product = answer("SELECT max(ref * ref * rate) FROM '/claims'").getFirst().getFirst();
    assertThat(Double.parseDouble(product)).isBetween(7.6e29, 7.7e29);
  }

  @Test
  void aProductOfTwoLongAmountsDoesNotOverflow() {
    List<String> row = answer("SELECT sum(a * b), a * rate FROM '/large' GROUP BY 2").getFirst();
    assertThat(Double.parseDouble(row.getFirst())).isBetween(1.219326312e17, 1.219326313e17);
    assertThat(row.getLast())
        .isEqualTo(
            new BigDecimal("123456789.123456789012")
                .multiply(new BigDecimal("0.1234567891"))
                .toString());
  }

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
        "SELECT sum(x * rate) FROM (SELECT paid * rate x, rate FROM '/t' UNION ALL SELECT 1, 1)",
        "WITH RECURSIVE r AS (SELECT *, 0 k FROM '/t' WHERE rate > 1.05 AND paid > 0 UNION ALL"
            + " SELECT id, paid, rate * 1.03, due, k + 1 FROM r WHERE k < 9) SELECT sum(rate),"
            + " sum(paid) FROM r",
        "SELECT paid.median() FROM '/t'",
        "SELECT paid, rate FROM (SELECT median(COLUMNS(*)) FROM '/t')",
        "SELECT * EXCLUDE (due) REPLACE (paid * rate AS paid) FROM '/t' ORDER BY paid",
        "SELECT * EXCLUDE (due) REPLACE (median(paid) OVER () AS paid) FROM '/t' ORDER BY id",
        "SELECT median(paid) FROM (SELECT * REPLACE (paid * rate AS paid, id::INT AS id) FROM"
            + " '/t')",
        "SELECT max(t.paid * 3), max(i.paid * 3 // 2) FROM '/t' t, (SELECT id paid FROM '/t') i",
        "SELECT least(sum(t.paid), max(d.rate)) FROM '/t' t JOIN '/declared' d USING (id)",
        "SELECT count(*) FROM '/t' WHERE paid > '25000.505'",
        "SELECT weighted_avg(paid * rate, paid) FROM '/t'",
        "SELECT PAID FROM '/t' WHERE id = 1 UNION ALL SELECT sum(rate * rate * rate * rate) FROM"
            + " '/t' ORDER BY 1",
        "SELECT least(least(sum(paid), max(rate)), sum(paid * 0.001)) FROM '/t'",
        "SELECT least(sum(COLUMNS('paid|rate')), 0.0000004125) FROM '/t'",
        "SELECT least(sum(paid), max(rate)), grouping(id) FROM '/t' GROUP BY ROLLUP (id) ORDER BY"
            + " id",
        "SELECT least(t.paid * rate, rate * rate) FROM '/t' t GROUP BY least(paid * rate, rate *"
            + " rate) ORDER BY 1",
        "SELECT sum(paid * 1.0325 * 1.0325 * 1.0325 * 1.0325 * 1.0325 * 1.0325 * 1.0325 * 1.0325 *"
            + " 1.0325 * 1.0325) FROM '/t'",
        "SELECT list_reduce(list(rate ORDER BY id), lambda a, b: a * b) FROM '/t'"
      })
  @MethodSource("mixtures")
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
  @ValueSource(
      strings = {
        "median(paid)",
        "least(max(rate), sum(paid))",
        "sum(if(id > 4, paid * rate, paid * rate * rate))",
        "(SELECT median(paid * k) FROM '/t', (VALUES (1), (2)) v(k), (VALUES ('unread')))",
        "median(COLUMNS('paid|due'))",
        "sum(paid * 1.0325)::DECIMAL(18, 1)",
        "count(*) FILTER (paid > 25000.505 OR paid = 25000.51)"
      })
  void aSumOfAmountsStaysExactBeside(String other) {
    QueryPlan plan = plan("SELECT sum(paid), " + other + " FROM '/t'");
    assertThat(plan.getResults(0).getType()).isEqualTo(SqlTypes.decimal(38, 2));
  }

  @Test
  void aRemainderOfAProductIsExact() {
    assertThat(
            answer(
                "SELECT max((paid * rate) % 0.000000001) = 0, max((paid * paid) % 0.0000001) = 0"
                    + " FROM '/t'"))
        .containsExactly(List.of("true", "true"));
  }

  /** Its labels fit within a plan's depth until its casts are added. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStatementThatIsTooDeepForItsCastsIsRefused() {
    answersAsDoublesDo(nestedLeast(15));
    assertThatThrownBy(() -> plan(nestedLeast(90))).hasMessageContaining("would round");
  }

  private static String nestedLeast(int depth) {
    return IntStream.range(0, depth)
        .mapToObj(at -> "least(sum(paid + " + at + "), ")
        .collect(Collectors.joining("", "SELECT ", "max(rate)" + ")".repeat(depth) + " FROM '/t'"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH RECURSIVE r AS (%s UNION ALL SELECT claim, bal * 1.03, k + 1 FROM r WHERE k < 2)"
            + " SELECT count(DISTINCT claim) FROM r",
        "SELECT count(bal) - 1 FROM (%s UNION ALL SELECT 0, sum(rate * rate * rate * rate), 0 FROM"
            + " '/claims')"
      })
  void anAliasDoesNotCarryADoubleBackIntoItsSelect(String form) {
    String open =
        "SELECT claim, sum(paid) FILTER (paid > 0) AS bal, 0 k FROM '/claims' GROUP BY 1 HAVING"
            + " claim = 0 OR bal - max(paid) - min(paid) FILTER (paid > 0) <> 0";
    assertThat(answer(form.formatted(open))).containsExactly(List.of("1"));
  }

  @Test
  void quotientsOf28DecimalsMayBeAddedUpAndComparedWithLargeNumbers() {
    assertThat(
            answer(
                "SELECT round(sum(earned)), round(avg(earned)), count(*) FILTER (earned <"
                    + " 99999999999), round(max(least(earned, 10000000000))) FROM '/quotients'"))
        .containsExactly(List.of("50000000003.0", "5000000000.0", "10", "5000000000.0"));
  }

  /** Each claim's payments cancel, which they don't as doubles. */
  @ParameterizedTest
  @MethodSource("neighbours")
  void noOtherExpressionMakesASumOrAKeyInexact(String other) {
    assertThat(
            answer(
                """
                WITH t AS (FROM '/claims')
                SELECT count(*) FILTER (balance <> 0), sum(refs), sum(net), count(other) FROM (
                  SELECT sum(paid) balance, count(DISTINCT ref) refs, sum(paid * rate) net, %s other
                  FROM t GROUP BY claim)
                """
                    .formatted(other)))
        .containsExactly(List.of("0", "30", "0.00000000", "10"));
  }

  /** Whatever type they share, sums and products keep every digit. */
  @ParameterizedTest
  @MethodSource("exactMixtures")
  void sumsThatMeetAreThoseOfExactArithmetic(String form, List<List<String>> factors) {
    List<List<String>> rows = TWINS.plain().run("SELECT paid, rate FROM '/t'");
    List<BigDecimal> sums =
        factors.stream()
            .map(
                term ->
                    rows.stream()
                        .map(
                            row ->
                                term.stream()
                                    .map(
                                        each ->
                                            each.replace("paid", row.get(0))
                                                .replace("rate", row.get(1)))
                                    .map(BigDecimal::new)
                                    .reduce(BigDecimal.ONE, BigDecimal::multiply))
                        .reduce(BigDecimal.ZERO, BigDecimal::add))
            .toList();
    Object[] terms =
        factors.stream().map(each -> "sum(" + String.join(" * ", each) + ")").toArray();

    assertThat(new BigDecimal(answer(form.formatted(terms)).getFirst().getFirst()))
        .isEqualByComparingTo(sums.get(0).add(sums.get(1)));
  }

  static Stream<Arguments> exactMixtures() {
    var random = new Random(2);
    List<String> forms =
        List.of(
            "SELECT least(%s, %s) + greatest(%1$s, %2$s) FROM '/t'",
            "SELECT if(count(*) > 3, %s, %s) + coalesce(%2$s, %1$s) FROM '/t'",
            "SELECT list_sum([%s, %s]) FROM '/t'",
            "SELECT sum(x) FROM (SELECT %s x FROM '/t' UNION ALL SELECT %s FROM '/t')",
            "WITH a AS (SELECT %s x FROM '/t'), b AS (SELECT %s FROM '/t') SELECT sum(x) FROM (FROM"
                + " a UNION ALL FROM b)",
            "SELECT sum(value) FROM (UNPIVOT (SELECT %s a, %s b FROM '/t') ON COLUMNS(*))",
            "SELECT %s + lag(%1$s, 1, %2$s) OVER (ORDER BY count(*)) FROM '/t'");
    Supplier<List<String>> term =
        () ->
            Stream.concat(
                    Stream.of(pick(random, "paid", "rate")),
                    Stream.generate(() -> pick(random, "paid", "rate", "0.8", "1.035"))
                        .limit(random.nextInt(3)))
                .toList();
    return IntStream.range(0, 56)
        .mapToObj(
            at -> Arguments.of(forms.get(at % forms.size()), List.of(term.get(), term.get())));
  }

  static Stream<String> neighbours() {
    var random = new Random(3);
    List<String> forms =
        List.of(
            "least(%s, %s)",
            "CASE WHEN claim > 3 THEN %s ELSE %s * 1.05 END",
            "greatest(%s, %s, 0.001, max(ref))",
            "lag(%s, 1, %s) OVER (ORDER BY claim)",
            "%s * %s * sum(paid * rate * rate * rate)",
            "median(%s) OVER () + %s",
            "(SELECT min(x) FROM (SELECT %s x FROM t UNION SELECT %s FROM t))",
            "(WITH RECURSIVE r(n, x) AS (SELECT 0, %s FROM t UNION ALL SELECT n + 1, x * y FROM r,"
                + " (SELECT %s y FROM t) WHERE n < 2) SELECT max(x) FROM r)");
    return IntStream.range(0, 48)
        .mapToObj(at -> forms.get(at % forms.size()).formatted(total(random), total(random)));
  }

  /** Sums, products and constants meet in every way that gives them one type. */
  static Stream<String> mixtures() {
    var random = new Random(1);
    List<String> forms =
        List.of(
            "SELECT least(%s, %s), greatest(%1$s, %2$s) FROM '/t'",
            "SELECT if(count(*) > 3, %s, %s), coalesce(%2$s, %1$s) FROM '/t'",
            "SELECT [%s, %s][1], [{'x': %2$s}, {'x': %1$s}][1].x FROM '/t'",
            "SELECT %s + %s, %1$s * %2$s, %1$s / %2$s FROM '/t'",
            "SELECT min(x), max(x) FROM (SELECT %s x FROM '/t' UNION ALL SELECT %s FROM '/t')",
            "SELECT min(value) FROM (UNPIVOT (SELECT %s a, %s b FROM '/t') ON a, b)",
            "SELECT lag(%s, 1, %s) OVER (ORDER BY count(*)) FROM '/t'",
            "WITH RECURSIVE s AS (SELECT %s a, %s b FROM '/t'), r(n, x) AS (SELECT 0, a FROM s"
                + " UNION ALL SELECT n + 1, x * b FROM r, s WHERE n < 2) SELECT x FROM r WHERE n ="
                + " 2");
    return IntStream.range(0, 160)
        .mapToObj(
            at ->
                forms
                    .get(at % forms.size())
                    .formatted(
                        total(random), random.nextInt(5) == 0 ? "0.0004125" : total(random)));
  }

  private static String total(Random random) {
    var term = new StringBuilder(pick(random, "paid", "rate"));
    for (int more = random.nextInt(3); more > 0; more--) {
      term.append(pick(random, " * ", " * ", " + "))
          .append(pick(random, "paid", "rate", "(id + 1)", "1.035"));
    }
    return pick(random, "sum", "sum", "max", "median") + "(" + term + ")";
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<List<String>> answer(String statement) {
    return TWINS.chain(plan(statement)).run();
  }

  private static QueryPlan plan(String statement) {
    return TWINS.plan(statement, Map.of(), Twins.Limits.SHUFFLED);
  }
}
