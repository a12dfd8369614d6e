package org.deskfarm.engine.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.deskfarm.format.column.Bits;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.scan.Words;

/**
 * Holds a map's records until it writes its runs: unsorted, at a fraction of their size, in a few
 * hundred buckets of consecutive sections. A bucket can then be sorted at once and near the cache,
 * so a record is sorted and encoded only once however many batches the map had.
 *
 * <p>A batch adds a segment to each bucket: the words of its {@link RowPacking}, and then the text.
 * That packing is quick rather than small.
 */
final class Buckets {
  private static final int MOST_BUCKETS = 256;
  private static final int SEGMENT_ROWS = 1024;
  private static final int SEGMENT_TEXT_BYTES = 256 << 10;

  /** A segment's objects, and its place in a queue. */
  private static final int SEGMENT_OVERHEAD_BYTES = 40;

  private static final class Segment {
    final RowPacking packing;
    final int rows;
    final byte[] bytes;

    Segment(RowPacking packing, int rows, int textBytes) {
      this.packing = packing;
      this.rows = rows;
      int size = textBytes + ColumnCodec.SLACK;
      for (int word = 0; word < packing.words(); word++) {
        size += rows * packing.bytes(word);
      }
      bytes = new byte[size];
    }
  }

  /** The sections of a bucket agree in all but this many low bits. */
  final int shift;

  private final int sections;
  private final List<Deque<Segment>> segments = new ArrayList<>();
  private final int[] rowCounts;
  private final CountingSort byBucket = new CountingSort();
  private long bytes;

  /** There are few enough buckets that a batch of this many rows gives each a fair segment. */
  Buckets(int sections, long batchRows) {
    this.sections = sections;
    int wanted = Math.clamp(batchRows / 64, 1, MOST_BUCKETS);
    shift = Bits.length(Math.ceilDiv(sections, wanted) - 1);
    rowCounts = new int[((sections - 1) >>> shift) + 1];
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      segments.add(new ArrayDeque<>());
    }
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

  /** Takes the rows that are in some band. It changes {@code rowSections}. */
  void add(Rows rows, long[] rowSections) {
    moveDroppedLast(rowSections, rows.size);
    byBucket.sort(rowSections, rows.size, shift, count() + 1);
    var packing = new RowPacking(rows, shift);
    List<Segment> added = new ArrayList<>();
    for (int bucket = 0; bucket < count(); bucket++) {
      for (int from = byBucket.start(bucket); from < byBucket.end(bucket); ) {
        int most = Math.min(byBucket.end(bucket) - from, SEGMENT_ROWS);
        int count = rows.rowsWithText(byBucket.order, from, most, SEGMENT_TEXT_BYTES);
        var segment = new Segment(packing, count, textBytes(rows, from, from + count));
        added.add(segment);
        segments.get(bucket).add(segment);
        rowCounts[bucket] += count;
        bytes += segment.bytes.length + SEGMENT_OVERHEAD_BYTES;
        from += count;
      }
    }
    // A word at a time, since its rows are read in no order and one array fits in the cache.
    int[] filled = new int[added.size()];
    for (int word = 0; word < packing.words(); word++) {
      packing.pack(word, rows, rowSections, rows.spareColumn());
      deal(rows.spareColumn(), packing.bytes(word), added, filled);
    }
    if (rows.textSize > 0) {
      packTexts(rows, added, filled);
    }
  }

  /**
   * Replaces the rows by those of a bucket, or by as many of them as fit, and forgets those.
   *
   * @return each row's section, less the bucket's first: in {@code spare} if that is long enough
   */
  long[] take(int bucket, int mostRows, long mostTextBytes, Rows rows, long[] spare) {
    rows.clear();
    rows.reserveRows(Math.min(rowCounts[bucket], mostRows + SEGMENT_ROWS));
    long[] rowSections = spare.length < rows.capacity() ? new long[rows.capacity()] : spare;
    while (!isEmpty(bucket) && rows.size < mostRows && rows.textSize < mostTextBytes) {
      Segment segment = segments.get(bucket).remove();
      bytes -= segment.bytes.length + SEGMENT_OVERHEAD_BYTES;
      unpack(segment, rows, rowSections);
    }
    rowCounts[bucket] -= rows.size;
    return rowSections;
  }

  private void moveDroppedLast(long[] rowSections, int count) {
    long gap = ((long) count() << shift) - sections;
    long last = sections - 1L;
    for (int row = 0; row < count; row++) {
      rowSections[row] += gap & ((last - rowSections[row]) >> 63);
    }
  }

  private int textBytes(Rows rows, int from, int to) {
    int total = 0;
    for (int i = from; i < to && rows.textSize > 0; i++) {
      total += rows.textLength(byBucket.order[i]);
    }
    return total;
  }

  private void deal(long[] words, int wordBytes, List<Segment> added, int[] filled) {
    for (int i = 0, from = 0; i < filled.length; i++) {
      Segment segment = added.get(i);
      putWords(words, from, from + segment.rows, wordBytes, segment.bytes, filled[i]);
      filled[i] += segment.rows * wordBytes;
      from += segment.rows;
    }
  }

  private void putWords(long[] words, int from, int to, int wordBytes, byte[] into, int start) {
    int[] order = byBucket.order;
    for (int i = from, at = start; i < to; i++, at += wordBytes) {
      Words.put(into, at, words[order[i]]);
    }
  }

  private static void getWords(
      byte[] bytes, int start, int wordBytes, long[] into, int from, int to) {
    for (int i = from, at = start; i < to; i++, at += wordBytes) {
      into[i] = Words.at(bytes, at);
    }
  }

  private void packTexts(Rows rows, List<Segment> added, int[] filled) {
    for (int i = 0, next = 0; i < filled.length; i++) {
      Segment segment = added.get(i);
      for (int at = filled[i], end = next + segment.rows; next < end; next++) {
        at = rows.copyTexts(byBucket.order[next], segment.bytes, at);
      }
    }
  }

  private static void unpack(Segment segment, Rows rows, long[] rowSections) {
    int at = 0;
    int end = rows.size + segment.rows;
    for (int word = 0; word < segment.packing.words(); word++) {
      int wordBytes = segment.packing.bytes(word);
      getWords(segment.bytes, at, wordBytes, rows.spareColumn(), rows.size, end);
      segment.packing.unpack(word, rows.spareColumn(), rows.size, end, rows, rowSections);
      at += segment.rows * wordBytes;
    }
    if (rows.textFields.length > 0) {
      rows.placeTexts(segment.rows);
      int length = segment.bytes.length - ColumnCodec.SLACK - at;
      rows.reserveText(length);
      System.arraycopy(segment.bytes, at, rows.text, rows.textSize, length);
      rows.textSize += length;
    }
    rows.size += segment.rows;
  }
}
