package org.deskfarm.engine.shuffle;

import java.util.function.Function;
import java.util.stream.IntStream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/**
 * The map's side of the shuffle. Emit records into {@link #sink}, then call {@link #finish}: they
 * become sorted runs in the scratch folder or, if the task asks for one, a sample of their keys.
 *
 * <p>Its own failures are {@link TaskException}s.
 */
public final class ShuffleWriter {
  /** A combiner that needs its records sorted, as an external program does. */
  public interface SortedCombiner {
    /**
     * Called each time memory fills, and at the end, with at least one record. What it emits may
     * have any keys, in any order. It may read and emit on two threads, if both end before it does.
     */
    void combine(RecordCursor sorted, RecordSink combined);
  }

  /** What is known of the order in which records come. */
  private enum Order {
    ANY,
    /** Those with equal keys mostly lie close together, so a small batch folds them. */
    CLUSTERED,
    /** They are in order, and all of one range. */
    SORTED
  }

  private static final long GENERATED_SAMPLE_BYTES = 1 << 20;

  private final RecordLayout layout;
  private final MapTask task;
  private final ShuffleFaults faults = new ShuffleFaults();
  private final MapResult result;

  /** Takes what the map emits, and is {@link #back} unless a sorted combiner lies between. */
  private final RecordSink front;

  private final RecordSink back;
  private boolean finishing;

  private ShuffleWriter(
      RecordLayout layout,
      Workload workload,
      TaskContext context,
      @Nullable Function<Rows, RecordSink.Fold> fold,
      @Nullable SortedCombiner combiner,
      Order order) {
    this.layout = layout;
    task = workload.getTask().getMap();
    var memory =
        new MapMemory(
            context.memoryBytes(), (fold != null && order == Order.ANY) || combiner != null);
    var serials = new SerialFields(layout);
    result =
        task.getSampleKeys() > 0
            ? new KeySampler(layout, workload.getTask(), memory)
            : new Runs(layout, workload, memory, serials, order == Order.SORTED, context);
    back =
        new RecordSink(
            layout,
            result.router(),
            new RecordSink.Limits(
                result.batchBytes(), Math.max(result.batchBytes(), memory.combiningBytes())),
            serials,
            fold == null ? null : fold.andThen(this::guarded),
            this::pass);
    // What is sorted at once needs working memory too.
    long sorted = memory.combiningBytes() * 3 / 4;
    front =
        combiner == null
            ? back
            : new RecordSink(
                layout,
                Router.undivided(layout),
                new RecordSink.Limits(sorted, sorted),
                new SerialFields(layout),
                null,
                (rows, _) -> faults.guard(() -> combine(rows, combiner)));
  }

  public static ShuffleWriter plain(RecordLayout layout, Workload workload, TaskContext context) {
    return new ShuffleWriter(layout, workload, context, null, null, Order.ANY);
  }

  /** For records that come in order, and are all of one range. */
  static ShuffleWriter inOrder(RecordLayout layout, Workload workload, TaskContext context) {
    return new ShuffleWriter(layout, workload, context, null, null, Order.SORTED);
  }

  public static ShuffleWriter folding(
      RecordLayout layout,
      Workload workload,
      TaskContext context,
      Function<Rows, RecordSink.Fold> fold) {
    return new ShuffleWriter(layout, workload, context, fold, null, Order.ANY);
  }

  /** For records whose equal keys mostly lie close together. */
  public static ShuffleWriter foldingNeighbours(
      RecordLayout layout,
      Workload workload,
      TaskContext context,
      Function<Rows, RecordSink.Fold> fold) {
    return new ShuffleWriter(layout, workload, context, fold, null, Order.CLUSTERED);
  }

  public static ShuffleWriter combining(
      RecordLayout layout, Workload workload, TaskContext context, SortedCombiner combiner) {
    return new ShuffleWriter(layout, workload, context, null, combiner, Order.ANY);
  }

  public RecordSink sink() {
    return front;
  }

  /** Whether other tasks map the same splits for other bands, and must emit the same for each. */
  public boolean dropsRanges() {
    return result.router().dropsRanges();
  }

  /**
   * Whether the sink has thrown only to stop a map that has no input, and so no share of it to
   * sample. {@link #finish} should follow.
   */
  public boolean hasSampledEnough() {
    return task.getSplitsCount() == 0
        && result instanceof KeySampler sampler
        && sampler.packedBytes() >= GENERATED_SAMPLE_BYTES;
  }

  /** Writes what is still held, and describes what was emitted from so many bytes of input. */
  public TaskOutput.Builder finish(long inputBytes) {
    TaskOutput.Builder output = TaskOutput.newBuilder().setOutputRecords(front.records());
    finishing = true;
    faults.guard(
        () -> {
          front.flush();
          back.flush();
          result.finish(back.records(), back.sums, output);
        });
    if (output.hasSample()) {
      output.getSampleBuilder().setInputBytes(inputBytes);
    } else {
      output.addAllSplitHashes(front.splitHashes(task.getSplitsCount()));
    }
    return output;
  }

  private void pass(Rows rows, long[] sections) {
    faults.guard(() -> result.add(rows, sections, back.sums));
    if (!finishing && hasSampledEnough()) {
      throw new TaskException(Blame.NOBODY, "The sample of keys is large enough.");
    }
  }

  private RecordSink.Fold guarded(RecordSink.Fold fold) {
    return (total, next) -> faults.guard(() -> fold.fold(total, next));
  }

  private void combine(Rows rows, SortedCombiner combiner) {
    int[] order = IntStream.range(0, rows.size).toArray();
    new RowSorter(rows).sort(order, 0, rows.size);
    var sorted = new RecordCursor(layout, rows, _ -> false);
    sorted.show(order, 0, rows.size);
    combiner.combine(sorted, back);
    // A script may be allowed to stop reading early, but its feed still goes to the end.
    if (!sorted.inOrder()
        || (sorted.count() == rows.size && sorted.hash() != front.sums.asEmitted(0))) {
      throw ShuffleFaults.corruption("Records changed between being emitted and being combined");
    }
    front.sums.clear();
  }
}
