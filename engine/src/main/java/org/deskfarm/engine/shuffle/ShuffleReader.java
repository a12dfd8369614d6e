package org.deskfarm.engine.shuffle;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/**
 * The reducer's side of the shuffle: a key range's pieces, merged into order within the task's
 * memory, and checked. It reports progress as it goes. Its failures are {@link TaskException}s.
 */
public final class ShuffleReader implements AutoCloseable {
  private final RecordLayout layout;
  private final ReduceTask range;
  private final TaskContext context;
  private final List<Piece> pieces = new ArrayList<>();
  private final Spills spills;
  private final ShuffleFaults faults = new ShuffleFaults();
  private long records;

  /** Known once the cursor has run out. */
  private @Nullable TaskOutput read;

  public ShuffleReader(RecordLayout layout, Workload workload, TaskContext context) {
    this.layout = layout;
    this.context = context;
    range = workload.getTask().getReduce();
    Task task = workload.getTask();
    ByteString key = task.getStateKey().isEmpty() ? task.getKey() : task.getStateKey();
    for (Extent extent : workload.getExtentsList()) {
      pieces.add(new Piece(extent, key, extent.getSection()));
    }
    spills = new Spills(layout, Path.of(workload.getScratch()), context);
  }

  /** Opens the merge. Call it once. */
  public RecordCursor open() {
    List<SortedBatches> opened = new ArrayList<>();
    checked(() -> opened.add(merge()));
    SortedBatches merger = opened.getFirst();
    records = merger.header().rows();
    var scan = new RangeScan(layout, range, merger);
    return new RecordCursor(
        layout,
        merger.rows,
        cursor -> {
          context.progress(merger.progress());
          checked(() -> advance(scan, cursor));
          return read == null;
        });
  }

  /** How many records the pieces have. */
  public long records() {
    return records;
  }

  /** Adds what was read to a task's output. The cursor must have run out. */
  public TaskOutput.Builder report(TaskOutput.Builder output) {
    faults.guard(() -> {});
    if (read == null) {
      throw new IllegalStateException("some records were not read");
    }
    return output.mergeFrom(read);
  }

  @Override
  public void close() {
    try {
      spills.close();
    } catch (IOException e) {
      throw ShuffleFaults.of(e);
    }
  }

  private SortedBatches merge() throws IOException {
    int partition = range.getPartition();
    BucketMerge quick =
        BucketMerge.of(layout, pieces, piece -> spills.open(piece, partition), context);
    return quick != null ? quick : spills.merge(pieces, partition);
  }

  private void advance(RangeScan scan, RecordCursor cursor) throws IOException {
    if (read == null && !scan.next(cursor)) {
      read =
          TaskOutput.newBuilder()
              .setInputRecords(cursor.count())
              .setRecordsRead(cursor.count())
              .setRecordsHash(cursor.hash())
              .setPiecesDigest(pieces.stream().mapToLong(piece -> piece.extent().getDigest()).sum())
              .build();
    }
  }

  /**
   * Records are hashed once, after the merge. Only if they fail is each piece read again by itself,
   * to tell one that was written wrong from a fault of this PC's.
   */
  private void checked(ShuffleFaults.Step step) {
    faults.guard(
        () -> {
          try {
            step.run();
          } catch (MalformedException | TaskException e) {
            if (e instanceof TaskException other
                && other.failure().getBlame() != Blame.CORRUPTION) {
              throw e;
            }
            for (Piece piece : pieces) {
              checkAlone(piece);
            }
            throw ShuffleFaults.corruption(
                "Sound pieces of map output changed while they were merged");
          }
        });
  }

  private void checkAlone(Piece piece) throws IOException {
    try {
      PieceReader reader = spills.open(piece, range.getPartition());
      var merger = new Merger(layout, List.of(reader));
      var scan = new RangeScan(layout, range, merger);
      var cursor = new RecordCursor(layout, merger.rows, self -> next(scan, self));
      while (cursor.next()) {
        context.alive();
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (MalformedException e) {
      throw TaskException.writtenWrong(piece.extent().getObject(), piece.section(), e);
    }
  }

  private static boolean next(RangeScan scan, RecordCursor cursor) {
    try {
      return scan.next(cursor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
