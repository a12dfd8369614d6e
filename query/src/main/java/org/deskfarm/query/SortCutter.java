package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/** Cuts LIMIT, and the ORDER BY of an answer. */
final class SortCutter {

  /** About what a short row takes among the first rows of a task. */
  private static final int LIMITED_ROW_BYTES = 64;

  /**
   * Each partition becomes a part of a table for good, so past a few they grow to several tasks'
   * worth.
   */
  private static final int MOST_SMALL_PARTS = 32;

  private static final int PART_TASKS = 8;

  private static final PlanColumn BOUNDARY = PlanColumns.temporary(2, Kind.BLOB);
  private static final PlanColumn PARTITION = PlanColumns.temporary(3, Kind.BIGINT);

  private SortCutter() {}

  /** One task chooses among the first rows of each, unless those may be too many for it. */
  static Relation limit(StageChain chain, PlanNode.Limit limit, Relation input)
      throws UncommittedException {
    String order = ExpressionPrinter.orderBy(limit.getOrderList());
    long count = limit.hasCount() ? limit.getCount() : Long.MAX_VALUE;
    long reach = limit.getOffset() + Math.min(count, Long.MAX_VALUE - limit.getOffset());
    boolean few = reach <= chain.limits().getTaskBytes() / LIMITED_ROW_BYTES;
    Relation first =
        (few || order.isEmpty()) && limit.hasCount() && !input.isSingle()
            ? input.choose("", order + " LIMIT " + reach)
            : input;
    if (!order.isEmpty() && !input.isSingle() && (!few || chain.stepwise())) {
      var number = PlanExpressions.call("row_number", SqlTypes.of(Kind.BIGINT)).toBuilder();
      number
          .getOverBuilder()
          .addAllOrder(limit.getOrderList())
          .getStartBuilder()
          .setSide(FrameEdge.Side.PRECEDING);
      NamedCall place = chain.named(number.build());
      return new WindowCutter(chain, List.of())
          .cut(first, List.of(place))
          .filter("%1$s > %2$s AND %1$s <= %3$s".formatted(place.name(), limit.getOffset(), reach));
    }
    return chain
        .gather(first)
        .choose(
            "",
            order
                + (limit.hasCount() ? " LIMIT " + limit.getCount() : "")
                + " OFFSET "
                + limit.getOffset());
  }

  /** Puts the rows in numbered partitions that follow each other in this order, or in one task. */
  static Relation intoRanges(StageChain chain, List<SortKey> order, Relation input)
      throws UncommittedException {
    Relation rows =
        chain.stepwise() ? chain.salted(input) : input.isSingle() ? input : chain.measure(input);
    int partitions = LeafRelations.partitions(rows.mostBytes(), chain.limits());
    if (chain.changesTable() && !chain.stepwise()) {
      partitions =
          Math.max(
              Math.min(partitions, MOST_SMALL_PARTS),
              LeafRelations.partitions(rows.mostBytes() / PART_TASKS, chain.limits()));
    }
    if (rows.isSingle() || partitions == 1) {
      return chain.gather(rows);
    }
    String key = sortKey("", order, rows.columns());
    Relation boundaries = chain.store(boundaries(chain, rows, key, partitions));
    return StageChain.route(
        rows.with(PARTITION, SelectText.rangeIn(key, boundaries.whole())),
        rows.columns(),
        "greatest(x3, 0)",
        partitions);
  }

  /** The first key of each partition, from a sample. */
  private static Relation boundaries(StageChain chain, Relation rows, String key, int partitions)
      throws UncommittedException {
    List<PlanColumn> boundary = List.of(BOUNDARY);
    List<PlanColumn> partition = List.of(PARTITION);
    return chain
        .gather(RowSample.of(chain, rows, boundary, List.of(key)).rows())
        .select(
            boundary, partition, List.of("ntile(" + partitions + ") OVER (ORDER BY x2) - 1"), "")
        .select(partition, boundary, List.of("min(x2)"), " GROUP BY x3")
        .select(boundary, partition, List.of("max(x3)"), " GROUP BY x2");
  }

  /**
   * Bytes that sort as the rows do. They end with the hash of any columns, which spreads a hot key.
   *
   * @param start arguments to put before those of the order
   */
  static String sortKey(String start, List<SortKey> order, List<PlanColumn> columns) {
    return order.stream()
        .map(
            key ->
                ExpressionPrinter.print(key.getValue())
                    + ", '"
                    + ExpressionPrinter.direction(key)
                    + "', ")
        .collect(
            joining(
                "",
                "create_sort_key(" + start,
                "hash("
                    + (columns.isEmpty() ? "0" : ExpressionPrinter.names(columns))
                    + "), 'ASC NULLS LAST')"));
  }
}
