package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;

/**
 * Draws group keys from what a map emits, each record with a chance in proportion to its size, and
 * measures how the records pack. It stores nothing.
 */
final class KeySampler implements MapResult {
  /** What a field weighs, apart from its text. */
  private static final int FIELD_BYTES = 3;

  /** The records with the lowest priorities are the sample. */
  private record Drawn(double priority, Boundary key) {}

  private final RecordLayout layout;
  private final int wanted;
  private final long batchBytes;
  private final Router router;
  private final GroupKey key;
  private final SplittableRandom random;
  private final PieceWriter measurer;
  private final PriorityQueue<Drawn> drawn =
      new PriorityQueue<>(Comparator.comparingDouble(Drawn::priority).reversed());
  private long packedBytes;

  KeySampler(RecordLayout layout, Task task, MapMemory memory) {
    batchBytes = memory.batchBytes();
    this.layout = layout;
    wanted = task.getMap().getSampleKeys();
    Band all = Band.newBuilder().setRanges(task.getReducers()).build();
    router = new Router(layout, task.getReducers(), List.of(), List.of(all));
    key = new GroupKey(layout, task.getProgram().getDivisibleGroups());
    random = new SplittableRandom(task.getMap().getIndex());
    measurer = new PieceWriter(layout, this::measure);
  }

  @Override
  public Router router() {
    return router;
  }

  /** The packed size is measured on whole batches, and small ones would overstate it. */
  @Override
  public long batchBytes() {
    return batchBytes;
  }

  long packedBytes() {
    return packedBytes;
  }

  @Override
  public void add(Rows rows, long[] partitions, SectionSums sums) throws IOException {
    for (int row = 0; row < rows.size; row++) {
      draw(rows, row, (int) partitions[row]);
    }
    int[] order = IntStream.range(0, rows.size).toArray();
    new RowSorter(rows).sort(order, 0, rows.size);
    measurer.start(PieceHeader.of(1, 0, rows, order, 0, rows.size));
    measurer.write(rows, order, 0, rows.size);
    measurer.end(measurer.hash());
  }

  @Override
  public void finish(long records, SectionSums sums, TaskOutput.Builder output) {
    output
        .getSampleBuilder()
        .addAllKeys(drawn.stream().map(Drawn::key).sorted(KeyRanges.ORDER).toList())
        .setEmittedBytes(packedBytes);
  }

  private void draw(Rows rows, int row, int partition) {
    double priority = random.nextExponential() / (rows.width * FIELD_BYTES + rows.textLength(row));
    if (drawn.size() < wanted || priority < drawn.element().priority) {
      drawn.add(new Drawn(priority, key.of(rows, row).place(partition).build()));
      if (drawn.size() > wanted) {
        drawn.remove();
      }
    }
  }

  private void measure(byte[] frame, int offset, int length) {
    packedBytes +=
        layout.hasText()
            ? Math.min(length, ObjectWriter.compressedSize(frame, offset, length))
            : length;
  }
}
