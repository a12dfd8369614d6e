package org.deskfarm.engine.shuffle;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/**
 * For a map that is given no bands: one run of all the ranges. Several runs are merged into it, and
 * an early map cuts its large partitions as it does so.
 */
final class SingleOutput implements MapResult {
  private final Layout layout;
  private final Task task;
  private final Path scratch;
  private final TaskContext context;
  private final Runs runs;

  SingleOutput(Layout layout, Workload workload, MapMemory memory, TaskContext context) {
    this.layout = layout;
    this.context = context;
    task = workload.getTask();
    scratch = Path.of(workload.getScratch());
    Workload.Builder banded = workload.toBuilder();
    int ranges = task.getReducers() + task.getMap().getBoundariesCount();
    banded.getTaskBuilder().getMapBuilder().addBands(Band.newBuilder().setRanges(ranges));
    runs = new Runs(layout, banded.build(), memory, context);
  }

  @Override
  public Router router() {
    return runs.router();
  }

  @Override
  public void add(Rows rows, long[] sections, SectionSums sums) throws IOException {
    runs.add(rows, sections, sums);
  }

  @Override
  public void finish(long records, SectionSums sums, TaskOutput.Builder output) throws IOException {
    TaskOutput.Builder banded = TaskOutput.newBuilder();
    runs.finish(records, sums, banded);
    output.setMap(
        banded.getRunsCount() == 1 && task.getMap().getWantedRanges() == 0
            ? banded.getRuns(0)
            : merge(banded.getRunsList()));
  }

  private MapOutput merge(List<MapOutput> parts) throws IOException {
    long id = task.getAttempt() + parts.size();
    long records = parts.stream().mapToLong(MapOutput::getRecords).sum();
    double rowsPerRange = (double) records / Math.max(1, task.getMap().getWantedRanges());
    List<Boundary> chosen = new ArrayList<>();
    MapOutput.Builder merged;
    try (var spills = new Spills(layout, scratch, context);
        var run = new RunFile(layout, id, task.getKey().toByteArray(), path(id))) {
      for (int section = 0; section < router().sections(); section++) {
        List<Piece> pieces = new ArrayList<>();
        for (MapOutput part : parts) {
          long partId = part.getObject().getId();
          var extent = ObjectIndex.extent(partId, path(partId), section, 1);
          pieces.add(new Piece(extent, task.getKey(), section));
        }
        if (task.getMap().getWantedRanges() > 0) {
          cut(spills.merge(pieces, router().partition(section)), rowsPerRange, run, chosen);
        } else {
          Merger merger = spills.merge(pieces, router().partition(section));
          merger.writeTo(run.pieces, context::alive);
          run.endSection(merger.header().rows());
        }
      }
      merged = run.finish();
    }
    for (MapOutput part : parts) {
      Files.delete(path(part.getObject().getId()));
    }
    return merged
        .setDigest(parts.stream().mapToLong(MapOutput::getDigest).sum())
        .addAllBoundaries(chosen)
        .build();
  }

  private void cut(Merger merger, double rowsPerRange, RunFile run, List<Boundary> chosen)
      throws IOException {
    boolean large = merger.header().rows() > 1.5 * rowsPerRange;
    double step = Math.max(256, Math.ceil(rowsPerRange / KeyRanges.SECTIONS_PER_RANGE));
    Rows held = new Rows(layout);
    var key = new GroupKey(layout);
    while (merger.nextBatch()) {
      for (int i = 0; i < merger.count; i++) {
        int row = merger.order[i];
        if (large && held.size >= step) {
          ByteString next = key.of(merger.rows, row).bytes();
          if (key.of(held, held.size - 1).isBelow(next.toByteArray())) {
            write(held, run);
            int partition = merger.header().partition();
            chosen.add(Boundary.newBuilder().setPartition(partition).setKey(next).build());
          }
        }
        held.reserveRows(1);
        for (int field = 0; field < held.width; field++) {
          long cell = merger.rows.cell(row, field);
          if (held.isText[field]) {
            held.setText(held.size, field, merger.rows.text, Rows.offset(cell), Rows.length(cell));
          } else {
            held.setNumber(held.size, field, cell);
          }
        }
        held.size++;
      }
      context.alive();
    }
    write(held, run);
  }

  private static void write(Rows held, RunFile run) throws IOException {
    int[] order = java.util.stream.IntStream.range(0, held.size).toArray();
    run.pieces.start(PieceHeader.of(PieceHeader.LOOSE, held, order, 0, held.size));
    run.pieces.write(held, order, 0, held.size);
    run.pieces.end(run.pieces.hash());
    run.endSection(held.size);
    held.clear();
  }

  private Path path(long id) {
    return scratch.resolve(ObjectIds.name(id));
  }
}
