package org.deskfarm.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanExpression.Over;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Cuts window functions that have the same partitions. Usually a partition goes to one task. One
 * that is too large for that is cut into lanes that follow each other in its order, and each lane
 * is told what came before it.
 */
final class WindowCutter {
  private static final String ASCENDING = ", 'ASC NULLS LAST'";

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
    Relation rows = chain.stepwise() ? chain.salted(input) : chain.sized(input);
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
      result = inOrder(result, each.getKey(), each.getValue());
    }
    return totals.isEmpty()
        ? result
        : JoinCutter.lookUp(chain, result, keys, AggregateCutter.totals(chain, rows, keys, totals));
  }

  private Relation inOrder(Relation input, List<SortKey> order, List<NamedCall> calls)
      throws UncommittedException {
    Relation rows = input.isRepeatable() ? input : chain.store(input);
    List<NamedCall> byPeers =
        calls.stream().filter(each -> LaneWindows.goesByPeers(each.call())).toList();
    Optional<Relation> tied =
        chain.stepwise() && !byPeers.isEmpty()
            ? new PeerWindows(chain, keys, order).cut(rows, byPeers)
            : Optional.empty();
    if (tied.isEmpty()) {
      return inLanes(rows, order, calls);
    }
    List<NamedCall> others =
        calls.stream().filter(each -> !LaneWindows.goesByPeers(each.call())).toList();
    return others.isEmpty() ? tied.get() : inLanes(chain.store(tied.get()), order, others);
  }

  /** Whether it gives an aggregate of the whole partition. */
  private boolean isTotal(PlanExpression call) {
    Over over = call.getOver();
    boolean toTheEnd =
        over.getEnd().getSide() == FrameEdge.Side.FOLLOWING
            || (over.getOrderCount() == 0 && over.getUnit() != Over.Unit.ROWS);
    boolean takesFirst = over.getOrderCount() > 0 && call.getFunction().equals("any_value");
    return toTheEnd
        && !takesFirst
        && LaneWindows.startsAtFirstRow(over)
        && (PartialTotal.of(call, PlanColumn.getDefaultInstance()).isPresent()
            || AggregateCutter.canShare(chain, call));
  }

  private Relation inLanes(Relation rows, List<SortKey> order, List<NamedCall> calls)
      throws UncommittedException {
    PlanColumn place = chain.column(Kind.BLOB);
    // DuckDB sorts by it too, and is much slower once a key has over 32 bytes.
    PlanColumn lane = chain.column(Kind.INTEGER);
    boolean peersStayTogether =
        calls.stream().anyMatch(each -> LaneWindows.goesByPeers(each.call()));
    String key =
        SortCutter.sortKey(
            partition() + ASCENDING + ", ", order, peersStayTogether ? List.of() : rows.columns());
    Relation lanes = lanes(rows, key);
    // Most partitions have no lanes, and the key costs more than all else.
    Relation laned =
        rows.with(
                place,
                SelectText.mayBeIn(shortened(partition()), lanes.whole())
                    .between("if(", ", " + key + ", ''::BLOB)"))
            .with(
                lane,
                SelectText.rangeIn(ExpressionPrinter.name(place), lanes.whole())
                    .between("CAST(", " AS INTEGER)"));
    var windows = new LaneWindows(chain, keys, lane, place, calls);
    Relation summed =
        AggregateCutter.totals(
            chain,
            laned.filter(ExpressionPrinter.name(lane) + " >= 0"),
            windows.keys(),
            windows.ofEachLane());
    Relation carried = chain.store(windows.carriedOn(chain.gather(summed)));
    Relation own =
        windows.withinLanes(chain.group(laned.keep(each -> !each.equals(place)), windows.keys()));
    return windows.finish(JoinCutter.lookUp(chain, own, windows.keys(), carried), rows.columns());
  }

  /**
   * A number for a row's partition. It is even, so the next is no partition's. If two have the
   * same, they only share their lanes' bounds.
   */
  private String partition() {
    return "(hash("
        + (keys.isEmpty() ? "0" : ExpressionPrinter.names(keys))
        + ") >> 2::UBIGINT << 1::UBIGINT)";
  }

  private static String shortened(String partition) {
    return "CAST(" + partition + " >> 31::UBIGINT AS UINTEGER)";
  }

  /**
   * Each lane's partition, the sort key at which it starts, and its number. A partition that fits
   * in one task has -1.
   */
  private Relation lanes(Relation rows, String key) throws UncommittedException {

    List<PlanColumn> partition = List.of(PlanColumns.temporary(1, Kind.UBIGINT));
    List<PlanColumn> sampled =
        PlanColumns.both(partition, List.of(PlanColumns.temporary(2, Kind.BLOB)));
    List<PlanColumn> start = List.of(PlanColumns.temporary(3, Kind.BLOB));
    RowSample sample = RowSample.of(chain, rows, sampled, List.of(partition(), key));
    String number = "row_number() OVER (PARTITION BY x1 ORDER BY x2)";
    String first = "create_sort_key(x1" + ASCENDING + ")";
    String beyond = "create_sort_key(x1 + 1::UBIGINT" + ASCENDING + ")";
    return chain.store(
        chain
            .gather(sample.rows())
            .select(
                partition,
                start,
                List.of("unnest(if(%s = 1, [%s, %s], [x2]))".formatted(number, first, beyond)),
                " QUALIFY count(*) OVER (PARTITION BY x1) > %1$s AND (%2$s - 1) %% %1$s = 0"
                    .formatted(sample.perTask(), number))
            .choose("DISTINCT ", "")
            .project(
                List.of(
                    PlanColumns.temporary(4, Kind.UINTEGER),
                    start.getFirst(),
                    PlanColumns.temporary(5, Kind.BIGINT)),
                List.of(
                    shortened("x1"),
                    "x3",
                    "if(x3 = " + beyond + ", -1, row_number() OVER (ORDER BY x3))")));
  }
}
