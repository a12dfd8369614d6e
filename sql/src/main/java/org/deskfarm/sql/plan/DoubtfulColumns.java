package org.deskfarm.sql.plan;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.query.NeededColumns;

/**
 * Columns that their put left as text because their values have two readings, as 1,250 and
 * 01/02/2024 have. As text they would be sorted and compared wrongly.
 */
final class DoubtfulColumns {
  /** With these a statement says how the text is to be read. */
  private static final Set<String> READINGS =
      Set.of("replace", "strptime", "try_strptime", "concat");

  private static final String DOUBT =
      "The column %s of %s has %s. Put its files with %s, or with --types if it is text. Or read it"
          + " in the query with %s(), or as text with concat().";

  private DoubtfulColumns() {}

  static void refuseAsText(QueryPlan plan) {
    var needed = new NeededColumns(plan, value -> READINGS.contains(value.getFunction()));
    for (int place = 0; place < plan.getNodesCount(); place++) {
      PlanNode node = plan.getNodes(place);
      if (node.hasScan()) {
        QueryTable table = plan.getTables(node.getScan().getTable());
        for (int at = 0; at < table.getColumnsCount(); at++) {
          Optional<String> doubt = doubt(table, table.getColumns(at));
          if (doubt.isPresent() && needed.above(place).test(node.getMade(at))) {
            throw new RefusedStatementException(doubt.get());
          }
        }
      }
    }
  }

  /** DuckDB says that there is no sum(VARCHAR), but not why a column is one. */
  static RefusedStatementException explain(
      RefusedStatementException refusal, List<QueryTable> tables) {
    var message = new StringBuilder(String.valueOf(refusal.getMessage()));
    if (message.indexOf("VARCHAR") < 0) {
      return refusal;
    }
    for (QueryTable table : tables) {
      for (SqlColumn column : table.getColumnsList()) {
        doubt(table, column).ifPresent(doubt -> message.append('\n').append(doubt));
      }
    }
    return new RefusedStatementException(message.toString());
  }

  private static Optional<String> doubt(QueryTable table, SqlColumn column) {
    String name = column.getName();
    if (table.getUnmarkedNumbersList().contains(name)) {
      return Optional.of(
          DOUBT.formatted(
              name,
              table.getPath(),
              "numbers whose mark may start decimals or group thousands",
              "--decimal-mark",
              "replace"));
    } else if (table.getUnformattedDatesList().contains(name)) {
      return Optional.of(
          DOUBT.formatted(
              name,
              table.getPath(),
              "dates in a spelling that has two readings",
              "--date-format",
              "strptime"));
    }
    return Optional.empty();
  }
}
