package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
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

  private static final Set<String> SHAPES =
      TWINS
          .plain()
          .run(
              "SELECT function_name || '/' || if(varargs IS NULL, len(parameters)::VARCHAR, 'any')"
                  + " FROM duckdb_functions()")
          .stream()
          .map(List::getFirst)
          .collect(toSet());

  /** Each function is called with all of these that it takes. */
  private static final List<String> ARGUMENTS =
      List.of(
          """
          ; i; m; f; s; d; ts; yes; x; encode(s); to_days(i); [i, b]; [[i, b]]; i, b; m, 2; m, f; m, m
          ; m, 0.3; s, 'a'; s, x; s, i; d, i; ts, d; [i, 2], 2; [i], [b]; 'month', d; 'UTC', ts
          ; d, '%d/%Y'; x, '%Y'; 'day', d, ts + INTERVAL 9 DAY; INTERVAL 1 MONTH, ts; s, '(a)', 'b'
          ; s, 2, i; s, 9, '-'; s, 'z', 2; i, i, i; [i, b], 1, 1; (i, s), 2; {'p': i, 'q': s}, 1
          ; s, 'DESC NULLS LAST'; 5, i; b, 3; b, 3, 4; [i, b], [2, 1]; [f, m], [m, f]; [(s, i)]
          ; MAP {i: s}; MAP {i: s}, 3; [i, b], 'sum'; [i, b], lambda v: v > m; [i, b], lambda v, w: v - w * i
          ; [i, b], lambda v, w, n: v - w * n + i, b
          """
              .split(";"));

  /** For the functions that may give any of the rows that tie. */
  private static final List<String> WITHOUT_TIES =
      List.of("i > 0", "s, i", "m, d", "[i], s", "s, f, 2");

  private static final Pattern REFUSED =
      Pattern.compile("age\\(\\w+\\)|(bin|hex|to_hex)\\(f\\)|row\\(\\)|(min|max)\\(.*, [ib]\\)");

  static Stream<String> functions() {
    return Stream.of(KnownFunctions.SCALAR, KnownFunctions.HIGHER_ORDER, KnownFunctions.AGGREGATE)
        .flatMap(Set::stream)
        .filter(name -> !name.equals("error"))
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("functions")
  void givesDuckDbsValues(String function) {
    List<String> calls =
        (function.matches("any_value|mode|arg.*|m.._by") ? WITHOUT_TIES : ARGUMENTS)
            .stream()
                .filter(
                    each ->
                        SHAPES.contains(function + "/any")
                            || SHAPES.contains(function + "/" + arity(each)))
                .map(each -> SqlText.identifier(function) + "(" + each.strip() + ")")
                .filter(KnownFunctionsTest::isValid)
                .toList();
    assertThat(calls).as(function).isNotEmpty();
    TWINS.assertEqual("SELECT " + String.join(", ", calls) + " FROM '/t'", Twins.Limits.SHUFFLED);
  }

  private static int arity(String arguments) {
    return arguments.isBlank()
        ? 0
        : arguments.replaceAll("lambda.*?:|[(\\[{].*?[)\\]}]", "").split(",", -1).length;
  }

  /** DuckDB takes it, and it is not refused. */
  private static boolean isValid(String call) {
    try {
      String select = "SELECT " + call + " FROM '/t'";
      TWINS.plain().run(select);
      return !REFUSED.matcher(call.replace("\"", "")).matches();
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
