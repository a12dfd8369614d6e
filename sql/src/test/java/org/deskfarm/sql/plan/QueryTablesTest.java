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
import org.deskfarm.query.QueryExplanation;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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
