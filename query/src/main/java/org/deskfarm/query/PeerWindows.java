package org.deskfarm.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanExpression.Over;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Ranks and running totals where more rows tie than a task can hold. Rows that tie get one value,
 * so the window runs over their totals, and each row looks its value up.
 */
final class PeerWindows {
  private static final SqlType COUNT = SqlTypes.of(Kind.BIGINT);
  private static final PlanExpression ROWS = PlanExpressions.call("count", COUNT);

  private final StageChain chain;
  private final List<PlanColumn> partition;
  private final List<SortKey> order;
  private final List<PlanColumn> ordered;
  private final List<NamedCall> totals = new ArrayList<>();
  private final List<NamedCall> windows = new ArrayList<>();

  PeerWindows(StageChain chain, List<PlanColumn> partition, List<SortKey> order) {
    this.chain = chain;
    this.partition = partition;
    this.order = order;
    ordered = order.stream().map(key -> chain.column(key.getValue().getType())).toList();
  }

  /** Adds the calls' columns. It is empty if all rows that tie fit in a task. */
  Optional<Relation> cut(Relation input, List<NamedCall> calls) throws UncommittedException {
    List<String> sorted =
        order.stream().map(key -> ExpressionPrinter.print(key.getValue())).toList();
    Relation rows = chain.measure(input.compute(ordered, sorted));
    List<PlanColumn> keys = PlanColumns.both(partition, ordered);
    if (!HotKeys.anyOverflows(chain, rows, keys)) {
      return Optional.empty();
    }
    List<String> values =
        calls.stream()
            .map(each -> ExpressionPrinter.cast(value(each.call()), each.call().getType()))
            .toList();
    Relation found =
        new WindowCutter(chain, partition)
            .cut(AggregateCutter.totals(chain, rows, keys, totals), windows)
            .select(keys, NamedCall.columns(calls), values, "");
    return Optional.of(JoinCutter.lookUp(chain, rows, keys, found));
  }

  private String value(PlanExpression call) {
    PlanExpression total = call.toBuilder().clearOver().build();
    return switch (call.getFunction()) {
      case "rank" -> "(" + rowsBefore() + " + 1)";
      case "dense_rank" -> running(PlanExpressions.call("row_number", COUNT));
      case "percent_rank" -> rowsBefore() + " / greatest(" + allRows() + " - 1, 1)";
      case "cume_dist" -> running(of("sum", ROWS)) + " / " + allRows();
      case "min", "max" -> running(of(call.getFunction(), total));
      case "avg" -> LaneWindows.average(call, this::value);
      default -> running(of("sum", total));
    };
  }

  private String rowsBefore() {
    return "(" + running(of("sum", ROWS)) + " - " + chain.named(totals, ROWS).name() + ")";
  }

  private String allRows() {
    return over(of("sum", ROWS), Over.newBuilder().setUnit(Over.Unit.RANGE));
  }

  /** A function of each set of peers' totals. */
  private PlanExpression of(String function, PlanExpression total) {
    return PlanExpressions.call(function, total.getType(), chain.named(totals, total).column());
  }

  private String running(PlanExpression call) {
    var over = Over.newBuilder().setUnit(Over.Unit.ROWS);
    IntStream.range(0, order.size())
        .forEach(
            at ->
                over.addOrder(
                    order.get(at).toBuilder().setValue(PlanExpressions.of(ordered.get(at)))));
    return over(call, over);
  }

  private String over(PlanExpression call, Over.Builder over) {
    over.addAllPartition(partition).getStartBuilder().setSide(FrameEdge.Side.PRECEDING);
    return chain.named(windows, call.toBuilder().setOver(over).build()).name();
  }
}
