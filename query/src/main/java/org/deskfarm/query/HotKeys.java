package org.deskfarm.query;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode.Comparison;
import org.deskfarm.format.wire.PlanNode.Join;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * The keys of a join that have more rows than one task should get. Each is split into lanes: the
 * larger side's rows are dealt out among them, and the other side's are copied to all.
 *
 * @param lanes the keys, and last the count of each one's lanes
 */
record HotKeys(Relation lanes) {
  static final PlanColumn DEALT = PlanColumns.temporary(1, Kind.BIGINT);
  static final PlanColumn COPIED = PlanColumns.temporary(2, Kind.BIGINT);
  private static final PlanColumn LANES = PlanColumns.temporary(3, Kind.BIGINT);

  /** With fewer tasks' worth of rows, a job to look for hot keys costs more than it can save. */
  static final int LEAST_TASKS = 16;

  /** A task can sort so many tasks' worth, with room to spare. */
  private static final int TASKS_THAT_FIT = 8;

  /** Where there is no second try. */
  private static final int MEASURED_TASKS_THAT_FIT = 2;

  static Optional<HotKeys> find(StageChain chain, Relation rows, List<PlanColumn> keys)
      throws UncommittedException {
    return find(chain, rows, keys, 1);
  }

  /** Whether the rows of some key, or all rows if there are no keys, may not fit in one task. */
  static boolean anyOverflows(StageChain chain, Relation rows, List<PlanColumn> keys)
      throws UncommittedException {
    return find(chain, rows, keys, chain.stepwise() ? MEASURED_TASKS_THAT_FIT : TASKS_THAT_FIT)
        .isPresent();
  }

  /** Those with at least so many tasks' worth of rows. */
  private static Optional<HotKeys> find(
      StageChain chain, Relation rows, List<PlanColumn> keys, int tasks)
      throws UncommittedException {
    if (!rows.isRepeatable()
        || LeafRelations.partitions(rows.mostBytes(), chain.limits())
            < (chain.stepwise() ? MEASURED_TASKS_THAT_FIT + 1 : LEAST_TASKS)) {
      return Optional.empty();
    }
    List<PlanColumn> own =
        IntStream.range(0, keys.size())
            .mapToObj(at -> keys.get(at).toBuilder().setId(LANES.getId() - 1 - at).build())
            .toList();
    RowSample sample =
        RowSample.of(chain, rows, own, keys.stream().map(ExpressionPrinter::name).toList());
    Relation lanes =
        chain.store(
            chain
                .gather(sample.rows())
                .select(
                    own,
                    List.of(LANES),
                    List.of("count(*) // " + sample.perTask() + " + 1"),
                    AggregateCutter.groupBy(own) + " HAVING x3 > " + tasks));
    return requireNonNull(lanes.ceiling()).rows() == 0
        ? Optional.empty()
        : Optional.of(new HotKeys(lanes));
  }

  static Comparison sameLane(boolean dealLeft) {
    return Comparison.newBuilder()
        .setLeft(dealLeft ? DEALT : COPIED)
        .setOperator(PlanExpressions.NOT_DISTINCT)
        .setRight(dealLeft ? COPIED : DEALT)
        .build();
  }

  /** Rows are dealt by their hashes, so that a map that runs again deals them alike. */
  Relation withLanes(Relation rows, List<PlanColumn> keys, boolean dealt) {
    String hash = "CAST(hash(" + ExpressionPrinter.names(rows.columns()) + ") >> 1 AS BIGINT)";
    return dealt
        ? withLane(rows, keys, DEALT, hash + " % coalesce(x3, 1)")
        : withLane(rows, keys, COPIED, "unnest(range(coalesce(x3, 1)))");
  }

  private Relation withLane(Relation rows, List<PlanColumn> keys, PlanColumn lane, String value) {
    Join.Builder lookup = JoinCutter.onEqual(keys, lanes.columns());
    List<PlanColumn> passed = PlanColumns.both(rows.columns(), List.of(LANES));
    List<SelectText> branches =
        rows.branches().stream()
            .map(
                each ->
                    JoinPrinter.print(lookup.build(), each, lanes.broadcast(), passed, List.of()))
            .toList();
    return new Relation(branches, passed, Partitioning.ANYWHERE, null)
        .select(rows.columns(), List.of(lane), List.of(value), "");
  }
}
