package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/** Cuts LIMIT, and the ORDER BY of an answer. */
final class SortCutter {

  private static final PlanColumn KEY = PlanColumns.temporary(1, Kind.BLOB);
  private static final PlanColumn BOUNDARY = PlanColumns.temporary(2, Kind.BLOB);
  private static final PlanColumn PARTITION = PlanColumns.temporary(3, Kind.BIGINT);

  private SortCutter() {}

  /** One task chooses among the first rows of each. */
  static Relation limit(StageChain chain, PlanNode.Limit limit, Relation input)
      throws UncommittedException {
    String order = ExpressionPrinter.orderBy(limit.getOrderList());
    long reach = limit.getOffset() + Math.min(limit.getCount(), Long.MAX_VALUE - limit.getOffset());
    Relation first =
        limit.hasCount() && !input.isSingle() ? input.choose("", order + " LIMIT " + reach) : input;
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
    Relation rows = input.isSingle() ? input : chain.measure(input);
    int partitions = LeafRelations.partitions(rows.mostBytes(), chain.limits());
    if (rows.isSingle() || partitions == 1) {
      return chain.gather(rows);
    }
    Relation keyed = rows.compute(List.of(KEY), List.of(sortKey(order, rows.columns())));
    Relation boundaries = chain.store(boundaries(chain, keyed, partitions));
    List<PlanColumn> numbered = PlanColumns.both(rows.columns(), List.of(PARTITION));
    SelectText map =
        SelectText.joined(
                List.of(keyed.branches().getFirst(), boundaries.broadcast()), "ASOF LEFT JOIN")
            .selectFromJoin(ExpressionPrinter.names(numbered), " ON x1 >= x2");
    return StageChain.route(
        new Relation(List.of(map), numbered, Partitioning.ANYWHERE, null),
        rows.columns(),
        "coalesce(x3, 0)",
        partitions);
  }

  /** The first key of each partition, from a sample. */
  private static Relation boundaries(StageChain chain, Relation keyed, int partitions)
      throws UncommittedException {

    List<PlanColumn> boundary = List.of(BOUNDARY);
    List<PlanColumn> partition = List.of(PARTITION);
    return chain
        .gather(RowSample.of(keyed.project(boundary, List.of("x1")), partitions).rows())
        .select(
            boundary, partition, List.of("ntile(" + partitions + ") OVER (ORDER BY x2) - 1"), "")
        .select(partition, boundary, List.of("min(x2)"), " GROUP BY x3")
        .select(boundary, partition, List.of("max(x3)"), " GROUP BY x2");
  }

  /**
   * Bytes that sort as the rows do. They end with the hash of any columns, which spreads a hot key.
   */
  static String sortKey(List<SortKey> order, List<PlanColumn> columns) {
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
                "create_sort_key(",
                "hash("
                    + (columns.isEmpty() ? "0" : ExpressionPrinter.names(columns))
                    + "), 'ASC NULLS LAST')"));
  }
}
