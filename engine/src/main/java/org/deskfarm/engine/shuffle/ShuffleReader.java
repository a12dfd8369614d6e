package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/**
 * The reducer's side of the shuffle: a key range's pieces, merged into key order within the task's
 * memory. It reports progress as it goes. Its failures are {@link TaskException}s.
 */
public final class ShuffleReader implements AutoCloseable {
  private final Layout layout;
  private final Workload workload;
  private final TaskContext context;
  private final Spills spills;
  private boolean ended;
  private long records;

  /** The job's code lies between a failure and the task's end, and might swallow it. */
  private @Nullable RuntimeException failure;

  public ShuffleReader(Layout layout, Workload workload, TaskContext context) {
    this.layout = layout;
    this.workload = workload;
    this.context = context;
    spills = new Spills(layout, Path.of(workload.getScratch()), context);
  }

  /** Opens the merge. Call it once. */
  public RecordCursor open() {
    Task task = workload.getTask();
    List<Piece> pieces = new ArrayList<>();
    for (Extent extent : workload.getExtentsList()) {
      pieces.add(new Piece(extent, task.getKey(), extent.getSection()));
    }
    try {
      Merger merger = spills.merge(pieces, context.memoryBytes());
      records = merger.header().rows();
      return new RecordCursor(merger.batch, cursor -> showNextBatch(merger, cursor));
    } catch (IOException e) {
      throw Spills.failure(e);
    }
  }

  /** How many records the pieces have, less those outside the range that the cursor has passed. */
  public long records() {
    return records;
  }

  /** The sum of the pieces' digests. It can be had only once the cursor has run out. */
  public long piecesDigest() {
    if (!ended) {
      throw failure != null ? failure : new IllegalStateException("some records were not read");
    }
    long sum = 0;
    for (Extent extent : workload.getExtentsList()) {
      sum += extent.getDigest();
    }
    return sum;
  }

  @Override
  public void close() {
    try {
      spills.close();
    } catch (IOException e) {
      throw Spills.failure(e);
    }
  }

  private boolean showNextBatch(Merger merger, RecordCursor cursor) {
    try {
      if (failure == null) {
        context.progress(merger.progress());
        ended = !merger.nextBatch();
        showRange(merger, cursor);
        return !ended;
      }
    } catch (IOException e) {
      failure = Spills.failure(e);
    } catch (RuntimeException e) {
      failure = e;
    }
    throw failure;
  }

  /** The sections of an early map reach beyond the range at both ends. */
  private void showRange(Merger merger, RecordCursor cursor) {
    ReduceTask range = workload.getTask().getReduce();
    int count = merger.batch.size;
    var keys = new GroupKeys(layout, merger.batch, merger.order(), count);
    int from = range.getFrom().isEmpty() ? 0 : keys.below(range.getFrom());
    int to = range.getTo().isEmpty() ? count : keys.below(range.getTo());
    records -= count - (to - from);
    cursor.show(merger.order(), from, to);
  }
}
