package org.deskfarm.engine.stage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.sql.block.BlockCodec;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Deals a map's rows out among the reduces, and writes a run for each band whenever they fill its
 * memory. Nothing is sorted. Rows are dealt in large batches, so that each reduce gets large
 * blocks.
 */
final class ExchangeWriter implements BlockSink {
  private final Workload workload;
  private final SqlProgram program;
  private final long heldLimit;
  private final ByteArrayOutputStream[] pieces;
  private final long[] rows;
  private final long[] digests;
  private final TaskOutput.Builder output = TaskOutput.newBuilder();
  private @Nullable RoutedBatch batch;
  private long heldBytes;

  /** Rows of one map fragment, with their routes last. */
  private record RoutedBatch(int map, RowBlock rows, RowBlock block, BlockCodec codec) {}

  ExchangeWriter(Workload workload) {
    this.workload = workload;
    program = workload.getTask().getProgram().getStage().getSql();
    heldLimit = ExchangeLayout.heldBytes(workload);
    pieces = new ByteArrayOutputStream[workload.getTask().getReducers()];
    Arrays.setAll(pieces, _ -> new ByteArrayOutputStream());
    rows = new long[pieces.length];
    digests = new long[pieces.length];
  }

  @Override
  public void add(int map, RowBlock block) throws IOException {
    RoutedBatch open = batch;
    if (open == null || open.map != map) {
      deal();
      SqlFragment fragment = program.getMaps(map);
      open =
          new RoutedBatch(
              map,
              ExchangeLayout.newBlock(fragment),
              ExchangeLayout.newBlock(fragment),
              new BlockCodec());
      batch = open;
    }
    open.rows.append(block, IntStream.range(0, block.rows()).toArray());
    if (open.rows.rows() >= pieces.length * (RowBlock.MOST_ROWS * 7 / 8)
        || open.rows.heapBytes() >= heldLimit / 2) {
      deal();
    }
    if (heldBytes >= heldLimit) {
      writeRuns();
    }
  }

  @Override
  public TaskOutput.Builder finish() throws IOException {
    deal();
    writeRuns();
    return output;
  }

  private void deal() throws IOException {
    RoutedBatch open = batch;
    if (open == null) {
      return;
    }
    int[] ranges = takeRanges(open.rows.columns().getLast());
    int[] ends = new int[pieces.length + 1];
    for (int range : ranges) {
      ends[range + 1]++;
    }
    for (int range = 1; range < ends.length; range++) {
      ends[range] += ends[range - 1];
    }
    int[] byRange = new int[ranges.length];
    for (int row = 0; row < ranges.length; row++) {
      byRange[ends[ranges[row]]++] = row;
    }
    for (int range = 0, from = 0; range < pieces.length; from = ends[range++]) {
      for (int at = from; at < ends[range]; at += RowBlock.MOST_ROWS) {
        pack(
            open,
            Arrays.copyOfRange(byRange, at, Math.min(ends[range], at + RowBlock.MOST_ROWS)),
            range);
      }
    }
    open.rows.clear();
  }

  /** Gives each row's reduce, and leaves its bucket in place of its route. */
  private int[] takeRanges(BlockColumn routes) {
    int[] ranges = new int[routes.count];
    int buckets = ExchangeLayout.buckets(program);
    boolean numbered = program.getPartitions() > 0;
    for (int row = 0; row < ranges.length; row++) {
      // DuckDB's tables go by the same hash, so a reduce's rows mustn't share any of its bits.
      long mixed = ObjectIds.hash(routes.low[row]);
      ranges[row] =
          (int)
              (numbered
                  ? routes.low[row]
                  : ((mixed >>> Integer.SIZE) * pieces.length) >>> Integer.SIZE);
      routes.low[row] = mixed & (buckets - 1);
    }
    return ranges;
  }

  private void pack(RoutedBatch open, int[] places, int range) throws IOException {
    open.block.clear();
    open.block.append(open.rows, places);
    ByteArrayOutputStream piece = pieces[range];
    heldBytes -= piece.size();
    piece.write(open.map);
    piece.write(open.map >>> Byte.SIZE);
    digests[range] += open.codec.write(open.block, piece);
    rows[range] += places.length;
    heldBytes += piece.size();
  }

  private void writeRuns() throws IOException {
    Task task = workload.getTask();
    // Packed numbers leave a compressor next to nothing to find.
    boolean hasText =
        program.getMapsList().stream().anyMatch(map -> ExchangeLayout.newBlock(map).hasText());
    for (Band band : task.getMap().getBandsList()) {
      long id = BlockSink.nextId(workload, output.getRunsCount());
      MapOutput.Builder run = output.addRunsBuilder().setBand(band.getNumber());
      try (var file = FileChannel.open(BlockSink.fileOf(workload, id), CREATE_NEW, WRITE)) {
        var object = new ObjectWriter(id, task.getKey().toByteArray(), file).compress(hasText);
        for (int range = band.getFirstRange();
            range < band.getFirstRange() + band.getRanges();
            range++) {
          writePiece(range, object, run);
        }
        run.setObject(object.finish());
      }
      output.setEmittedBytes(output.getEmittedBytes() + run.getObject().getSize());
    }
    heldBytes = 0;
  }

  /**
   * Two runs with one digest may stand for each other, so it takes in which piece has which rows.
   */
  private void writePiece(int range, ObjectWriter object, MapOutput.Builder run)
      throws IOException {
    object.write(pieces[range].toByteArray(), 0, pieces[range].size());
    run.addSectionBytes(object.endSection())
        .setRecords(run.getRecords() + rows[range])
        .setRecordsHash(run.getRecordsHash() + digests[range])
        .setDigest(ObjectIds.hash(run.getDigest() + 1) + digests[range]);
    pieces[range] = new ByteArrayOutputStream();
    rows[range] = 0;
    digests[range] = 0;
  }
}
