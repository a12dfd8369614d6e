package org.deskfarm.sql.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class TpcHTest {
  @AutoClose private static TpcTables tables;

  @BeforeAll
  static void generate(@TempDir Path folder) throws IOException {
    tables = TpcTables.h(0.01, folder);
  }

  static IntStream queries() {
    return IntStream.rangeClosed(1, 22);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void givesDuckDbsAnswer(int query) {
    tables.twins.assertEqual(
        tables.statement("/tpch/q" + query + ".sql"),
        List.of(Twins.Limits.SHUFFLED, Twins.Limits.BROADCAST, Twins.Limits.COARSELY_STEPWISE));
  }
}
