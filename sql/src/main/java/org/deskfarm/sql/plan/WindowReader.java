package org.deskfarm.sql.plan;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanExpression.Over;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.PlanDraft.Output;

/** Reads window functions. Those that have the same partitions become one node. */
final class WindowReader {
  private WindowReader() {}

  /** Gives a column for each function. */
  static List<PlanColumn> read(List<PlanJson> functions, Output rows) {
    List<PlanExpression> calls =
        functions.stream()
            .map(
                json -> rows.expressions().read(json).toBuilder().setOver(over(json, rows)).build())
            .toList();
    Map<PlanExpression, PlanColumn> made = new HashMap<>();
    // Rows that lie by a few keys needn't move again for more.
    for (Set<PlanColumn> keys :
        calls.stream()
            .map(WindowReader::keys)
            .distinct()
            .sorted(
                Comparator.comparingInt(each -> each.isEmpty() ? Integer.MAX_VALUE : each.size()))
            .toList()) {
      List<PlanExpression> alike = calls.stream().filter(call -> keys(call).equals(keys)).toList();
      List<PlanColumn> columns = rows.make(alike, PlanNode.Builder::setWindow);
      IntStream.range(0, alike.size()).forEach(at -> made.put(alike.get(at), columns.get(at)));
    }
    return calls.stream().map(made::get).toList();
  }

  private static Set<PlanColumn> keys(PlanExpression call) {
    return Set.copyOf(call.getOver().getPartitionList());
  }

  private static Over over(PlanJson json, Output rows) {
    json.ignore(
        "sql_range_start",
        "sql_range_end",
        "sql_range_order_type",
        "sql_range_start_boundary",
        "sql_range_end_boundary",
        "sql_range_order_casts");
    String edges = json.text("start") + json.text("end");
    var over =
        Over.newBuilder()
            .addAllPartition(rows.asColumns(rows.expressions().read(json.objects("partitions"))))
            .addAllOrder(rows.expressions().order(json.objects("orders")))
            .setUnit(
                edges.contains("RANGE")
                    ? Over.Unit.RANGE
                    : edges.contains("GROUPS") ? Over.Unit.GROUPS : Over.Unit.ROWS)
            .setExclusion(
                Over.Exclusion.valueOf(
                    json.text("exclude_clause").replace("NO_OTHER", "NO_OTHERS")))
            .setIgnoreNulls(json.flag("ignore_nulls"));
    return over.setStart(edge(json, "start", rows, over))
        .setEnd(edge(json, "end", rows, over))
        .build();
  }

  private static FrameEdge edge(PlanJson json, String which, Output rows, Over.Builder over) {
    String kind = json.text(which);
    if (kind.startsWith("CURRENT_ROW")) {
      return FrameEdge.getDefaultInstance();
    }
    var edge =
        FrameEdge.newBuilder()
            .setSide(
                kind.contains("PRECEDING") ? FrameEdge.Side.PRECEDING : FrameEdge.Side.FOLLOWING);
    if (!kind.startsWith("UNBOUNDED")) {
      PlanExpression value = rows.expressions().read(json.object(which + "_expr"));
      edge.setDistance(
          over.getUnit() == Over.Unit.RANGE
              ? distance(value, over.getOrder(0), edge.getSide())
              : value);
    }
    return edge.build();
  }

  /** For a RANGE, the plan has the edge itself: the row's key, plus or minus the distance. */
  private static PlanExpression distance(PlanExpression edge, SortKey order, FrameEdge.Side side) {
    PlanExpression sum = uncast(edge);
    PlanExpression key = uncast(order.getValue());
    if (sum.equals(key)) {
      return PlanExpressions.constant(SqlTypes.of(Kind.INTEGER), "0");
    }
    String sign = (side == FrameEdge.Side.PRECEDING) == order.getDescending() ? "+" : "-";
    if (!sum.getFunction().equals(sign)
        || sum.getArgumentsCount() != 2
        || !uncast(sum.getArguments(0)).equals(key)) {
      throw new RefusedStatementException(
          "A query can't use this RANGE frame. Compute its ORDER BY value in a subquery.");
    }
    return sum.getArguments(1);
  }

  private static PlanExpression uncast(PlanExpression value) {
    return value.getForm() == Form.CAST ? uncast(value.getArguments(0)) : value;
  }
}
