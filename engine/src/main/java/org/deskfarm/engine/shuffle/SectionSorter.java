package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Empties a map's buckets into pieces, section after section. A bucket that is too large to sort at
 * once is sorted in parts, which are packed in memory and merged, unless they came in order.
 */
final class SectionSorter {
  private final RecordLayout layout;
  private final Router router;
  private final Slices slices;
  private final Buckets buckets;
  private final TaskContext context;
  private final boolean inOrder;
  private final int mostRows;
  private final long mostTextBytes;
  private final @Nullable RowPacking packing;

  /** The rows at hand, packed. Without text they are sorted and moved in this form. */
  private final Rows words;

  private final Rows blockWords;

  /** Unpacked: all the rows at hand if they have text, and otherwise one block of them. */
  private final Rows rows;

  private final RowSorter sorter;
  private final CountingSort bySection = new CountingSort();
  private long[] rowSections = {};
  private int bucket = -1;

  /** For each section of the bucket, its sorted parts. Empty if the bucket is all in the rows. */
  private final List<List<PieceReader>> parts = new ArrayList<>();

  SectionSorter(
      RecordLayout layout,
      Router router,
      Slices slices,
      Buckets buckets,
      long memoryBytes,
      boolean inOrder,
      TaskContext context) {
    this.inOrder = inOrder;
    this.layout = layout;
    this.router = router;
    this.slices = slices;
    this.buckets = buckets;
    this.context = context;
    packing = buckets.packing();
    int wordCount = packing == null ? 1 : packing.words();
    var packed =
        new RecordLayout(Collections.nCopies(wordCount, RecordLayout.Type.NUMBER), 0, wordCount);
    int columns = wordCount + (layout.hasText() ? layout.fields() : 0);
    long rowBytes = (columns + 2L) * Long.BYTES + Integer.BYTES + RowSorter.BYTES_PER_ROW;
    // Text grows by doubling.
    mostTextBytes = Math.max(1, memoryBytes / 4);
    mostRows = (int) Math.max(1, (layout.hasText() ? memoryBytes / 2 : memoryBytes) / rowBytes);
    rows = new Rows(layout);
    words = new Rows(packed);
    blockWords = new Rows(packed);
    sorter = new RowSorter(layout.hasText() ? rows : words);
  }

  /** Writes a section, which must follow the last, and whose hashes must add up to this sum. */
  void write(int section, long hash, RunFile run) throws IOException {
    int first = section * slices.perSection;
    int end = first + slices.perSection;
    int partition = router.partition(section);
    PieceHeader header =
        buckets.shift == 0
            ? buckets.header(router.partitions(), partition, first, end)
            : loadedHeader(partition, find(first));
    run.pieces.start(header);
    for (int slice = first; slice < end; slice++) {
      int index = find(slice);
      if (parts.isEmpty()) {
        writeSorted(index, run.pieces);
        while (!buckets.isEmpty(bucket)) {
          take(1);
          writeSorted(index, run.pieces);
          context.alive();
        }
      } else {
        new Merger(layout, parts.set(index, List.of())).writeTo(run.pieces, context::alive);
      }
      context.alive();
    }
    run.pieces.end(hash);
    run.endSection(header.rows());
  }

  /** Loads a slice's bucket, and returns its place there. */
  private int find(int slice) throws IOException {
    if (slice >>> buckets.shift != bucket) {
      load(slice >>> buckets.shift);
    }
    return slice - (bucket << buckets.shift);
  }

  private PieceHeader loadedHeader(int partition, int index) {
    if (parts.isEmpty()) {
      return header(router.partitions(), partition, index);
    }
    var all = new PieceHeader(router.partitions(), partition, 0, 0);
    for (PieceReader part : parts.get(index)) {
      all = all.plus(part.header);
    }
    return all;
  }

  private PieceHeader header(int partitions, int partition, int index) {
    return PieceHeader.of(
        partitions, partition, rows, bySection.order, bySection.start(index), bySection.end(index));
  }

  private void load(int next) throws IOException {
    bucket = next;
    parts.clear();
    int sections = Math.min(1 << buckets.shift, slices.count() - (bucket << buckets.shift));
    take(sections);
    if (!inOrder && !buckets.isEmpty(bucket)) {
      for (int index = 0; index < sections; index++) {
        parts.add(new ArrayList<>());
      }
      for (; words.size > 0; take(sections)) {
        packParts();
        context.alive();
      }
    }
  }

  private void take(int sections) {
    try {
      buckets.take(bucket, mostRows, mostTextBytes, words, rows);
      if (layout.hasText()) {
        sortRows(sections);
      } else {
        sortWords(sections);
      }
    } catch (IndexOutOfBoundsException e) {
      throw ShuffleFaults.corruption("Records that were held in memory can't be unpacked");
    }
  }

  private void sortRows(int sections) {
    rows.reserveRows(words.size);
    unpack(0);
    int textSize = rows.textSize;
    rows.textSize = 0;
    rows.placeTexts(words.size);
    rows.textSize = textSize;
    rows.size = words.size;
    bySection.sort(rowSections, words.size, 0, sections);
    for (int index = 0; index < sections; index++) {
      sorter.sort(bySection.order, bySection.start(index), bySection.end(index));
    }
    rows.arrange(bySection.order);
  }

  /** The words start with the section, so one sort serves all the sections. */
  private void sortWords(int sections) {
    bySection.sort(words.columns[0], words.size, 0, 1);
    sorter.sortAll(bySection.order);
    words.arrange(bySection.order);
    if (sections > 1) {
      unpack(rows.width);
      bySection.findEnds(rowSections, words.size, sections);
    }
  }

  /** Unpacks the fields from one on, and the sections. */
  private void unpack(int firstField) {
    if (rowSections.length < words.size) {
      rowSections = new long[words.capacity()];
    }
    long[][] columns = Arrays.copyOf(rows.columns, rows.width + 1);
    columns[rows.width] = rowSections;
    if (packing != null) {
      packing.unpack(words.columns, words.size, firstField, columns.length, columns);
    }
  }

  private void packParts() throws IOException {
    List<byte[]> frames = new ArrayList<>();
    var writer =
        new PieceWriter(
            layout,
            (bytes, from, length) -> frames.add(Arrays.copyOfRange(bytes, from, from + length)));
    for (int index = 0; index < parts.size(); index++) {
      if (bySection.start(index) < bySection.end(index)) {
        writer.start(header(1, 0, index));
        writeSorted(index, writer);
        // The parts are checked together, when they are merged.
        writer.end(writer.hash());
        parts.get(index).add(new PieceReader(layout, new HeldFrames(new ArrayDeque<>(frames))));
        frames.clear();
      }
    }
  }

  private void writeSorted(int index, PieceWriter writer) throws IOException {
    int from = bySection.start(index);
    int to = bySection.end(index);
    if (layout.hasText()) {
      writer.write(rows, bySection.order, from, to);
    } else if (packing != null) {
      writeWords(packing, from, to, writer);
    }
  }

  private void writeWords(RowPacking packing, int start, int to, PieceWriter writer)
      throws IOException {
    for (int from = start; from < to; from += rows.size) {
      int count = Math.ceilDiv(to - from, Math.ceilDiv(to - from, PieceHeader.BLOCK_ROWS));
      blockWords.reserveRows(count);
      for (int word = 0; word < words.width; word++) {
        System.arraycopy(words.columns[word], from, blockWords.columns[word], 0, count);
      }
      rows.clear();
      rows.reserveRows(count);
      packing.unpack(blockWords.columns, count, 0, rows.width, rows.columns);
      rows.size = count;
      writer.write(rows);
    }
  }
}
