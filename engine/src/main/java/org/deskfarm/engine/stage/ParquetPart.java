package org.deskfarm.engine.stage;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.output.parquet.ParquetWriter;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.format.wire.WrittenFile;
import org.deskfarm.sql.block.RowBlock;

/** One Parquet file of a published answer. It is cut between row groups, as a put would cut it. */
final class ParquetPart {
  /** Less than a chunk. */
  private static final int MOST_GROUP_BYTES = 16_000_000;

  private static final int GROUPS_IN_MEMORY = 32;

  /** A task that runs a second time in its attempt takes the next quarter of the ids. */
  private static final long IDS = ObjectIds.PER_ATTEMPT / 4;

  private final Workload workload;
  private final TaskOutput.Builder output;
  private final WrittenFile.Builder file;
  private final ParquetWriter writer;
  private final ColumnRanges ranges;
  private final List<Integer> ranged;

  /** The first row group waits, since a file that has no other is stored in one piece. */
  private byte[] held = {};

  private long size;

  /** Adds its chunks and itself to the output. */
  ParquetPart(
      Workload workload, List<TypedColumn> columns, String folder, TaskOutput.Builder output) {
    this.workload = workload;
    this.output = output;
    file = WrittenFile.newBuilder().setFolder(folder);
    long memory = workload.getTask().getProgram().getMemoryBytes();
    writer =
        new ParquetWriter(
            columns, Math.clamp(memory / GROUPS_IN_MEMORY, 1, MOST_GROUP_BYTES), this::addRun);
    ranges = new ColumnRanges(columns);
    ranged = ColumnRanges.placesIn(columns);
  }

  void add(RowBlock block, int from, int to) throws IOException {
    writer.add(block, from, to);
    ranges.add(ranged.stream().map(block.columns()::get).toList(), from, to);
  }

  long bytes() {
    return size;
  }

  void finish() throws IOException {
    long rows = writer.finish();
    output.addWritten(
        file.setSummary(FileSummary.newBuilder().setRows(rows).addAllRanges(ranges.packed())));
  }

  private void addRun(byte[] bytes, int length, boolean footer) throws IOException {
    if (size == 0 && (footer || held.length == 0)) {
      int start = held.length;
      held = Arrays.copyOf(held, start + length);
      System.arraycopy(bytes, 0, held, start, length);
      if (footer) {
        seal(held, held.length, cut -> cut);
      }
      return;
    } else if (size == 0) {
      seal(held, held.length, cut -> cut.inRun(0, true));
      held = new byte[0];
    }
    long start = size;
    file.setTailOffset(start);
    seal(bytes, length, cut -> cut.inRun(start, !footer));
  }

  private void seal(byte[] bytes, int length, UnaryOperator<Cut> placed) throws IOException {
    try (var cutter =
        new ChunkCutter(ChunkCutter.DEFAULT_CHUNK_SIZE, cut -> seal(placed.apply(cut)))) {
      cutter.expecting(length).write(bytes, 0, length);
    }
    size += length;
  }

  private void seal(Cut cut) throws IOException {
    long id = workload.getTask().getAttempt() + output.getChunksCount();
    if (output.getChunksCount() == IDS - 1) {
      throw new TaskException(
          TaskFailure.Blame.INPUT,
          "One task of the query would write over %,d files. Partition by columns with fewer values."
              .formatted(IDS - 1));
    }
    try {
      output.addChunks(
          cut.seal(id, workload.getTask().getKey().toByteArray(), BlockSink.fileOf(workload, id)));
    } catch (CorruptionException e) {
      throw new TaskException(
          TaskFailure.Blame.CORRUPTION,
          "The task's output failed its check: " + e.getMessage() + ".",
          e);
    }
    file.setChunks(file.getChunks() + 1);
  }
}
