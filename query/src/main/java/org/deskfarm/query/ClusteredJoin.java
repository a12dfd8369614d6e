package org.deskfarm.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode.Comparison;
import org.deskfarm.format.wire.PlanNode.Join;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.query.StageChain.UncommittedException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a join on the key of a clustered table so that the table's rows stay where they are. The
 * other side is stored in the order of the key's hash, and each map fetches just its slices of
 * that.
 *
 * <p>A sparse part, such as a night's corrections, would need much of the other side for few rows
 * of its own. Those parts are joined as any rows are.
 */
final class ClusteredJoin {
  /** A part's slices may be so many times as large as what is read of it. A shuffle moves four. */
  private static final int MOST_FETCHED = 2;

  /** Dropping the rows that can't match is worth a stage only if the other side has far fewer. */
  private static final int LEAST_RATIO = 4;

  private static final int LEAST_SLICE_BYTES = 64 << 10;
  private static final int USUAL_SLICE_BYTES = 1 << 20;

  /** Each slice is an object, which the seats must remember. */
  private static final int MOST_SLICES = 50_000;

  /** The rows of a table's dense parts, and of its others if it has any. */
  private record Halves(Relation dense, @Nullable Relation sparse, int sliceBytes) {}

  private final StageChain chain;
  private final Join join;
  private final List<PlanColumn> mark;
  private final JoinCutter cutter;

  ClusteredJoin(StageChain chain, Join join, List<PlanColumn> mark) {
    this.chain = chain;
    this.join = join;
    this.mark = mark;
    cutter = new JoinCutter(chain, join, mark);
  }

  /** Null if neither side gains by it. */
  @Nullable Relation cut(Relation left, Relation right) throws UncommittedException {
    for (Comparison key :
        chain.stepwise() || !JoinCutter.maySendRight(join)
            ? List.<Comparison>of()
            : JoinCutter.keys(join)) {
      Halves ofLeft = halves(left, key.getLeft(), right, key.getRight());
      if (ofLeft != null && right.mostBytes() <= chain.sharedBytes(left)) {
        Relation slices = chain.sliced(right, key.getRight(), ofLeft.sliceBytes);
        Relation dense = cutter.sendingRight(ofLeft.dense, slices);
        return ofLeft.sparse == null ? dense : both(dense, ofSparse(ofLeft.sparse, right, true));
      }
      Halves ofRight = halves(right, key.getRight(), left, key.getLeft());
      if (ofRight != null && JoinCutter.maySendLeft(join)) {
        Relation slices = chain.sliced(left, key.getLeft(), ofRight.sliceBytes);
        Relation dense = cutter.sendingLeft(slices, ofRight.dense);
        return ofRight.sparse == null ? dense : both(dense, ofSparse(left, ofRight.sparse, false));
      } else if (ofRight != null && left.mostBytes() <= chain.sharedBytes(right) / LEAST_RATIO) {
        return cutter.spread(left, matching(ofRight, left, key));
      }
    }
    return null;
  }

  /** For a left side whose rows count even without a match, so that no map can give them alone. */
  private Relation matching(Halves table, Relation left, Comparison key)
      throws UncommittedException {
    Relation keys = left.keep(PlanColumns.among(JoinCutter.side(JoinCutter.keys(join), true)));
    Relation dense =
        cutter.matching(table.dense, chain.sliced(keys, key.getLeft(), table.sliceBytes));
    return table.sparse == null ? dense.lying(Partitioning.ANYWHERE) : both(dense, table.sparse);
  }

  private Relation ofSparse(Relation left, Relation right, boolean leftIsSparse)
      throws UncommittedException {
    return new JoinCutter(chain, join.toBuilder().setBuildLeft(leftIsSparse).build(), mark)
        .cut(Optional.of(unclustered(left)), Optional.of(unclustered(right)));
  }

  private static Relation unclustered(Relation rows) {
    return rows.partitioning().clustered().isEmpty() ? rows : rows.lying(Partitioning.ANYWHERE);
  }

  /** The dense branch stays first, for the next join on the key. */
  private Relation both(Relation dense, Relation sparse) throws UncommittedException {
    return SetCutter.union(
            chain, List.of(dense, sparse.select(dense.columns(), List.of(), List.of(), "")))
        .lying(dense.partitioning());
  }

  /** Null unless the rows are clustered by the key, and most are dense beside the other side. */
  private @Nullable Halves halves(
      Relation rows, PlanColumn key, Relation other, PlanColumn otherKey) {
    if (!rows.partitioning().clustered().contains(key)
        || !key.getType().equals(otherKey.getType())
        || !other.isRepeatable()) {
      return null;
    }
    SelectText scan = rows.branches().getFirst();
    SqlSource source = shared(scan);
    QueryTable table = chain.table(source);
    double read =
        (double) LeafRelations.readBytes(table, source.getColumnsList())
            / Math.max(1, table.getBytes() - table.getSkippedBytes());
    int least =
        Math.clamp(
            Math.getExponent(other.mostBytes() / (MOST_FETCHED * read)),
            Math.max(1, source.getLeastDensity()),
            Long.SIZE);
    SelectText dense = ofParts(scan, parts -> parts.setLeastDensity(least));
    double share = StageSources.shareOfParts(table, shared(dense));
    if (share < 0.5) {
      return null;
    }
    List<SelectText> sparse = new ArrayList<>(rows.branches().subList(1, rows.branches().size()));
    if (share < StageSources.shareOfParts(table, source)) {
      sparse.add(ofParts(scan, parts -> parts.setDensityBelow(least)));
    }
    long perChunk = other.mostBytes() / (1 + table.getBytes() / ChunkCutter.DEFAULT_CHUNK_SIZE);
    long slice =
        Math.max(
            Math.clamp(perChunk / 2, LEAST_SLICE_BYTES, USUAL_SLICE_BYTES),
            other.mostBytes() / MOST_SLICES);
    return new Halves(
        new Relation(List.of(dense), rows.columns(), rows.partitioning(), null),
        sparse.isEmpty() ? null : new Relation(sparse, rows.columns(), Partitioning.ANYWHERE, null),
        Math.clamp(Math.min(slice, chain.limits().getTaskBytes()), 1, Integer.MAX_VALUE));
  }

  private static SqlSource shared(SelectText map) {
    return map.storedSources().filter(each -> !each.getBroadcast()).findFirst().orElseThrow();
  }

  private static SelectText ofParts(SelectText scan, UnaryOperator<SqlSource.Builder> parts) {
    return scan.withSources(each -> each.getBroadcast() ? each : parts.apply(each));
  }
}
