package org.deskfarm.engine.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.deskfarm.format.column.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Holds a map's records until it writes its runs: unsorted, at a fraction of their size, in a few
 * hundred buckets of consecutive sections. A bucket can then be sorted at once and near the cache,
 * so a record is sorted and encoded only once however many batches the map had.
 *
 * <p>A batch adds a segment to each bucket: the words of a {@link RowPacking}, and the text. The
 * packed columns are the fields, with lengths for texts, and then the low bits of the sections.
 */
final class Buckets {
  private static final int MOST_BUCKETS = 256;
  private static final int SEGMENT_ROWS = 1024;
  private static final int SEGMENT_TEXT_BYTES = 256 << 10;
  private static final byte[] NO_TEXT = {};

  /** A segment's objects, and its place in a queue. */
  private static final int SEGMENT_OVERHEAD_BYTES = 56;

  private static final class Segment {
    final RowPacking packing;
    final int rows;

    /** The first word of each row, then the second, and so on. */
    final long[] words;

    final byte[] text;

    Segment(RowPacking packing, int rows, int textBytes) {
      this.packing = packing;
      this.rows = rows;
      words = new long[rows * packing.words()];
      text = textBytes == 0 ? NO_TEXT : new byte[textBytes];
    }

    long bytes() {
      return (long) words.length * Long.BYTES + text.length + SEGMENT_OVERHEAD_BYTES;
    }
  }

  /** The sections of a bucket agree in all but this many low bits. */
  final int shift;

  private final int sections;
  private final List<Deque<Segment>> segments = new ArrayList<>();
  private final int[] rowCounts;
  private final CountingSort byBucket = new CountingSort();
  private final Extremes extremes;

  /** A batch's columns as they are packed. Those of numbers are the batch's own. */
  private final long[][] columns;

  // For a segment that has an older packing.
  private long[][] oldWords = {};
  private long[][] oldColumns = {};

  private @Nullable RowPacking packing;
  private long bytes;

  /** There are few enough buckets that a batch of this many rows gives each a fair segment. */
  Buckets(Layout layout, int sections, long batchRows) {
    this.sections = sections;
    int wanted = Math.clamp(batchRows / 64, 1, MOST_BUCKETS);
    shift = Bits.length(Math.ceilDiv(sections, wanted) - 1);
    rowCounts = new int[((sections - 1) >>> shift) + 1];
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      segments.add(new ArrayDeque<>());
    }
    columns = new long[layout.fields() + 1][0];
    extremes = new Extremes(columns.length, layout.keyFields());
  }

  int count() {
    return rowCounts.length;
  }

  long bytes() {
    return bytes;
  }

  boolean isEmpty(int bucket) {
    return segments.get(bucket).isEmpty();
  }

  /** That of the words that {@link #take} gives; null if no row has ever been added. */
  @Nullable RowPacking packing() {
    return packing;
  }

  /** Takes the rows that are in some band. It changes {@code rowSections}. */
  void add(Rows rows, long[] rowSections) {
    if (bytes == 0) {
      extremes.clear();
    }
    moveDroppedLast(rowSections, rows.size);
    byBucket.sort(rowSections, rows.size, shift, count() + 1);
    findColumns(rows, rowSections);
    RowPacking latest = extremes.add(columns, rows.size);
    packing = latest;
    List<Segment> added = new ArrayList<>();
    for (int bucket = 0; bucket < count(); bucket++) {
      for (int from = byBucket.start(bucket); from < byBucket.end(bucket); ) {
        int most = Math.min(byBucket.end(bucket) - from, SEGMENT_ROWS);
        int count = rows.rowsWithText(byBucket.order, from, most, SEGMENT_TEXT_BYTES);
        var segment = new Segment(latest, count, textBytes(rows, from, from + count));
        added.add(segment);
        segments.get(bucket).add(segment);
        rowCounts[bucket] += count;
        bytes += segment.bytes();
        from += count;
      }
    }
    // A word at a time, since its rows are read in no order and one array fits in the cache.
    for (int word = 0; word < latest.words(); word++) {
      latest.pack(word, columns, rows.size, rows.spareColumn());
      deal(rows.spareColumn(), word, added);
    }
    if (rows.textSize > 0) {
      packTexts(rows, added);
    }
  }

  /**
   * Takes the rows of a bucket, or as many of them as fit, and forgets those.
   *
   * @param words is given a field for each word of the {@link #packing}
   * @param texts is given their text, end to end
   */
  void take(int bucket, int mostRows, long mostTextBytes, Rows words, Rows texts) {
    words.clear();
    texts.clear();
    words.reserveRows(Math.min(rowCounts[bucket], mostRows + SEGMENT_ROWS));
    while (!isEmpty(bucket) && words.size < mostRows && texts.textSize < mostTextBytes) {
      Segment segment = segments.get(bucket).remove();
      bytes -= segment.bytes();
      append(segment, words);
      texts.reserveText(segment.text.length);
      System.arraycopy(segment.text, 0, texts.text, texts.textSize, segment.text.length);
      texts.textSize += segment.text.length;
    }
    rowCounts[bucket] -= words.size;
  }

  private void moveDroppedLast(long[] rowSections, int count) {
    long gap = ((long) count() << shift) - sections;
    long last = sections - 1L;
    for (int row = 0; row < count && gap > 0; row++) {
      rowSections[row] += gap & ((last - rowSections[row]) >> 63);
    }
  }

  private void findColumns(Rows rows, long[] rowSections) {
    for (int field = 0; field < rows.width; field++) {
      if (rows.isText[field]) {
        keepLowBits(rows.columns[field], rows.size, Integer.SIZE, field);
      } else {
        columns[field] = rows.columns[field];
      }
    }
    keepLowBits(rowSections, rows.size, shift, rows.width);
  }

  private void keepLowBits(long[] values, int count, int bits, int column) {
    if (columns[column].length < count) {
      columns[column] = new long[values.length];
    }
    long[] kept = columns[column];
    long mask = (1L << bits) - 1;
    for (int row = 0; row < count; row++) {
      kept[row] = values[row] & mask;
    }
  }

  private int textBytes(Rows rows, int from, int to) {
    int total = 0;
    for (int i = from; i < to && rows.textSize > 0; i++) {
      total += rows.textLength(byBucket.order[i]);
    }
    return total;
  }

  private void deal(long[] words, int word, List<Segment> added) {
    for (int i = 0, from = 0; i < added.size(); i++) {
      Segment segment = added.get(i);
      gather(words, byBucket.order, from, segment.rows, segment.words, word * segment.rows);
      from += segment.rows;
    }
  }

  private static void gather(long[] words, int[] order, int from, int count, long[] into, int at) {
    for (int i = 0; i < count; i++) {
      into[at + i] = words[order[from + i]];
    }
  }

  private void packTexts(Rows rows, List<Segment> added) {
    for (int i = 0, next = 0; i < added.size(); i++) {
      Segment segment = added.get(i);
      for (int at = 0, end = next + segment.rows; next < end; next++) {
        at = rows.copyTexts(byBucket.order[next], segment.text, at);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Batches share one packing until it no longer fits.
  private void append(Segment segment, Rows words) {
    int count = segment.rows;
    if (segment.packing == packing) {
      for (int word = 0; word < words.width; word++) {
        System.arraycopy(segment.words, word * count, words.columns[word], words.size, count);
      }
    } else if (packing != null) {
      unpackOld(segment);
      for (int word = 0; word < words.width; word++) {
        packing.pack(word, oldColumns, count, oldWords[0]);
        System.arraycopy(oldWords[0], 0, words.columns[word], words.size, count);
      }
    }
    words.size += count;
  }

  private void unpackOld(Segment segment) {
    int count = segment.rows;
    if (oldWords.length == 0 || oldWords[0].length < count) {
      oldWords = new long[columns.length][Math.min(2 * count, SEGMENT_ROWS)];
      oldColumns = new long[columns.length][oldWords[0].length];
    }
    for (int word = 0; word < segment.packing.words(); word++) {
      System.arraycopy(segment.words, word * count, oldWords[word], 0, count);
    }
    segment.packing.unpack(oldWords, count, 0, columns.length, oldColumns);
  }
}
