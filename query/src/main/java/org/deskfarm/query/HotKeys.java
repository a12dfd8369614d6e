package org.deskfarm.query;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanColumn;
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
  private static final int LEAST_TASKS = 16;

  // The sample is drawn from stretches of each chunk, which hold so many rows in all.
  private static final long LEAST_SAMPLED_ROWS = 1_000_000;
  private static final long SAMPLED_ROWS_PER_TASK = 10_000;
  private static final int THINNEST = 64;

  static Optional<HotKeys> find(StageChain chain, Relation rows, List<PlanColumn> keys)
      throws UncommittedException {
    int tasks = LeafRelations.partitions(rows.mostBytes(), chain.limits());
    if (!rows.isRepeatable() || tasks < LEAST_TASKS) {
      return Optional.empty();
    }
    List<PlanColumn> own =
        IntStream.range(0, keys.size())
            .mapToObj(at -> keys.get(at).toBuilder().setId(LANES.getId() - 1 - at).build())
            .toList();
    long sampled = Math.max(LEAST_SAMPLED_ROWS, SAMPLED_ROWS_PER_TASK * tasks);
    Relation some =
        rows.thinned(Math.clamp(requireNonNull(rows.ceiling()).rows() / sampled, 1, THINNEST));
    var sample =
        RowSample.of(some.project(own, keys.stream().map(ExpressionPrinter::name).toList()), tasks);
    Relation lanes =
        chain.store(
            chain
                .gather(sample.rows())
                .select(
                    own,
                    List.of(LANES),
                    List.of("count(*) // " + sample.perTask() + " + 1"),
                    " GROUP BY " + ExpressionPrinter.names(own) + " HAVING x3 > 1"));
    return requireNonNull(lanes.ceiling()).rows() == 0
        ? Optional.empty()
        : Optional.of(new HotKeys(lanes));
  }

  /** By their hashes, so that a map that runs again deals them alike. */
  Relation deal(Relation rows, List<PlanColumn> keys) {
    return withLane(
        rows,
        keys,
        DEALT,
        "CAST(hash("
            + ExpressionPrinter.names(rows.columns())
            + ") >> 1 AS BIGINT) % coalesce(x3, 1)");
  }

  Relation copy(Relation rows, List<PlanColumn> keys) {
    return withLane(rows, keys, COPIED, "unnest(range(coalesce(x3, 1)))");
  }

  private Relation withLane(Relation rows, List<PlanColumn> keys, PlanColumn lane, String value) {
    var lookup = Join.newBuilder().setType(Join.Type.LEFT);
    for (int at = 0; at < keys.size(); at++) {
      lookup
          .addComparisonsBuilder()
          .setLeft(keys.get(at))
          .setOperator(PlanExpressions.NOT_DISTINCT)
          .setRight(lanes.columns().get(at));
    }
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
