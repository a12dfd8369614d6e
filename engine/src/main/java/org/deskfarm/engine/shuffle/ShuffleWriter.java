package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/**
 * The map's side of the shuffle. Emit records into {@link #sink}, then call {@link #finish}: they
 * become one object in the scratch folder, whose sections are the key ranges, each sorted.
 *
 * <p>Its own failures are {@link TaskException}s.
 */
public final class ShuffleWriter implements AutoCloseable {
  /** A combiner that needs its records sorted, as an external program does. */
  public interface SortedCombiner {
    /**
     * Called each time memory fills, and at the end, with at least one record. What it emits may
     * have any keys, in any order. It may read and emit on two threads, if both end before it does.
     */
    void combine(RecordCursor sorted, RecordSink combined);
  }

  private final Layout layout;
  private final Task task;
  private final Path scratch;
  private final TaskContext context;
  private final Spills spills;
  private final Sections sections;
  private final List<List<Piece>> spilled = new ArrayList<>();
  private final RecordSink buffer;
  private final @Nullable SortedCombiner combiner;
  private final RecordSink front;

  /** The job's code lies between a failure and the task's end, and might swallow it. */
  private @Nullable RuntimeException failure;

  private ShuffleWriter(
      Layout layout,
      Workload workload,
      TaskContext context,
      @Nullable Function<Rows, RecordSink.Fold> fold,
      @Nullable SortedCombiner combiner) {
    this.layout = layout;
    this.context = context;
    this.combiner = combiner;
    task = workload.getTask();
    scratch = Path.of(workload.getScratch());
    spills = new Spills(layout, scratch, context);
    sections = new Sections(layout, task.getMap(), context);
    long memory = combiner == null ? context.memoryBytes() : context.memoryBytes() / 2;
    buffer =
        new RecordSink(
            layout,
            task.getReducers(),
            memory,
            fold == null ? null : fold.andThen(this::guardedFold),
            () -> guarded(this::spill));
    front =
        combiner == null
            ? buffer
            : new RecordSink(layout, 1, memory, null, () -> guarded(this::combine));
  }

  public static ShuffleWriter plain(Layout layout, Workload workload, TaskContext context) {
    return new ShuffleWriter(layout, workload, context, null, null);
  }

  public static ShuffleWriter folding(
      Layout layout, Workload workload, TaskContext context, Function<Rows, RecordSink.Fold> fold) {
    return new ShuffleWriter(layout, workload, context, fold, null);
  }

  public static ShuffleWriter combining(
      Layout layout, Workload workload, TaskContext context, SortedCombiner combiner) {
    return new ShuffleWriter(layout, workload, context, null, combiner);
  }

  public RecordSink sink() {
    return front;
  }

  /** Writes the map's output, under the attempt's own id. */
  public MapOutput finish() {
    guarded(this::combine);
    if (!spilled.isEmpty()) {
      guarded(this::spill);
      release();
    }
    long id = task.getAttempt();
    Path path = scratch.resolve(ObjectIds.name(id));
    try (PieceWriter writer = new PieceWriter(layout, id, task.getKey().toByteArray(), path)) {
      if (spilled.isEmpty()) {
        drainInto(writer);
        release();
      } else {
        mergeInto(writer);
      }
      return MapOutput.newBuilder()
          .setObject(writer.finish())
          // Never zero, even with no records, so that a piece that was left out always shows.
          .setDigest(RowHash.finish(buffer.digest() + RowHash.SEED + task.getMap().getIndex()))
          .addAllSectionBytes(writer.pieceBytes())
          .addAllBoundaries(sections.chosen())
          .build();
    } catch (IOException e) {
      throw Spills.failure(e);
    }
  }

  /** Deletes the spills. */
  @Override
  public void close() {
    try {
      spills.close();
    } catch (IOException e) {
      throw Spills.failure(e);
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private void guarded(Step step) {
    try {
      if (failure == null) {
        step.run();
      }
    } catch (IOException e) {
      failure = Spills.failure(e);
    } catch (RuntimeException e) {
      failure = e;
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** A fold that fails leaves other records half way into the sink. */
  private RecordSink.Fold guardedFold(RecordSink.Fold fold) {
    return (total, next) -> guarded(() -> fold.fold(total, next));
  }

  private void combine() throws IOException {
    SortedCombiner sortedCombiner = combiner;
    if (sortedCombiner != null && !front.isEmpty()) {
      front.drain(
          (rows, order, count) -> {
            RecordCursor sorted = new RecordCursor(rows, _ -> false);
            sorted.show(order, 0, count);
            sortedCombiner.combine(sorted, buffer);
          });
    }
  }

  /** Never after a failure: another thread might then still be emitting into lent arrays. */
  private void release() {
    buffer.release();
    front.release();
  }

  private void spill() throws IOException {
    spilled.add(spills.write(this::drainInto));
  }

  private void drainInto(PieceWriter writer) throws IOException {
    sections.write(buffer, writer);
  }

  private void mergeInto(PieceWriter writer) throws IOException {
    for (int section = 0; section < spilled.getFirst().size(); section++) {
      List<Piece> pieces = new ArrayList<>();
      for (List<Piece> spill : spilled) {
        pieces.add(spill.get(section));
      }
      spills.copy(spills.merge(pieces, context.memoryBytes()), writer);
    }
  }
}
