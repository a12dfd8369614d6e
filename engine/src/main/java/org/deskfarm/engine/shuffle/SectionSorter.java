package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.engine.TaskContext;

/**
 * Empties a map's buckets into pieces, section after section. A bucket that is too large to unpack
 * at once is packed in parts, which are then joined.
 */
final class SectionSorter {
  private final RecordLayout layout;
  private final Router router;
  private final Buckets buckets;
  private final TaskContext context;
  private final int mostRows;
  private final long mostTextBytes;
  private final Rows rows;
  private final CountingSort bySection = new CountingSort();
  private int bucket = -1;

  /** For each section of the bucket, its sorted parts. Empty if the bucket is all in the rows. */
  private final List<List<PieceReader>> parts = new ArrayList<>();

  SectionSorter(
      RecordLayout layout, Router router, Buckets buckets, long memoryBytes, TaskContext context) {
    this.layout = layout;
    this.router = router;
    this.buckets = buckets;
    this.context = context;
    long rowBytes =
        (2L * layout.fields() + 1) * Long.BYTES + Integer.BYTES + RowSorter.BYTES_PER_ROW;
    // Text grows by doubling.
    mostTextBytes = Math.max(1, memoryBytes / 4);
    mostRows = (int) Math.max(1, (layout.hasText() ? memoryBytes / 2 : memoryBytes) / rowBytes);
    rows = new Rows(layout);
  }

  /** Writes a section, which must follow the last, and whose hashes must add up to this sum. */
  void write(int section, long hash, RunFile run) throws IOException {
    if (section >>> buckets.shift != bucket) {
      load(section >>> buckets.shift);
    }
    int index = section - (bucket << buckets.shift);
    long records;
    if (parts.isEmpty()) {
      records = writeSorted(index, run.pieces);
      run.pieces.end(hash);
    } else {
      List<PieceReader> joined = parts.set(index, List.of());
      var header = joined.stream().map(part -> part.header).reduce(PieceHeader::plus).orElseThrow();
      run.pieces.start(header);
      for (PieceReader part : joined) {
        while (part.hasMore()) {
          rows.clear();
          part.read(rows, PieceHeader.BLOCK_ROWS);
          run.pieces.write(rows);
        }
      }
      run.pieces.end(hash);
      records = header.rows();
    }
    run.endSection(records);
    context.alive();
  }

  private void load(int next) throws IOException {
    bucket = next;
    parts.clear();
    int sections = Math.min(1 << buckets.shift, router.sections() - (bucket << buckets.shift));
    take(sections);
    if (!buckets.isEmpty(bucket)) {
      for (int index = 0; index < sections; index++) {
        parts.add(new ArrayList<>());
      }
      for (; rows.size > 0; take(sections)) {
        packParts();
        context.alive();
      }
    }
  }

  private void take(int sections) {
    try {
      buckets.take(bucket, mostRows, mostTextBytes, rows);
      bySection.sort(rows.spareColumn(), rows.size, sections);
    } catch (IndexOutOfBoundsException e) {
      throw ShuffleFaults.corruption("Records that were held in memory can't be unpacked");
    }
  }

  private void packParts() throws IOException {
    List<byte[]> frames = new ArrayList<>();
    var writer =
        new PieceWriter(
            layout,
            (bytes, from, length) -> frames.add(Arrays.copyOfRange(bytes, from, from + length)));
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index).isEmpty() || bySection.start(index) < bySection.end(index)) {
        writeSorted(index, writer);
        // The parts are checked together, when they are merged.
        writer.end(writer.hash());
        parts.get(index).add(new PieceReader(layout, new HeldFrames(new ArrayDeque<>(frames))));
        frames.clear();
      }
    }
  }

  private int writeSorted(int index, PieceWriter writer) throws IOException {
    int from = bySection.start(index);
    int to = bySection.end(index);
    int partition = router.partition((bucket << buckets.shift) + index);
    writer.start(PieceHeader.of(router.partitions(), partition, rows, bySection.order, from, to));
    if (from == 0 && to == rows.size && to > 0 && to <= PieceHeader.BLOCK_ROWS) {
      writer.write(rows);
    } else {
      writer.write(rows, bySection.order, from, to);
    }
    return to - from;
  }
}
