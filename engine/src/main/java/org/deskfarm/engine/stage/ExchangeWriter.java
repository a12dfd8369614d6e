package org.deskfarm.engine.stage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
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
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Deals a map's rows out among the reduces, and writes a run for each band whenever they fill its
 * memory. Nothing is sorted. Rows are dealt in large batches, so that each reduce gets large
 * blocks.
 */
final class ExchangeWriter implements BlockSink {
  /** A batch is one block, and a block has its limit. */
  private static final long MOST_BATCH_BYTES = 128_000_000;

  private final Workload workload;
  private final SqlProgram program;
  private final long heldLimit;

  /** Each reduce's blocks. One growing array would be copied over and over. */
  private final List<List<byte[]>> pieces;

  private final ByteArrayOutputStream packed = new ByteArrayOutputStream();
  private final long[] rows;
  private final long[] digests;
  private final TaskOutput.Builder output = TaskOutput.newBuilder();
  private @Nullable RoutedBatch batch;
  private long heldBytes;
  private boolean hasProse;

  /** Rows of one map fragment, with their routes last. */
  private record RoutedBatch(int map, RowBlock rows, RowBlock block, BlockCodec codec) {}

  ExchangeWriter(Workload workload) {
    this.workload = workload;
    program = workload.getTask().getProgram().getStage().getSql();
    heldLimit = ExchangeLayout.heldBytes(workload);
    pieces =
        Stream.<List<byte[]>>generate(ArrayList::new)
            .limit(workload.getTask().getReducers())
            .toList();
    rows = new long[pieces.size()];
    digests = new long[pieces.size()];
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
    // Sorted while the block is in the cache, a reduce's rows later lie in stretches.
    open.rows.append(block, byRange(block, new int[pieces.size() + 1]));
    if (open.rows.rows() >= pieces.size() * (RowBlock.MOST_ROWS * 7 / 8)
        || open.rows.heapBytes() >= Math.min(heldLimit / 2, MOST_BATCH_BYTES)) {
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
    int[] ends = new int[pieces.size() + 1];
    int[] byRange = byRange(open.rows, ends);
    // A row's bucket takes the place of its route.
    long[] routes = open.rows.columns().getLast().low;
    int buckets = ExchangeLayout.buckets(program);
    for (int row = 0; row < byRange.length; row++) {
      routes[row] = ObjectIds.hash(routes[row]) & (buckets - 1);
    }
    int step =
        Math.clamp(
            (long) RowBlock.USUAL_BYTES * byRange.length / Math.max(1, open.rows.unpackedBytes()),
            1,
            RowBlock.MOST_ROWS);
    for (int range = 0, from = 0; range < pieces.size(); from = ends[range++]) {
      for (int at = from; at < ends[range]; at += step) {
        pack(open, Arrays.copyOfRange(byRange, at, Math.min(ends[range], at + step)), range);
      }
    }
    open.rows.clear();
  }

  /** Gives the rows' places in the order of their reduces, and sets where each one's end. */
  private int[] byRange(RowBlock routed, int[] ends) {
    long[] routes = routed.columns().getLast().low;
    int[] ranges = new int[routed.rows()];
    boolean numbered = program.getPartitions() > 0;
    for (int row = 0; row < ranges.length; row++) {
      // DuckDB's tables go by the same hash, so a reduce's rows mustn't share any of its bits.
      long mixed = ObjectIds.hash(routes[row]) >>> Integer.SIZE;
      ranges[row] = (int) (numbered ? routes[row] : (mixed * pieces.size()) >>> Integer.SIZE);
      ends[ranges[row] + 1]++;
    }
    for (int range = 1; range < ends.length; range++) {
      ends[range] += ends[range - 1];
    }
    int[] places = new int[ranges.length];
    for (int row = 0; row < ranges.length; row++) {
      places[ends[ranges[row]]++] = row;
    }
    return places;
  }

  private void pack(RoutedBatch open, int[] places, int range) throws IOException {
    open.block.clear();
    open.block.append(open.rows, places);
    packed.reset();
    packed.write(open.map);
    packed.write(open.map >>> Byte.SIZE);
    digests[range] += open.codec.write(open.block, packed);
    rows[range] += places.length;
    hasProse |= open.codec.wroteProse();
    pieces.get(range).add(packed.toByteArray());
    heldBytes += packed.size();
  }

  private void writeRuns() throws IOException {
    Task task = workload.getTask();

    for (Band band : task.getMap().getBandsList()) {
      long id = BlockSink.nextId(workload, output.getRunsCount());
      MapOutput.Builder run = output.addRunsBuilder().setBand(band.getNumber());
      try (var file = FileChannel.open(BlockSink.fileOf(workload, id), CREATE_NEW, WRITE)) {
        var object = new ObjectWriter(id, task.getKey().toByteArray(), file).compress(hasProse);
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
    for (byte[] block : pieces.get(range)) {
      object.write(block, 0, block.length);
    }
    run.addSectionBytes(object.endSection())
        .setRecords(run.getRecords() + rows[range])
        .setRecordsHash(run.getRecordsHash() + digests[range])
        .setDigest(ObjectIds.hash(run.getDigest() + 1) + digests[range]);
    pieces.get(range).clear();
    rows[range] = 0;
    digests[range] = 0;
  }
}
