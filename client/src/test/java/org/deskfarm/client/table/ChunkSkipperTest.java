package org.deskfarm.client.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.feed.TableFeed;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.QueryTables;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.deskfarm.sql.run.FragmentRunner;
import org.deskfarm.transfer.ObjectSlice;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB says which rows match. No chunk that has one may be skipped, and most others must be. */
class ChunkSkipperTest {
  private static final int ROWS = 36_500;
  private static final TextOptions OPTIONS =
      TextOptions.newBuilder()
          .addAllIndexColumns(List.of("Policy", "claim", "paid", "born"))
          .build();

  @AutoClose private static QueryPlanner planner;
  @AutoClose private static FragmentRunner runner;
  private static byte[] text;
  private static IndexedFile stored;

  @BeforeAll
  static void store() throws IOException {
    var library = DuckDbLibrary.load();
    planner = new QueryPlanner(new DuckDbDatabase(library));
    runner = new FragmentRunner(library, 100_000_000);
    text = tenYears(ROWS, "\n");
    stored = IndexedFile.of(text, 30_000, OPTIONS);
  }

  /** Each row starts with its own offset. */
  private static byte[] tenYears(int rows, String lineEnd) {
    var random = new Random(1);
    var file = new StringBuilder("start,day,stamp,policy,claim,paid,born,rate,late,note" + lineEnd);
    for (int row = 0; row < rows; row++) {
      LocalDate day = LocalDate.of(2015, 1, 1).plusDays(3_650L * row / rows);
      int policy = row == rows / 3 ? 77 : random.nextInt(100, 20_000);
      file.append(
              Stream.of(
                      file.length(),
                      day,
                      day + " 13:00:00",
                      "P" + policy,
                      policy,
                      policy + ".50",
                      LocalDate.ofEpochDay(policy),
                      row == rows - 9 ? "NaN" : row + "e-1",
                      row > rows - 50 ? row : "",
                      row % 7 == 3 ? "\"a" + lineEnd + "b".repeat(row % 200) + "\"" : "roof")
                  .map(String::valueOf)
                  .collect(Collectors.joining(",")))
          .append(lineEnd.repeat(row % 1_000 == 99 ? 2 : 1));
    }
    return file.toString().getBytes(UTF_8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          day BETWEEN '2020-03-01' AND '2020-03-31'                     | 3
          day >= DATE '2020-03-01' AND day < DATE '2020-03-01' + INTERVAL 1 MONTH | 3
          year(day) = 2020 AND month(day) = 3                           | 4
          extract(year FROM stamp) = 2020 AND quarter(stamp) = 2        | 6
          date_trunc('month', day) = '2020-03-01'                       | 3
          strftime(day, '%Y-%m') = '2020-03'                            | 3
          stamp::DATE = '2020-03-01'                                    | 3
          day < '2015-01-09' OR day > '2024-12-20'                      | 3
          policy = 'P77'                                                | 3
          policy IN ('P77', 'P1', 'P2', 'P3', 'P4', 'P5', 'P6', 'é')    | 4
          claim = 77 OR policy = 'P3'                                   | 3
          paid = 77.5                                                   | 3
          born = '1970-03-19'                                           | 3
          late IS NOT NULL                                              | 3
          rate > 3600                                                   | 3
          rate = 0.3                                                    | 3
          day > '2030-01-01'                                            | 0
          late IS NULL                                                  | 100
          policy <> 'P77'                                               | 100
          day < 'infinity'                                              | 100
          strftime(day, '%m-%Y') = '03-2020'                            | 100
          paid::INTEGER = 78                                            | 100
          claim = 77 OR note LIKE 'a%'                                  | 100
          claim IN (SELECT claim + 100 FROM '/t' WHERE policy = 'P77')  | 100
          """)
  void onlyChunksWithNoMatchAreSkipped(String condition, int mostPercentRead) throws Exception {
    assertThat(percentRead(text, stored, stored::fetch, condition))
        .isLessThanOrEqualTo(mostPercentRead);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void aRowIsFoundWhereverTheFileIsCut(String lineEnd) throws Exception {
    byte[] few = tenYears(150, lineEnd);
    for (int chunkSize : new int[] {37, 101, 400}) {
      var cut = IndexedFile.of(few, chunkSize, OPTIONS);
      for (int month = 1; month <= 12; month++) {
        assertThat(percentRead(few, cut, cut::fetch, "month(day) = " + month)).isLessThan(100);
      }
    }
  }

  @Test
  void anIndexThatIsOutOfReachOrDamagedSkipsNothing() throws Exception {
    assertThat(percentRead(text, stored, _ -> Map.of(), "policy = 'P77'")).isEqualTo(100);
    ChunkSkipper.SectionFetcher damaging =
        sections -> {
          Map<ObjectSlice, ByteBuffer> found = stored.fetch(sections);
          found.replaceAll(
              (slice, bytes) ->
                  slice.first() == IndexSections.FIRST
                      ? bytes
                      : ByteBuffer.allocate(bytes.limit()));
          return found;
        };
    assertThat(percentRead(text, stored, damaging, "policy = 'P77'")).isEqualTo(100);
  }

  @Test
  void norDoesOneThatAResumedPutHasOutdated() throws Exception {
    NamedFile.Builder otherOptions = stored.file().toBuilder();
    otherOptions.getManifestBuilder().getReadingBuilder().setDecimalMark(".");
    NamedFile.Builder otherChunks = stored.file().toBuilder();
    for (Chunk.Builder chunk : otherChunks.getManifestBuilder().getChunksBuilderList()) {
      chunk
          .getObjectBuilder()
          .setId(chunk.getObject().getId() + (chunk.getIndexSections() == 0 ? 1_000 : 0));
    }
    for (NamedFile.Builder file : List.of(otherOptions, otherChunks)) {
      assertThat(
              percentRead(
                  text,
                  new IndexedFile(file.build(), stored.objects()),
                  stored::fetch,
                  "policy = 'P77'"))
          .isGreaterThan(98);
    }
  }

  @Test
  void anEarlierJudgesIndexServesOnlyForAsciiText() throws Exception {
    var old = IndexedFile.of(text, 30_000, OPTIONS, IndexSections.VERSION - 1);
    assertThat(percentRead(text, old, old::fetch, "policy = 'P77'")).isLessThan(3);
    for (String condition : List.of("policy IN ('P77', 'é')", "claim = 77", "year(day) = 2020")) {
      assertThat(percentRead(text, old, old::fetch, condition)).isEqualTo(100);
    }
  }

  /** A chunk that would be refused has no answer, and so may not be skipped for its own column. */
  @Test
  void dirtyColumnsGiveTheSameAnswerWithAndWithoutSkipping() throws Exception {
    List<List<String>> kinds =
        List.of(
            List.of(" ", "", "  "),
            List.of("7", " 7", "7.0", "+7", "12-", "(3)", "\"40\"", "", " ", "0", "-0"),
            List.of("2.5", "1e3", "NaN", "-inf", "7", ""),
            List.of("2024-05-07", "2024/5/8", "7-May-24", "2024-05-07 10:00:00", " "),
            List.of("Bath", " Bath", "\"Ba\"\"th\"", "007", "7", "NA", " "),
            List.of("Bern", "Genève"));
    var random = new Random(1);
    int skips = 0;
    for (int round = 0; round < 60; round++) {
      List<String> kind = kinds.get(round % kinds.size());
      List<String> values = random.ints(3, 0, kind.size()).mapToObj(kind::get).toList();
      var file = new StringBuilder("start,claim\n");
      for (int row = 0; row < 90; row++) {
        file.append(file.length() + "," + values.get(row / 30) + "\n");
      }
      byte[] bytes = file.toString().getBytes(ISO_8859_1);
      var put = IndexedFile.of(bytes, 120, OPTIONS);
      QueryTable table = QueryTables.of("/t", TableSchema.of(List.of(put.file())));
      boolean isText = table.getColumns(1).getType().getKind() == SqlType.Kind.VARCHAR;
      for (String value : isText ? values : List.of(kind.getFirst())) {
        for (String test : List.of("= '%s'", "> '%s'", "<= '%s'", "IS NOT NULL")) {
          String condition = "claim " + test.replace("%s", value);
          BitSet skipped;
          try {
            skipped = ChunkRuns.unpack(skipper(bytes, put, put::fetch, condition).find());
          } catch (RefusedStatementException withOrWithout) {
            continue;
          }
          skips += skipped.cardinality();
          NavigableSet<Long> needed = new TreeSet<>();
          IntStream.range(0, bytes.length)
              .filter(at -> bytes[at] < 0)
              .asLongStream()
              .forEach(needed::add);
          if (needed.isEmpty() && !skipped.isEmpty()) {
            needed.addAll(matches(bytes, table, condition));
          }
          assertThat(skipped.stream().mapToObj(put.file().getManifest()::getChunks))
              .as("%s among %s", condition, values)
              .allMatch(
                  chunk ->
                      needed
                          .subSet(chunk.getOffset(), chunk.getOffset() + chunk.getLength())
                          .isEmpty());
        }
      }
    }
    assertThat(skips).isGreaterThan(100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          line = 'motor'                   | false
          line IN ('home', 'motor')        | false
          line > 'home'                    | false
          line IS NOT NULL AND year = 2024 | false
          year(since) = 2020               | false
          zone IS NULL                     | false
          line = 'home'                    | true
          year < 2024 OR year > 2024       | true
          since > '2020-03-01'             | true
          zone = 'a'                       | true
          """)
  void aFileIsSkippedByItsFoldersNames(String condition, boolean skipped) throws Exception {
    String path = "/t/line=motor/year=2024/since=2020-03-01/zone=NULL/a.csv";
    var moved = new IndexedFile(stored.file().toBuilder().setPath(path).build(), stored.objects());
    ChunkSkipper skipper = skipper(text, moved, moved::fetch, condition);
    var _ = skipper.find();
    assertThat(skipper.skippedBytes()).isEqualTo(skipped ? text.length : 0);
  }

  private static ChunkSkipper skipper(
      byte[] bytes, IndexedFile put, ChunkSkipper.SectionFetcher fetcher, String condition)
      throws Exception {
    TableSchema schema = TableSchema.of(List.of(put.file()));
    QueryTable table = QueryTables.of("/t", schema);
    QueryPlan plan =
        planner.plan(
            "SELECT start FROM '/t' WHERE " + condition,
            Map.of(),
            _ -> table,
            CutLimits.getDefaultInstance());
    return new ChunkSkipper(
        new TableOutline(List.of(put.file()), schema),
        plan,
        0,
        whole -> whole,
        fetcher,
        _ -> FileBytes.of(bytes));
  }

  private static double percentRead(
      byte[] bytes, IndexedFile put, ChunkSkipper.SectionFetcher fetcher, String condition)
      throws Exception {
    QueryTable table = QueryTables.of("/t", TableSchema.of(List.of(put.file())));
    ChunkSkipper skipper = skipper(bytes, put, fetcher, condition);
    BitSet skipped = ChunkRuns.unpack(skipper.find());
    NavigableSet<Long> matches = matches(bytes, table, condition);
    assertThat(skipped.stream().mapToObj(put.file().getManifest()::getChunks))
        .allMatch(
            chunk ->
                matches.subSet(chunk.getOffset(), chunk.getOffset() + chunk.getLength()).isEmpty());
    assertThat(matches.isEmpty())
        .as("nothing matches")
        .isEqualTo(skipper.skippedBytes() == bytes.length);
    return 100 - 100.0 * skipper.skippedBytes() / bytes.length;
  }

  private static NavigableSet<Long> matches(byte[] bytes, QueryTable table, String condition)
      throws IOException {
    String names =
        table.getColumnsList().stream().map(SqlColumn::getName).collect(Collectors.joining(", "));
    SqlFragment fragment =
        SqlFragment.newBuilder()
            .setSelect(
                "WITH \"/t\"(%s) AS MATERIALIZED (FROM source(0)) SELECT start FROM \"/t\" WHERE %s"
                    .formatted(names, condition))
            .addSources(SqlSource.newBuilder().addAllColumns(table.getColumnsList()))
            .addColumns(table.getColumns(0))
            .build();
    var starts = new TreeSet<Long>();
    try (var feed =
        new TableFeed(
            table,
            table.getColumnsList(),
            List.of(Source.ofBytes("/t", bytes)),
            new TaskContext(0),
            new Inference())) {
      runner.run(
          fragment,
          false,
          List.of(feed),
          block ->
              Arrays.stream(block.columns().getFirst().low, 0, block.rows()).forEach(starts::add));
    }
    return starts;
  }
}
