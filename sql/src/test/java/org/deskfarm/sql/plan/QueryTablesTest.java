package org.deskfarm.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.TextKind;
import org.deskfarm.query.QueryExplanation;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryTablesTest {
  @AutoClose private final QueryPlanner planner = new QueryPlanner(new JdbcDatabase());
  private final NamedFile.Builder file = NamedFile.newBuilder().setPath("/t/one");
  private final ColumnList.Builder columns =
      ColumnList.newBuilder().addAllColumns(ColumnTypes.parse("code VARCHAR, Code VARCHAR"));

  @Test
  void aColumnThatCantBeReadIsRefusedOnlyIfItIsUsed() {
    columns.addColumnsBuilder().setName("tags").setType(ColumnType.UNSUPPORTED);
    assertThat(plan("SELECT code, count(*) AS n FROM (FROM '/t') GROUP BY 1").getNamesList())
        .containsExactly("code", "n");
    assertThatThrownBy(() -> plan("FROM '/t'")).hasMessageContaining("column tags of /t");
    assertThatThrownBy(() -> plan("SELECT count(tags) FROM '/t'"))
        .hasMessageContaining("column tags of /t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UNMARKED_NUMBERS  | --decimal-mark | replace(v, ',', '.')::DECIMAL(18, 2)
          UNFORMATTED_DATES | --date-format  | strptime(v, '%d/%m/%Y')
          UNFORMATTED_DATES | --date-format  | concat(v)
          """)
  void valuesWithTwoReadingsAreNotComparedAsText(TextKind kind, String option, String read) {
    columns.addColumnsBuilder().setName("v").setType(ColumnType.VARCHAR).setText(kind);
    for (String statement :
        List.of(
            "FROM '/t'",
            "SELECT max(v) FROM '/t'",
            "SELECT sum(v) FROM '/t'",
            "SELECT code FROM '/t' WHERE v > '2024-01-01'",
            "SELECT " + read + " FROM '/t' ORDER BY v")) {
      assertThatThrownBy(() -> plan(statement)).hasMessageContainingAll("column v of /t", option);
    }
    assertThat(plan("SELECT code, max(" + read + ") AS n FROM '/t' GROUP BY 1").getNamesList())
        .containsExactly("code", "n");
  }

  @Test
  void namesThatDifferInCaseAreTwoColumns() {
    assertThat(plan("FROM '/t'").getNamesList()).containsExactly("code", "Code_1");
    assertThat(QueryExplanation.of(plan("SELECT Code_1 FROM '/t'"))).contains("/t (Code)");
  }

  @Test
  void aFirstRowThatMayBeDataIsNotDropped() {
    file.getManifestBuilder().getSummaryBuilder().getVerdictBuilder().setHeaderUnproven(true);
    assertThatThrownBy(() -> plan("SELECT count(*) FROM '/t'"))
        .hasMessageContainingAll("/t/one", "--has-header");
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

  private QueryPlan plan(String statement) {
    file.getManifestBuilder().setColumns(columns.build().toByteString());
    return planner.plan(
        statement,
        Map.of(),
        path -> QueryTables.of(path, TableSchema.of(List.of(file.build()))),
        Twins.Limits.MIXED.limits);
  }
}
