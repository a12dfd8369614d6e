package org.deskfarm.sql.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.PlanNode.Expressions;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.query.PlanExpressions;

/**
 * A plan while it is being read. DuckDB knows columns by their places, and this gives each an id.
 */
final class PlanDraft {
  private final QueryPlan.Builder plan;
  private final Map<List<Long>, PlanColumn> bindings = new HashMap<>();
  private int columnCount;

  PlanDraft(QueryPlan.Builder plan) {
    this.plan = plan;
  }

  /** What one of DuckDB's operators gives. The operator above it takes it over, and adds to it. */
  final class Output {
    private int node;

    /** In DuckDB's order. The node may give more. */
    List<PlanColumn> columns;

    /** Sorting is put off until a LIMIT or the answer needs it. */
    List<SortKey> order = List.of();

    private Output(int node, List<PlanColumn> columns) {
      this.node = node;
      this.columns = columns;
    }

    ExpressionReader expressions() {
      return new ExpressionReader(PlanDraft.this, columns);
    }

    void add(PlanNode.Builder above) {
      node = over(List.of(this), above).node;
    }

    /** Adds a node that makes a column for each value. */
    List<PlanColumn> make(
        List<PlanExpression> values,
        BiFunction<PlanNode.Builder, Expressions, PlanNode.Builder> kind) {
      List<PlanColumn> made = columnsFor(values);
      add(kind.apply(PlanNode.newBuilder().addAllMade(made), listOf(values)));
      return made;
    }

    /** Computes those values that aren't columns already. */
    List<PlanColumn> asColumns(List<PlanExpression> values) {
      List<PlanExpression> computed =
          values.stream().filter(each -> !each.hasColumn()).distinct().toList();
      List<PlanColumn> made =
          computed.isEmpty() ? List.of() : make(computed, PlanNode.Builder::setCompute);
      return values.stream()
          .map(
              each ->
                  each.hasColumn()
                      ? PlanColumn.newBuilder()
                          .setId(each.getColumn())
                          .setType(each.getType())
                          .build()
                      : made.get(computed.indexOf(each)))
          .toList();
    }

    void append(List<PlanColumn> more) {
      columns = Stream.concat(columns.stream(), more.stream()).toList();
    }

    /** No places stand for all. */
    Output pick(List<Integer> places) {
      if (!places.isEmpty()) {
        columns = places.stream().map(columns::get).toList();
      }
      return this;
    }
  }

  /** Adds a node, whose columns are at first those that it makes. */
  Output over(List<Output> inputs, PlanNode.Builder node) {
    inputs.forEach(input -> node.addInputs(input.node));
    plan.addNodes(node);
    return new Output(plan.getNodesCount() - 1, node.getMadeList());
  }

  PlanColumn column(SqlType type) {
    return PlanColumn.newBuilder().setId(columnCount++).setType(type).build();
  }

  List<PlanColumn> columnsFor(List<PlanExpression> values) {
    return values.stream().map(each -> column(each.getType())).toList();
  }

  QueryTable table(int place) {
    return plan.getTables(place);
  }

  /** Under a lateral table function, DuckDB refers to a column by the operator that made it. */
  void bind(long operator, List<PlanColumn> columns) {
    for (int place = 0; place < columns.size(); place++) {
      bindings.put(List.of(operator, (long) place), columns.get(place));
    }
  }

  void bind(PlanJson binding, PlanColumn column) {
    bindings.put(key(binding), column);
  }

  PlanColumn bound(PlanJson binding) {
    PlanColumn column = bindings.get(key(binding));
    if (column == null) {
      throw RefusedStatementException.unsupported("this lateral join");
    }
    return column;
  }

  static Expressions listOf(List<PlanExpression> items) {
    return Expressions.newBuilder().addAllItems(items).build();
  }

  static List<PlanExpression> valuesOf(List<PlanColumn> columns) {
    return columns.stream().map(PlanExpressions::of).toList();
  }

  private static List<Long> key(PlanJson binding) {
    return List.of(binding.number("table_index"), binding.number("column_index"));
  }
}
