package org.deskfarm.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.query.SqlText;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A function that is printed from the plan must bind again to what the statement called. */
@Tag("slow")
class KnownFunctionsTest {
  @AutoClose
  private static final Twins TWINS =
      new Twins()
          .with(
              "/t",
              """
              SELECT n::INT AS i, n * n AS b, (n * 0.125)::DECIMAL(9, 3) AS m, n / 8 AS f, n > 2 AS yes,
                'aé ' || n AS s, hex(n + 64) || '41' AS x, DATE '2023-11-27' + i * 19 AS d,
                d + to_seconds(n * 7001) AS ts
              FROM range(1, 8) t(n) WHERE n <> 2
              """);

  /** Each function is called with all of these that it takes. */
  private static final List<String> ARGUMENTS =
      List.of(
          """
          ; i; m; f; s; d; ts; yes; x; encode(s); to_days(i); [i, b]; [[i], [b]]; i, b; m, 2; m, f; m, m
          ; m, 0.3; s, 'a'; s, x; s, i; d, i; ts, d; [i, 2], 2; [i], [b]; 'month', d; 'UTC', ts
          ; d, '%d/%Y'; x, '%Y'; 'day', d, ts + INTERVAL 9 DAY; INTERVAL 1 MONTH, ts; s, '(a)', 'b'
          ; s, 2, i; s, 9, '-'; s, 'z', 2; i, i, i; [i, b], 1, 1; (i, s), 2; {'p': i, 'q': s}, 1
          ; s, 'DESC NULLS LAST'; 5, i; b, 3
          """
              .split(";"));

  static Stream<String> functions() {
    // One never gives a value, and every value here ties for the other.
    return Stream.concat(KnownFunctions.SCALAR.stream(), KnownFunctions.AGGREGATE.stream())
        .filter(name -> !name.equals("error") && !name.equals("mode"))
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("functions")
  void givesDuckDbsValues(String function) {
    List<String> calls =
        ARGUMENTS.stream()
            .map(each -> SqlText.identifier(function) + "(" + each.strip() + ")")
            .filter(KnownFunctionsTest::isValid)
            .toList();
    assertThat(calls).as(function).isNotEmpty();
    // These may give any of the rows that tie.
    boolean ties = function.matches("any_value|arg.*|m.._by");
    TWINS.assertEqual(
        "SELECT " + String.join(", ", calls) + " FROM '/t'",
        ties ? Twins.Limits.ONE_TASK : Twins.Limits.SHUFFLED);
  }

  /** DuckDB takes it, and it is not refused. */
  private static boolean isValid(String call) {
    try {
      String select = "SELECT " + call + " FROM '/t'";
      TWINS.plain().run(select);
      TWINS.plan(select, Map.of(), Twins.Limits.ONE_TASK);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
