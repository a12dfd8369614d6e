package org.deskfarm.sql.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.block.BlockCodec;
import org.deskfarm.sql.block.RowBlock;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FragmentRunnerTest {
  private static final SqlColumn NUMBER = column("n", SqlTypes.of(Kind.BIGINT));
  private static final SqlColumn TEXT = column("s", SqlTypes.of(Kind.VARCHAR));
  private static final SqlType RECORD =
      SqlType.newBuilder()
          .setKind(Kind.STRUCT)
          .addMembers(TEXT)
          .addMembers(column("m", SqlTypes.decimal(30, 1)))
          .addMembers(column("b", SqlTypes.of(Kind.UTINYINT)))
          .build();
  private static final List<SqlColumn> NESTED =
      List.of(NUMBER, column("l", SqlTypes.listOf(RECORD)));

  /** Texts of every length around twelve, lists that outgrow a vector, and NULLs at each depth. */
  private static final String LIST_OF_N =
      """
      if(n % 11 = 0, NULL, list_transform(range(if(n = 3001, 9000, n % 7)), lambda i: if((n + i) % 5 = 0, NULL,
        {'s': if(i = 2, NULL, repeat(chr(65 + n::INT % 50), (n + i) % 30)), 'm': (i - n)::DECIMAL(30, 1), 'b': (n % 256)::UTINYINT})))
      """;

  @AutoClose
  private static final FragmentRunner RUNNER = new FragmentRunner(TestLibrary.DUCKDB, 64_000_000);

  @Test
  void nestedValuesComeBackAsTheyWent() throws IOException {
    PackedRows rows = nested(5000);
    assertThat(
            run(
                    "FROM source(0) t(n, l) WHERE l IS NOT DISTINCT FROM " + LIST_OF_N,
                    NESTED,
                    rows.source())
                .rows)
        .isEqualTo(5000);
  }

  @Test
  void aDigestDependsOnTheRowsAndNotOnTheirOrderOrBlocks() throws IOException {
    PackedRows rows = nested(5000);
    assertThat(run("FROM source(0) ORDER BY hash(#1)", NESTED, rows.source()).digest)
        .isEqualTo(rows.digest);
    assertThat(
            run(
                    "SELECT if(n IN (8, 9), 17 - n, n), l FROM source(0) t(n, l)",
                    NESTED,
                    rows.source())
                .digest)
        .isNotEqualTo(rows.digest);
  }

  @Test
  void aDamagedBlockIsRefusedOrGivesTheSameRows() throws IOException {
    PackedRows rows = nested(12);
    int length = rows.bytes().limit();
    for (int bit = 0; bit < length * Byte.SIZE; bit++) {
      ByteBuffer damaged = rows.bytes();
      damaged.put(bit / 8, (byte) (damaged.get(bit / 8) ^ (1 << (bit % 8))));
      RowBlock block = RowBlock.of(NESTED);
      try {
        BlockCodec.read(damaged, block);
      } catch (MalformedException refused) {
        continue;
      }
      assertThat(new BlockCodec().write(block)).isEqualTo(rows.bytes());
    }
    IntStream.range(0, length)
        .forEach(
            end ->
                assertThatThrownBy(
                        () -> BlockCodec.read(rows.bytes().limit(end), RowBlock.of(NESTED)))
                    .isInstanceOf(MalformedException.class));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT if(n < 3000000, n, error('late')) FROM range(4000000) t(n) | late
          SELECT 1::DOUBLE                                                  | types that were declared
          SELECT 1::BIGINT, 2::BIGINT                                       | types that were declared
          CREATE TABLE kept AS SELECT 1                                     | not a SELECT
          CREATE TABLE kept AS SELECT 1; SELECT 1::BIGINT                   | multiple statements
          SELECT count(*) FROM read_text('pom.xml')                         | Permission Error
          FROM source(1)                                                    | no source 1
          FROM source(0) UNION ALL FROM source(0)                           | twice
          """)
  void failsWithTheReasonAndKeepsNothing(String select, String reason) throws IOException {
    assertThatThrownBy(() -> run(select, List.of(NUMBER), _ -> false))
        .isInstanceOf(DuckDbException.class)
        .hasMessageContaining(reason);
    assertThat(run("SELECT table_name FROM duckdb_tables()", List.of(TEXT), _ -> false).rows)
        .isZero();
  }

  /** Users with equal rights share a runner, and may send it any text. */
  @Test
  void noTableFunctionShowsAnythingOfAnEarlierFragment() throws IOException {
    List<String> functions =
        texts(
            "SELECT DISTINCT function_name FROM duckdb_functions() WHERE function_type LIKE"
                + " 'table%'");
    assertThat(functions).contains("enable_logging", "duckdb_logs", "duckdb_prepared_statements");
    List<String> shown = new ArrayList<>();
    for (String function : functions) {
      var struct =
          SqlType.newBuilder().setKind(Kind.STRUCT).addMembers(column("sesame", TEXT.getType()));
      RUNNER.run(
          SqlFragment.newBuilder()
              .setSelect("SELECT {'sesame': 'sesame'} AS sesame")
              .addColumns(column("sesame", struct.build()))
              .build(),
          false,
          List.of(),
          _ -> {});
      try {
        shown.addAll(texts("SELECT t::VARCHAR FROM " + function + "() t"));
      } catch (DuckDbException refused) {
        // It is locked, or wants arguments.
      }
    }
    shown.addAll(texts("SELECT t::VARCHAR FROM duckdb_logs() t"));
    assertThat(shown).isNotEmpty().filteredOn(row -> row.contains("sesame")).isEmpty();
  }

  private static List<String> texts(String select) throws IOException {
    List<String> rows = new ArrayList<>();
    RUNNER.run(
        SqlFragment.newBuilder().setSelect(select).addColumns(TEXT).build(),
        false,
        List.of(),
        block ->
            IntStream.range(0, block.rows())
                .mapToObj(block.columns().getFirst()::text)
                .forEach(rows::add));
    return rows;
  }

  @Test
  void aWrongTypeDeepInsideIsRefused() {
    assertThatThrownBy(
            () ->
                run(
                    "SELECT n, " + LIST_OF_N.replace("30, 1", "30, 2") + " FROM range(3) t(n)",
                    NESTED,
                    _ -> false))
        .hasMessageContaining("types that were declared");
  }

  @Test
  void whatASourceThrowsIsPassedOn() {
    var lost = new IOException("the disk has gone");
    assertThatThrownBy(
            () ->
                run(
                    "SELECT count(*) FROM source(0)",
                    List.of(NUMBER),
                    _ -> {
                      throw lost;
                    }))
        .isSameAs(lost);
    assertThatThrownBy(() -> run("FROM source(0)", List.of(NUMBER), _ -> true))
        .hasMessageContaining("0 rows");
  }

  @Test
  void runsOutOfMemoryInsteadOfSpilling() throws IOException {
    String distinct = "SELECT count(DISTINCT hash(n)) FROM range(%s) t(n)";
    assertThatThrownBy(() -> run(distinct.formatted(20_000_000), List.of(NUMBER), _ -> false))
        .isInstanceOfSatisfying(
            DuckDbException.class, e -> assertThat(e.isOutOfMemory()).as(e.getMessage()).isTrue());
    assertThat(run(distinct.formatted(20_000), List.of(NUMBER), _ -> false).rows).isOne();
  }

  /** An exception of DuckDB's that reached Java's frames would end the process. */
  @Test
  void aBlockThatIsLargerThanTheMemoryOnlyFailsItsFragment() {
    BlockSource endless =
        into -> {
          into.clear();
          into.columns().getFirst().addText("n".repeat(70_000_000));
          return true;
        };
    assertThatThrownBy(() -> run("FROM source(0) t(s) ORDER BY length(s)", List.of(TEXT), endless))
        .isInstanceOfSatisfying(
            DuckDbException.class, e -> assertThat(e.isOutOfMemory()).as(e.getMessage()).isTrue());
  }

  @Test
  void longRowsComeInSmallBlocks() throws IOException {
    List<Long> sizes = new ArrayList<>();
    String list = "[{'s': repeat('x', n * 5), 'm': n::DECIMAL(30, 1), 'b': 1::UTINYINT}]";
    var rows = new PackedRows(NESTED);
    RUNNER.run(
        SqlFragment.newBuilder()
            .setSelect("SELECT n, " + list + " FROM range(2500) t(n)")
            .addAllColumns(NESTED)
            .build(),
        false,
        List.of(),
        block -> {
          sizes.add(block.unpackedBytes());
          rows.add(block);
        });
    assertThat(sizes).allMatch(size -> size < RowBlock.USUAL_BYTES * 1.1);
    assertThat(
            run("SELECT DISTINCT * FROM source(0) t(n, l) WHERE l = " + list, NESTED, rows.source())
                .rows)
        .isEqualTo(2500);
  }

  @Test
  void anotherThreadCanStopAFragment() {
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ = timer.scheduleAtFixedRate(RUNNER::interrupt, 50, 50, TimeUnit.MILLISECONDS);
      assertThatThrownBy(
              () ->
                  run("SELECT max(n) FROM range(1000000000000) t(n)", List.of(NUMBER), _ -> false))
          .hasMessageContaining("Interrupted");
    }
  }

  private static PackedRows nested(int count) throws IOException {
    return run("SELECT n, " + LIST_OF_N + " FROM range(" + count + ") t(n)", NESTED, _ -> false);
  }

  /** The one source has the same columns as the output. */
  private static PackedRows run(String select, List<SqlColumn> columns, BlockSource source)
      throws IOException {
    var rows = new PackedRows(columns);
    RUNNER.run(
        SqlFragment.newBuilder()
            .setSelect(select)
            .addAllColumns(columns)
            .addSources(SqlSource.newBuilder().addAllColumns(columns))
            .build(),
        false,
        List.of(source),
        rows::add);
    return rows;
  }

  private static SqlColumn column(String name, SqlType type) {
    return SqlColumn.newBuilder().setName(name).setType(type).build();
  }
}
