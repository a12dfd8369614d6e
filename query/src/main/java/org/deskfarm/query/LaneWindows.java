package org.deskfarm.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanExpression.Over;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;

/** Works out ranks and running totals from those within a lane, and totals of the other lanes. */
final class LaneWindows {
  private static final SqlType COUNT = SqlTypes.of(Kind.BIGINT);
  private static final PlanExpression ROWS = PlanExpressions.call("count", COUNT);
  private static final Set<String> RANKS =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");

  private final StageChain chain;
  private final List<PlanColumn> partition;
  private final PlanColumn lane;
  private final PlanColumn place;
  private final List<PlanColumn> made;
  private final List<NamedCall> totals = new ArrayList<>();
  private final List<NamedCall> within = new ArrayList<>();
  private final Map<String, PlanColumn> carried = new LinkedHashMap<>();
  private final List<String> values;

  /** The calls have one order, in which {@code place} is a row's place. */
  LaneWindows(
      StageChain chain,
      List<PlanColumn> partition,
      PlanColumn lane,
      PlanColumn place,
      List<NamedCall> calls) {
    this.chain = chain;
    this.partition = partition;
    this.lane = lane;
    this.place = place;
    made = NamedCall.columns(calls);
    values =
        calls.stream()
            .map(each -> ExpressionPrinter.cast(value(each.call()), each.call().getType()))
            .toList();
  }

  static boolean canCarryOn(PlanExpression call) {
    Over over = call.getOver();
    boolean runs =
        startsAtFirstRow(over)
            && over.getEnd().getSide() == FrameEdge.Side.CURRENT_ROW
            && !call.getDistinct();
    return call.getOrderCount() == 0
        && switch (call.getFunction()) {
          case "row_number" -> true;
          case "ntile" -> call.getArguments(0).getConstant().matches("[1-9]\\d*");
          case "sum", "count", "count_star", "min", "max" -> runs;
          case "avg" -> runs && call.getType().getKind() == Kind.DOUBLE;
          default -> RANKS.contains(call.getFunction());
        };
  }

  /** Whether a frame has all the rows from the first, up to the current one or to the last. */
  static boolean startsAtFirstRow(Over over) {
    return over.getStart().getSide() == FrameEdge.Side.PRECEDING
        && !over.getStart().hasDistance()
        && !over.getEnd().hasDistance()
        && over.getExclusion() == Over.Exclusion.NO_OTHERS;
  }

  /** Whether rows that tie in the order must get one value. */
  static boolean goesByPeers(PlanExpression call) {
    return RANKS.contains(call.getFunction())
        || (!Set.of("row_number", "ntile").contains(call.getFunction())
            && call.getOver().getUnit() != Over.Unit.ROWS);
  }

  /** Those of a lane, or of a whole partition that has none. */
  List<PlanColumn> keys() {
    return PlanColumns.both(partition, List.of(lane));
  }

  List<NamedCall> ofEachLane() {
    return totals;
  }

  /** From those of all the lanes, what each must be told. */
  Relation carriedOn(Relation lanes) {
    return lanes.select(keys(), List.copyOf(carried.values()), List.copyOf(carried.keySet()), "");
  }

  Relation withinLanes(Relation rows) {
    return NamedCall.extend(rows, within);
  }

  /** Of rows that have the columns of both. */
  Relation finish(Relation rows, List<PlanColumn> kept) {
    return rows.select(kept, made, values, "");
  }

  private String value(PlanExpression call) {
    PlanExpression total = call.toBuilder().clearOver().build();
    return switch (call.getFunction()) {
      case "row_number", "rank" -> position(call.getFunction(), call);
      case "dense_rank" ->
          added(
              call,
              PlanExpressions.call("count", COUNT, place).toBuilder().setDistinct(true).build());
      case "percent_rank" ->
          "(%s - 1) / greatest(%s - 1, 1)".formatted(position("rank", call), allRows());
      case "cume_dist" -> position("count", call) + " / " + allRows();
      // The first tiles have one row more.
      case "ntile" ->
          "if(R < N % K * (N // K + 1), R // (N // K + 1), (R - N % K) // greatest(N // K, 1)) + 1"
              .replace("R", "(" + position("row_number", call) + " - 1)")
              .replace("N", allRows())
              .replace("K", call.getArguments(0).getConstant());
      case "min" -> "least(" + own(call) + ", " + before("min", total) + ")";
      case "max" -> "greatest(" + own(call) + ", " + before("max", total) + ")";
      case "avg" -> average(call, this::value);
      default -> added(call, total);
    };
  }

  /**
   * What a function that counts rows gives, from the partition's first up to a row and its peers.
   */
  private String position(String function, PlanExpression ordered) {
    var counting = PlanExpressions.call(function, COUNT).toBuilder();
    counting
        .getOverBuilder()
        .addAllOrder(ordered.getOver().getOrderList())
        .setUnit(Over.Unit.RANGE)
        .getStartBuilder()
        .setSide(FrameEdge.Side.PRECEDING);
    return added(counting.build(), ROWS);
  }

  private String allRows() {
    var counting = ROWS.toBuilder();
    counting
        .getOverBuilder()
        .setUnit(Over.Unit.RANGE)
        .getStartBuilder()
        .setSide(FrameEdge.Side.PRECEDING);
    return "coalesce(" + overLanes("sum", ROWS, "") + ", " + own(counting.build()) + ")";
  }

  private String added(PlanExpression call, PlanExpression total) {
    return "coalesce(%s + %s, %1$s, %2$s)".formatted(own(call), before("sum", total));
  }

  private String own(PlanExpression call) {
    PlanExpression.Builder inLane = call.toBuilder();
    inLane.getOverBuilder().clearPartition().addAllPartition(keys());
    return chain.named(within, inLane.build()).name();
  }

  private String before(String function, PlanExpression total) {
    return overLanes(
        function,
        total,
        " ORDER BY "
            + ExpressionPrinter.name(lane)
            + " ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING");
  }

  private String overLanes(String function, PlanExpression total, String frame) {
    String by = partition.isEmpty() ? "" : "PARTITION BY " + ExpressionPrinter.names(partition);
    String value =
        function + "(" + chain.named(totals, total).name() + ") OVER (" + by + frame + ")";
    return ExpressionPrinter.name(
        carried.computeIfAbsent(
            ExpressionPrinter.cast(value, total.getType()), _ -> chain.column(total.getType())));
  }

  /** From the values of a sum and a count. */
  static String average(PlanExpression call, Function<PlanExpression, String> value) {
    SqlType sum = sumOf(call.getArguments(0).getType());
    return "CAST(%s AS DOUBLE) / nullif(%s, 0)"
        .formatted(
            value.apply(call.toBuilder().setFunction("sum").setType(sum).build()),
            value.apply(call.toBuilder().setFunction("count").setType(COUNT).build()));
  }

  private static SqlType sumOf(SqlType type) {
    return switch (type.getKind()) {
      case DOUBLE -> type;
      case DECIMAL -> SqlTypes.decimal(ColumnTypes.LONG_PRECISION, type.getScale());
      default -> SqlTypes.of(Kind.HUGEINT);
    };
  }
}
