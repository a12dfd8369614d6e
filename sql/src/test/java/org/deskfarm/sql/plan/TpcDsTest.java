package org.deskfarm.sql.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * {@code -Dslow=true} tries each query under all limits, and on enough rows that few answers are
 * empty.
 */
@Tag("slow")
class TpcDsTest {
  private static final Set<Integer> IN_TWO_PARTS = Set.of(14, 23, 24, 39);

  @AutoClose private static TpcTables tables;

  @BeforeAll
  static void generate(@TempDir Path folder) throws IOException {
    tables = TpcTables.ds(Boolean.getBoolean("slow") ? 0.2 : 0.01, folder);
  }

  static Stream<String> queries() {
    return IntStream.rangeClosed(1, 99)
        .boxed()
        .flatMap(
            number ->
                IN_TWO_PARTS.contains(number)
                    ? Stream.of(number + "a", number + "b")
                    : Stream.of("" + number));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void givesDuckDbsAnswer(String query) {

    tables.twins.assertEqual(
        tables.statement("/tpcds/q" + query + ".sql"),
        Boolean.getBoolean("slow")
            ? Twins.Limits.FINE
            : List.of(
                query.hashCode() % 3 == 0
                    ? Twins.Limits.COARSELY_SHUFFLED
                    : Twins.Limits.COARSELY_BROADCAST));
  }
}
