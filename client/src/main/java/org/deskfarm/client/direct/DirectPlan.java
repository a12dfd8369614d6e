package org.deskfarm.client.direct;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.query.Cutter;

/** A plan whose tables are only the files that it reads, and the rule for which plans are small. */
final class DirectPlan {
  static final int MOST_FILES = 2_000;

  private static final long MOST_SCANNED_BYTES = 1_000_000_000;

  /** Of values, for a plan that soon makes few rows of them. Beyond this, a job costs no more. */
  private static final long MOST_SUMMED_BYTES = 256_000_000;

  /** For any other, whose rows may all pass through the client. */
  private static final long MOST_MOVED_BYTES = 32_000_000;

  final QueryPlan plan;
  private final List<List<ScannedFile>> tables;

  DirectPlan(QueryPlan whole, List<List<ScannedFile>> tables) {
    this.tables = tables;
    QueryPlan.Builder narrowed = whole.toBuilder();
    for (int place = 0; place < tables.size(); place++) {
      List<ScannedFile> files = tables.get(place);
      narrowed
          .getTablesBuilder(place)
          .clearScattered()
          .clearClustering()
          .setRows(
              files.stream().mapToLong(f -> f.file().getManifest().getSummary().getRows()).sum())
          .setBytes(files.stream().mapToLong(f -> f.file().getManifest().getSize()).sum())
          .setSkippedBytes(files.stream().mapToLong(ScannedFile::skippedBytes).sum());
    }
    plan =
        narrowed.setLimits(Cutter.limitsFor(narrowed.getTablesList(), whole.getLimits())).build();
  }

  static boolean isSmall(QueryPlan plan) {
    long scanned = 0;
    for (QueryTable table : plan.getTablesList()) {
      scanned += table.getBytes() - table.getSkippedBytes();
    }
    List<PlanNode> nodes = plan.getNodesList();
    boolean sums =
        nodes.stream().anyMatch(node -> node.hasAggregate() || node.hasLimit() || node.hasFilter())
            && nodes.stream()
                .noneMatch(node -> node.hasJoin() || node.hasWindow() || node.hasSetOperation());
    return scanned <= MOST_SCANNED_BYTES
        && Cutter.valueBytes(plan) <= (sums ? MOST_SUMMED_BYTES : MOST_MOVED_BYTES);
  }

  List<ScannedFile> table(int place) {
    return tables.get(place);
  }

  List<Long> objects() {
    Stream<Chunk> chunks =
        tables.stream()
            .flatMap(List::stream)
            .flatMap(file -> file.splits().stream())
            .flatMap(Splits::read);
    return chunks.map(chunk -> chunk.getObject().getId()).distinct().toList();
  }
}
