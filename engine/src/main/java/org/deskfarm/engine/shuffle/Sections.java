package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapTask;

/**
 * Cuts a map's sorted partitions into sections: at the job's boundaries or, while the job has none
 * yet, at boundaries that the map chooses from the first records that it sorts.
 */
final class Sections {
  private final Layout layout;
  private final MapTask task;
  private final TaskContext context;
  private final List<Boundary> boundaries;
  private boolean choosing;
  private int partition;
  private int nextBoundary;

  Sections(Layout layout, MapTask task, TaskContext context) {
    this.layout = layout;
    this.task = task;
    this.context = context;
    boundaries = new ArrayList<>(task.getBoundariesList());
    choosing = task.getWantedRanges() > 0;
  }

  /** {@code MapOutput.boundaries}. */
  List<Boundary> chosen() {
    return task.getWantedRanges() > 0 ? boundaries : List.of();
  }

  /** Drains the sink into one piece for each section. Every call cuts at the same boundaries. */
  void write(RecordSink sink, PieceWriter writer) throws IOException {
    double rowsPerRange = (double) sink.held() / Math.max(1, task.getWantedRanges());
    partition = 0;
    nextBoundary = 0;
    sink.drain(
        (rows, order, count) -> {
          var keys = new GroupKeys(layout, rows, order, count);
          // A partition that is about the size of one range will stay whole.
          if (choosing && count > 1.5 * rowsPerRange) {
            choose(keys, count, (int) Math.ceil(rowsPerRange / KeyRanges.SECTIONS_PER_RANGE));
          }
          int from = 0;
          while (nextBoundary < boundaries.size()
              && boundaries.get(nextBoundary).getPartition() == partition) {
            int to = keys.below(boundaries.get(nextBoundary++).getKey());
            writer.writePiece(rows, order, from, to);
            from = to;
          }
          writer.writePiece(rows, order, from, count);
          partition++;
          context.alive();
        });
    choosing = false;
  }

  private void choose(GroupKeys keys, int count, int rowsPerSection) {
    int step = Math.max(rowsPerSection, PieceHeader.BLOCK_ROWS);
    for (int start = 0; start + step < count; ) {
      start = keys.nextGroup(start + step - 1);
      if (start < count) {
        boundaries.add(
            Boundary.newBuilder()
                .setPartition(partition)
                .setKey(keys.boundaryBefore(start))
                .build());
      }
    }
  }
}
