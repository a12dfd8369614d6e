package org.deskfarm.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.ColumnDoubt.Allowed;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.ValueTrait;
import org.deskfarm.query.QueryExplanation;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryTablesTest {
  @AutoClose private final QueryPlanner planner = new QueryPlanner(new JdbcDatabase());
  private final NamedFile.Builder file = NamedFile.newBuilder().setPath("/t/one");
  private final ColumnList.Builder columns =
      ColumnList.newBuilder().addAllColumns(ColumnTypes.parse("code VARCHAR"));
  private final List<NamedFile> others = new ArrayList<>();

  @Test
  void aColumnThatCantBeReadIsRefusedOnlyIfItIsUsed() {
    columns.addColumnsBuilder().setName("tags").setType(ColumnType.UNSUPPORTED);
    assertThat(plan("SELECT code, count(*) AS n FROM (FROM '/t') GROUP BY 1").getNamesList())
        .containsExactly("code", "n");
    assertThatThrownBy(() -> plan("FROM '/t'")).hasMessageContaining("column tags of /t");
    assertThatThrownBy(() -> plan("SELECT count(tags) FROM '/t'"))
        .hasMessageContaining("column tags of /t");
  }

  /** Each statement is answered down to the doubt that is named, and refused for a graver one. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          FROM '/t'                                                  => PRINTING
          SELECT v FROM '/t' UNION ALL SELECT code FROM '/t'         => PRINTING
          SELECT count(v), arg_max(v, code) FROM '/t' WHERE v <> 'NA' => PRINTING
          SELECT max(replace(v, ',', '.')::DOUBLE) FROM '/t'         => PRINTING
          SELECT max(strptime(v, '%d/%m/%Y')), max(concat(v)) FROM '/t' => PRINTING
          SELECT code FROM '/t' WHERE v <> '#DIV/0!'                 => PRINTING
          SELECT max(concat(replace(v, 'NA', '0'))) FROM '/t'        => PRINTING
          SELECT count(DISTINCT replace(v, ',', '.')) FROM '/t'      => PRINTING
          SELECT (SELECT max(range) FROM range(9) WHERE range > replace(v, ',', '.')::DOUBLE) FROM '/t' => PRINTING
          SELECT code FROM '/t' WHERE v::DECIMAL(10, 2) = 45         => CASTING
          FROM '/t' WHERE EXISTS (FROM range(9) WHERE range > TRY_CAST(v AS DOUBLE)) => CASTING
          SELECT (SELECT range FROM range(9) WHERE range > v::DOUBLE ORDER BY 1 LIMIT 1) FROM '/t' => CASTING
          SELECT (SELECT sum(x) FROM (SELECT v::INT x UNION SELECT 1)), (SELECT v::INT + range FROM range(1)) FROM '/t' => CASTING
          SELECT code FROM '/t' WHERE v::DECIMAL(10, 2) = 45 AND v = 13 => MATCHING
          SELECT code FROM '/t' WHERE v::VARCHAR = 13                => MATCHING
          FROM '/t' a WHERE EXISTS (FROM '/t' b WHERE a.v = b.v AND a.code < b.code) => MATCHING
          SELECT (SELECT count(*) FROM '/t' b WHERE a.v IS NOT DISTINCT FROM b.v AND a.code < b.code) FROM '/t' a => MATCHING
          SELECT w, count(*) FROM '/t', (SELECT v w FROM range(9) WHERE range > v::DOUBLE) GROUP BY w => MATCHING
          SELECT (SELECT count(*) FROM (SELECT a.v UNION SELECT b.v FROM '/t' b)) FROM '/t' a => MATCHING
          SELECT max(replace(v, 'NA', '0')) FROM '/t'                => UNNAMED
          SELECT max(regexp_replace(v, 'NA', '0')) FROM '/t'         => UNNAMED
          SELECT sum(TRY_CAST(v AS DOUBLE)) FROM '/t'                => CASTING
          SELECT max(nullif(v, 'NA')::DOUBLE) FROM '/t'              => CASTING
          SELECT code FROM '/t' WHERE v LIKE '1%'                    => CASTING
          SELECT v, count(*) FROM '/t' GROUP BY 1                    => MATCHING
          SELECT count(DISTINCT v) FROM '/t'                         => MATCHING
          SELECT code FROM '/t' WHERE v = 13                         => MATCHING
          SELECT code FROM '/t' WHERE v IN ('7', '12')               => MATCHING
          SELECT a.code FROM '/t' a JOIN '/t' b USING (v)            => MATCHING
          SELECT v FROM '/t' EXCEPT SELECT code FROM '/t'            => MATCHING
          SELECT count(*) OVER (PARTITION BY v) FROM '/t'            => MATCHING
          SELECT max(v) FROM '/t'                                    => UNNAMED
          SELECT sum(v) FROM '/t'                                    => UNNAMED
          SELECT max(trim(coalesce(v, '0'))) FROM '/t'               => UNNAMED
          SELECT arg_max(code, v) FROM '/t'                          => UNNAMED
          SELECT greatest(v, code) FROM '/t'                         => UNNAMED
          SELECT list_sort(list(v ORDER BY code)) FROM '/t'          => UNNAMED
          SELECT code FROM '/t' WHERE v > '2024-01-01'               => UNNAMED
          SELECT code FROM '/t' WHERE v BETWEEN '1' AND '5'          => UNNAMED
          SELECT concat(v) FROM '/t' ORDER BY v                      => UNNAMED
          SELECT rank() OVER (ORDER BY v) FROM '/t'                  => UNNAMED
          SELECT first(code ORDER BY v) FROM '/t'                    => UNNAMED
          SELECT a.code FROM '/t' a JOIN '/t' b ON a.v < b.v         => UNNAMED
          SELECT max(code) FROM (SELECT code FROM '/t' UNION ALL SELECT v FROM '/t') => UNNAMED
          """)
  void aDoubtfulColumnIsUsedOnlyAsItsDoubtAllows(String statement, Allowed gravest) {
    var v = columns.addColumnsBuilder().setName("v").setType(ColumnType.VARCHAR);
    Map.of(
            Allowed.MATCHING,
            ValueTrait.PLAIN_WHOLE,
            Allowed.CASTING,
            ValueTrait.PLAIN_FRACTION,
            Allowed.PRINTING,
            ValueTrait.NEEDS_DECIMAL_MARK)
        .forEach(
            (doubt, trait) -> {
              v.setTraits((1 << trait.getNumber()) | (1 << ValueTrait.WORD_VALUE));
              if (doubt.getNumber() <= gravest.getNumber()) {
                assertThat(plan(statement).getNamesList()).isNotEmpty();
              } else {
                assertThatThrownBy(() -> plan(statement))
                    .hasMessageContainingAll(
                        "column v of /t", doubt == Allowed.PRINTING ? "--decimal-mark" : "--null");
              }
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT max(v) FROM (SELECT n v FROM '/t' UNION ALL SELECT code FROM '/t')           => refused
          SELECT n FROM (SELECT n, n v FROM '/t' UNION ALL SELECT 1, code FROM '/t') WHERE v > '5' => refused
          SELECT code FROM '/t' UNION SELECT day FROM '/t' ORDER BY 1 LIMIT 1                 => refused
          SELECT sum(n) v FROM '/t' UNION ALL BY NAME SELECT trim(code) v FROM '/t' ORDER BY v => refused
          SELECT n FROM '/t' UNION SELECT code FROM '/t'                                      => printed
          SELECT sum(TRY_CAST(v AS INT)) FROM (SELECT n v FROM '/t' UNION ALL SELECT code FROM '/t') => stored
          SELECT n::VARCHAR FROM '/t' UNION ALL SELECT code FROM '/t' ORDER BY 1              => stored
          SELECT 'n' || n FROM '/t' UNION ALL SELECT code FROM '/t' ORDER BY 1                => stored
          SELECT n, code FROM '/t' UNION ALL SELECT 'Total', 'all' ORDER BY 1                 => stored
          SELECT n::VARCHAR, n FROM '/t' UNION ALL VALUES ('a', 'Total') ORDER BY 2           => stored
          SELECT code FROM '/t' UNION ALL SELECT 0 ORDER BY 1                                 => stored
          """)
  void numbersThatAUnionMakesTextOfAreInDoubt(String statement, String outcome) {
    columns.addAllColumns(ColumnTypes.parse("n BIGINT, day DATE"));
    switch (outcome) {
      case "refused" -> assertThatThrownBy(() -> plan(statement)).hasMessageContaining("--null");
      case "printed" -> {
        QueryPlan plan = plan(statement);
        assertThatThrownBy(() -> DoubtfulColumns.refuseStoring(plan)).hasMessageContaining("UNION");
      }
      default -> DoubtfulColumns.refuseStoring(plan(statement));
    }
  }

  @Test
  void anOutputDoesNotEraseADoubt() {
    columns
        .addColumnsBuilder()
        .setName("v")
        .setType(ColumnType.VARCHAR)
        .setTraits(1 << ValueTrait.NEEDS_DATE_FORMAT_VALUE);
    assertThatThrownBy(() -> DoubtfulColumns.refuseStoring(plan("FROM '/t'")))
        .hasMessageContaining("--date-format");
    DoubtfulColumns.refuseStoring(plan("SELECT code, concat(v) FROM '/t'"));
  }

  @Test
  @KnownBug(
      slug = "sound_column_is_in_doubt",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "Without `--types`, house numbers with a `12a` and dates with a `3000/01/01` can't be"
              + " stored by a query, as they could in 0.4.0.",
      failsWith = "column v of /t")
  void aDoubtfulColumnThatIsOnlyCopiedCanBeStored() {
    columns
        .addColumnsBuilder()
        .setName("v")
        .setType(ColumnType.VARCHAR)
        .setTraits((1 << ValueTrait.PLAIN_WHOLE_VALUE) | (1 << ValueTrait.CODED_VALUE));
    assertThatCode(() -> DoubtfulColumns.refuseStoring(plan("FROM '/t'")))
        .doesNotThrowAnyException();
  }

  @Test
  void namesThatDifferInCaseAreTwoColumns() {
    columns.addAllColumns(ColumnTypes.parse("Code VARCHAR"));
    assertThat(plan("FROM '/t'").getNamesList()).containsExactly("code", "Code_1");
    assertThat(QueryExplanation.of(plan("SELECT Code_1 FROM '/t'"))).contains("/t (Code)");
    assertThat(QueryExplanation.of(plan("SELECT a FROM '/t' t(a, b)"))).contains("/t (code)");
    assertThatThrownBy(() -> plan("SELECT \"Code\" FROM '/t'"))
        .hasMessageContaining("told from Code");
  }

  @Test
  void aFileThatSharesNoColumnIsNotCounted() {
    addFile("/t/control", "file_name VARCHAR, records BIGINT", 0);
    assertThat(plan("SELECT count(*) FROM '/t'").getTables(0).getRows()).isEqualTo(2);
    addFile("/t/control2", "file_name VARCHAR, records BIGINT", 1);
    assertThatThrownBy(() -> plan("SELECT count(*) FROM '/t'"))
        .hasMessageContainingAll("/t/control2", "/t/one");
  }

  @Test
  void aColumnThatSomeFilesKeepInTheirFoldersNamesCanBeUsed() {
    columns.addAllColumns(ColumnTypes.parse("region VARCHAR"));
    addFile("/t/region=north/data", "code VARCHAR", 1);
    assertThat(plan("SELECT code FROM '/t' WHERE region = 'north'").getTables(0).getDoubtsList())
        .isEmpty();
  }

  @Test
  void aMinusInANameIsNotLayout() {
    columns.addAllColumns(ColumnTypes.parse("pv_100 DOUBLE, loss_date DATE"));
    addFile("/t/two", "code VARCHAR, \"pv_-100\" DOUBLE, \"loss-date\" DATE", 1);
    assertThat(plan("SELECT loss_date FROM '/t'").getNamesList()).hasSize(1);
    assertThatThrownBy(() -> plan("SELECT sum(pv_100 + 1) FROM '/t'"))
        .hasMessageContaining("pv_-100");
  }

  @Test
  void storedAnswersJoinThoughOneIsEmptyOrRound() {
    columns.addAllColumns(ColumnTypes.parse("paid DECIMAL(38,2)"));
    addFile("/t/round", "code VARCHAR, paid DECIMAL(38,0)", 1);
    addFile("/t/holiday", "code VARCHAR, paid VARCHAR", 0);
    assertThat(SqlTypes.spell(plan("SELECT max(paid) FROM '/t'").getResults(0).getType()))
        .isEqualTo("DECIMAL(38,2)");
  }

  @Test
  void aFirstRowThatMayBeDataIsNotDropped() {
    file.getManifestBuilder().getSummaryBuilder().getVerdictBuilder().setHeaderUnproven(true);
    assertThatThrownBy(() -> plan("SELECT count(*) FROM '/t'"))
        .hasMessageContainingAll("/t/one", "--has-header");
  }

  @Test
  void aZeroByteInANameIsRefusedAsSuch() {
    columns.addColumnsBuilder().setName("pa\0id").setType(ColumnType.BIGINT);
    assertThatThrownBy(() -> plan("SELECT code FROM '/t'"))
        .hasMessageContainingAll("zero byte", "column 2", "--columns");
  }

  @Test
  void anEmptyFileIsNoTable() {
    columns.clear();
    assertThatThrownBy(() -> plan("FROM '/t'")).hasMessageContaining("no columns");
  }

  @Test
  void pathsThatDifferInCaseAreNotConfused() {
    assertThatThrownBy(() -> plan("FROM '/t' a, '/T' b")).hasMessageContaining("both /t and /T");
  }

  private void addFile(String path, String types, int rows) {
    var other = NamedFile.newBuilder().setPath(path);
    other
        .getManifestBuilder()
        .setColumns(
            ColumnList.newBuilder().addAllColumns(ColumnTypes.parse(types)).build().toByteString())
        .getSummaryBuilder()
        .setRows(rows);
    others.add(other.build());
  }

  private QueryPlan plan(String statement) {
    file.getManifestBuilder().getSummaryBuilder().setRows(2);
    file.getManifestBuilder().setColumns(columns.build().toByteString());
    return planner.plan(
        statement,
        Map.of(),
        path ->
            QueryTables.of(
                path,
                TableSchema.of(Stream.concat(Stream.of(file.build()), others.stream()).toList())),
        Twins.Limits.MIXED.limits);
  }
}
