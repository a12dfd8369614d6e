package org.deskfarm.query;

import java.util.List;
import java.util.Optional;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * The hashes of the keys on one side of a join. Where that side is too large to broadcast, they may
 * not be, and then the other side's tasks drop the rows that can't match instead of shuffling them.
 */
record KeyFilter(Relation hashes) {
  private static final List<PlanColumn> HASH = List.of(PlanColumns.temporary(1, Kind.UINTEGER));

  /**
   * Unless the other side is so many times larger, the filter's job costs more than it can save.
   */
  private static final int LEAST_RATIO = 4;

  /**
   * Every map builds the filter. A side that has been joined may have too few rows left to repay a
   * large one.
   */
  private static final int JOINED_PART = 8;

  /** An unfiltered table is likely to have every key, so only an intermediate is worth it. */
  static Optional<KeyFilter> of(
      StageChain chain, Relation rows, List<PlanColumn> keys, Relation other)
      throws UncommittedException {
    Relation.Ceiling size = rows.ceiling();
    if (size == null
        || rows.readsTable()
        || other.isReduce()
        || size.rows()
            > chain.limits().getBroadcastBytes()
                / Integer.BYTES
                / (other.isRepeatable() ? 1 : JOINED_PART)
        || chain.sharedBytes(other) / LEAST_RATIO < size.bytes()) {
      return Optional.empty();
    }
    return Optional.of(new KeyFilter(chain.store(rows.project(HASH, List.of(hash(keys))))));
  }

  Relation apply(Relation rows, List<PlanColumn> keys) {
    FragmentInput all = hashes.whole();
    List<SelectText> branches =
        rows.branches().stream()
            .map(each -> each.select("*", " WHERE ").then(SelectText.mayBeIn(hash(keys), all)))
            .toList();
    return new Relation(branches, rows.columns(), rows.partitioning(), null);
  }

  private static String hash(List<PlanColumn> keys) {
    return "CAST(hash(" + ExpressionPrinter.names(keys) + ") >> 32::UBIGINT AS UINTEGER)";
  }
}
