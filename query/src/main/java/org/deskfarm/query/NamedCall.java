package org.deskfarm.query;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;

/** A call of a function, and the column that it makes. */
record NamedCall(PlanColumn column, PlanExpression call) {
  static List<NamedCall> of(List<PlanColumn> columns, List<PlanExpression> calls) {
    return IntStream.range(0, calls.size())
        .mapToObj(at -> new NamedCall(columns.get(at), calls.get(at)))
        .toList();
  }

  static List<PlanColumn> columns(List<NamedCall> calls) {
    return calls.stream().map(NamedCall::column).toList();
  }

  /** Has each run add these to its own rows. */
  static Relation extend(Relation rows, List<NamedCall> calls) {
    return rows.select(
        rows.columns(),
        columns(calls),
        calls.stream().map(each -> ExpressionPrinter.print(each.call)).toList(),
        "");
  }

  String name() {
    return ExpressionPrinter.name(column);
  }
}
