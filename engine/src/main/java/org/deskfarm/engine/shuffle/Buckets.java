package org.deskfarm.engine.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.deskfarm.format.column.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Holds a map's records until it writes its runs: unsorted, at a fraction of their size, in a few
 * hundred buckets of consecutive sections. A bucket can then be sorted at once and near the cache,
 * so a record is sorted and encoded only once however many batches the map had.
 *
 * <p>A bucket is a queue of segments: the words of a {@link RowPacking}, and the text. The packed
 * columns are the fields, with lengths for texts, and then the low bits of the sections, which lead
 * the words.
 */
final class Buckets {
  static final int MOST_BUCKETS = 256;
  private static final int SEGMENT_ROWS = 1024;
  private static final int SEGMENT_TEXT_BYTES = 256 << 10;
  private static final byte[] NO_TEXT = {};

  /** A segment's objects, and its place in a queue. */
  private static final int SEGMENT_OVERHEAD_BYTES = 56;

  private static final class Segment {
    final RowPacking packing;
    final int capacity;
    int rows;

    /** The first word of each row, then from {@link #capacity} on the second, and so on. */
    final long[] words;

    final byte[] text;
    final int textBytes;

    Segment(RowPacking packing, long[] words, int textBytes) {
      this.packing = packing;
      this.words = words;
      capacity = words.length / packing.words();
      this.textBytes = textBytes;
      text = textBytes == 0 ? NO_TEXT : new byte[textBytes + Rows.COPY_SLACK];
    }

    long bytes() {
      return (long) words.length * Long.BYTES + text.length + SEGMENT_OVERHEAD_BYTES;
    }
  }

  /** So many of a batch's rows, which go into a segment from a row on. */
  private record Stretch(Segment segment, int start, int count) {}

  /** The sections of a bucket agree in all but this many low bits. */
  final int shift;

  private final int sections;
  private final List<Deque<Segment>> segments = new ArrayList<>();
  private final int[] rowCounts;
  private final int[] largestTexts;
  private final CountingSort byBucket = new CountingSort();
  private final Extremes extremes;

  /** Whether segments are {@link Pages}, which later batches go on filling. */
  private final boolean paged;

  /** A batch's columns as they are packed. Those of numbers are the batch's own. */
  private final long[][] columns;

  // For a segment that has an older packing.
  private long[][] oldWords = {};
  private long[][] oldColumns = {};

  private @Nullable RowPacking packing;
  private long bytes;

  Buckets(RecordLayout layout, int sections, int most, MapMemory memory) {
    this.sections = sections;
    shift = Bits.length(Math.ceilDiv(sections, most) - 1);
    rowCounts = new int[((sections - 1) >>> shift) + 1];
    largestTexts = new int[rowCounts.length];
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      segments.add(new ArrayDeque<>());
    }
    paged =
        !layout.hasText()
            && layout.fields() <= Pages.WORDS / 32
            && (long) count() * Pages.WORDS * Long.BYTES <= memory.heldBytes() / 16;
    columns = new long[layout.fields() + 1][0];
    extremes = new Extremes(columns.length, layout.keyFields());
  }

  /** Few enough buckets that a batch gives each a fair segment. */
  static int most(RecordLayout layout, MapMemory memory) {
    long batchRows = memory.batchBytes() / Long.BYTES / layout.fields();
    return Math.clamp(batchRows / 64, 1, MOST_BUCKETS);
  }

  /** Describes the rows of some buckets. */
  PieceHeader header(int partitions, int partition, int firstBucket, int end) {
    var all = new PieceHeader(partitions, partition, 0, 0);
    for (int bucket = firstBucket; bucket < end; bucket++) {
      all =
          all.plus(new PieceHeader(partitions, partition, rowCounts[bucket], largestTexts[bucket]));
    }
    return all;
  }

  int count() {
    return rowCounts.length;
  }

  long bytes() {
    return bytes;
  }

  /** The rows of the fullest bucket. */
  int largest() {
    int largest = 0;
    for (int rows : rowCounts) {
      largest = Math.max(largest, rows);
    }
    return largest;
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
      Arrays.fill(largestTexts, 0);
    }
    moveDroppedLast(rowSections, rows.size);
    byBucket.sort(rowSections, rows.size, shift, count() + 1);
    findColumns(rows, rowSections);
    RowPacking latest = extremes.add(columns, rows.size);
    packing = latest;
    List<Stretch> added = new ArrayList<>();
    for (int bucket = 0; bucket < count(); bucket++) {
      for (int from = byBucket.start(bucket); from < byBucket.end(bucket); ) {
        Segment segment = segmentFor(bucket, latest, rows, from);
        int count = Math.min(byBucket.end(bucket) - from, segment.capacity - segment.rows);
        added.add(new Stretch(segment, segment.rows, count));
        segment.rows += count;
        rowCounts[bucket] += count;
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
      texts.reserveText(segment.textBytes);
      System.arraycopy(segment.text, 0, texts.text, texts.textSize, segment.textBytes);
      texts.textSize += segment.textBytes;
      if (paged) {
        Pages.giveBack(segment.words);
      }
    }
    rowCounts[bucket] -= words.size;
  }

  /** One with room for a bucket's rows from a position on, or for some of them. */
  @SuppressWarnings("ReferenceEquality") // Batches share one packing until it no longer fits.
  private Segment segmentFor(int bucket, RowPacking latest, Rows rows, int from) {
    Segment segment = segments.get(bucket).peekLast();
    if (segment != null && segment.packing == latest && segment.rows < segment.capacity) {
      return segment;
    } else if (paged) {
      segment = new Segment(latest, Pages.take(), 0);
    } else {
      int most = Math.min(byBucket.end(bucket) - from, SEGMENT_ROWS);
      int count = 0;
      int textBytes = 0;
      for (; count < most && textBytes < SEGMENT_TEXT_BYTES; count++) {
        int length = rows.textLength(byBucket.order[from + count]);
        textBytes += length;
        largestTexts[bucket] = Math.max(largestTexts[bucket], length);
      }
      segment = new Segment(latest, new long[count * latest.words()], textBytes);
    }
    segments.get(bucket).add(segment);
    bytes += segment.bytes();
    return segment;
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

  private void deal(long[] words, int word, List<Stretch> added) {
    for (int i = 0, from = 0; i < added.size(); i++) {
      Stretch next = added.get(i);
      int at = word * next.segment.capacity + next.start;
      gather(words, byBucket.order, from, next.count, next.segment.words, at);
      from += next.count;
    }
  }

  private static void gather(long[] words, int[] order, int from, int count, long[] into, int at) {
    for (int i = 0; i < count; i++) {
      into[at + i] = words[order[from + i]];
    }
  }

  private void packTexts(Rows rows, List<Stretch> added) {
    for (int i = 0, next = 0; i < added.size(); i++) {
      Segment segment = added.get(i).segment;
      for (int at = 0, row = next; at < segment.textBytes; row++) {
        at = rows.copyTexts(byBucket.order[row], segment.text, at);
      }
      next += segment.rows;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Batches share one packing until it no longer fits.
  private void append(Segment segment, Rows words) {
    int count = segment.rows;
    if (segment.packing == packing) {
      for (int word = 0; word < words.width; word++) {
        System.arraycopy(
            segment.words, word * segment.capacity, words.columns[word], words.size, count);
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
      System.arraycopy(segment.words, word * segment.capacity, oldWords[word], 0, count);
    }
    segment.packing.unpack(oldWords, count, 0, columns.length, oldColumns);
  }
}
