package org.deskfarm.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanExpression.Over;
import org.deskfarm.format.wire.PlanNode.Join;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Cuts window functions that have the same partitions. Usually a partition goes to one task. One
 * that is too large for that is cut into lanes that follow each other in its order, and each lane
 * is told what came before it.
 */
final class WindowCutter {
  private final StageChain chain;
  private final List<PlanColumn> keys;

  WindowCutter(StageChain chain, List<PlanColumn> keys) {
    this.chain = chain;
    this.keys = keys.stream().distinct().toList();
  }

  Relation cut(Relation input, List<NamedCall> calls) throws UncommittedException {
    if (input.partitioning().groups(keys)
        || !calls.stream()
            .allMatch(each -> isTotal(each.call()) || LaneWindows.canCarryOn(each.call()))) {
      return NamedCall.extend(chain.group(input, keys), calls);
    }
    Relation rows = chain.sized(input);
    if (!HotKeys.anyOverflows(chain, rows, keys)) {
      return NamedCall.extend(chain.group(rows, keys), calls);
    }
    Map<List<SortKey>, List<NamedCall>> byOrder = new LinkedHashMap<>();
    List<NamedCall> totals = new ArrayList<>();
    for (NamedCall each : calls) {
      if (isTotal(each.call())) {
        totals.add(new NamedCall(each.column(), each.call().toBuilder().clearOver().build()));
      } else {
        byOrder
            .computeIfAbsent(each.call().getOver().getOrderList(), _ -> new ArrayList<>())
            .add(each);
      }
    }
    Relation result = rows;
    for (var each : byOrder.entrySet()) {
      result =
          inLanes(
              result.isRepeatable() ? result : chain.store(result), each.getKey(), each.getValue());
    }
    return totals.isEmpty()
        ? result
        : JoinCutter.lookUp(chain, result, keys, AggregateCutter.totals(chain, rows, keys, totals));
  }

  /** Whether it gives an aggregate of the whole partition. */
  private static boolean isTotal(PlanExpression call) {
    Over over = call.getOver();
    boolean toTheEnd =
        over.getEnd().getSide() == FrameEdge.Side.FOLLOWING
            || (over.getOrderCount() == 0 && over.getUnit() != Over.Unit.ROWS);
    boolean takesFirst = over.getOrderCount() > 0 && call.getFunction().equals("any_value");
    return toTheEnd
        && !takesFirst
        && LaneWindows.startsAtFirstRow(over)
        && (PartialTotal.of(call, PlanColumn.getDefaultInstance()).isPresent()
            || Percentiles.canShare(call));
  }

  private Relation inLanes(Relation rows, List<SortKey> order, List<NamedCall> calls)
      throws UncommittedException {
    PlanColumn place = chain.column(Kind.BLOB);
    PlanColumn lane = chain.column(Kind.BIGINT);
    boolean peersStayTogether =
        calls.stream().anyMatch(each -> LaneWindows.goesByPeers(each.call()));
    Relation placed =
        rows.compute(
            List.of(place),
            List.of(SortCutter.sortKey(order, peersStayTogether ? List.of() : rows.columns())));
    Relation laned = withLanes(placed, place, lane);
    var windows = new LaneWindows(chain, keys, lane, place, calls);
    Relation summed =
        AggregateCutter.totals(
            chain,
            laned.filter(ExpressionPrinter.name(lane) + " IS NOT NULL"),
            windows.keys(),
            windows.ofEachLane());
    Relation carried = chain.store(windows.carriedOn(chain.gather(summed)));
    Relation own =
        windows.withinLanes(chain.group(laned.keep(each -> !each.equals(place)), windows.keys()));
    return windows.finish(JoinCutter.lookUp(chain, own, List.of(lane), carried), rows.columns());
  }

  /** A row of a partition that fits in one task is in no lane. */
  private Relation withLanes(Relation rows, PlanColumn place, PlanColumn lane)
      throws UncommittedException {
    List<PlanColumn> own = keys.stream().map(key -> chain.column(key.getType())).toList();
    PlanColumn start = chain.column(Kind.BLOB);
    List<PlanColumn> sampled = PlanColumns.both(own, List.of(start));
    RowSample sample = HotKeys.sample(chain, rows, PlanColumns.both(keys, List.of(place)), sampled);
    String partition = own.isEmpty() ? "" : "PARTITION BY " + ExpressionPrinter.names(own);
    String number =
        "row_number() OVER (" + partition + " ORDER BY " + ExpressionPrinter.name(start) + ")";
    Relation starts =
        chain.store(
            chain
                .gather(sample.rows())
                .select(
                    own,
                    List.of(start),
                    List.of(
                        "if(" + number + " = 1, ''::BLOB, " + ExpressionPrinter.name(start) + ")"),
                    " QUALIFY count(*) OVER (%s) > %s AND (%s - 1) %% %2$s = 0"
                        .formatted(partition, sample.perTask(), number))
                .choose("DISTINCT ", "")
                .select(sampled, List.of(lane), List.of("row_number() OVER ()"), ""));
    Join.Builder nearest = JoinCutter.onEqual(keys, own).setAsof(true);
    nearest.addComparisonsBuilder().setLeft(place).setOperator(">=").setRight(start);
    return new JoinCutter(chain, nearest.build(), List.of())
        .sendingRight(rows, starts)
        .keep(PlanColumns.among(sampled).negate());
  }
}
