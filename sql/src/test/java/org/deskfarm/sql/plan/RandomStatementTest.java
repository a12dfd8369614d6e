package org.deskfarm.sql.plan;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dstatements=N} tries more seeds. */
@Tag("slow")
class RandomStatementTest {
  @AutoClose private static final Twins TWINS = SkewedTables.twins();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("statements", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void givesDuckDbsAnswer(int seed) {
    String statement = RandomStatements.of(seed);
    var limits = List.of(Twins.Limits.SHUFFLED, Twins.Limits.MIXED, Twins.Limits.BROADCAST);
    TWINS.assertEqual(
        statement,
        statement.contains("$half") ? Map.of("half", seed % 2 == 0 ? ".5" : "5e-01") : Map.of(),
        List.of(
            limits.get(seed % 3),
            seed % 2 == 0 ? Twins.Limits.STEPWISE : Twins.Limits.STEPWISE_MIXED));
  }
}
