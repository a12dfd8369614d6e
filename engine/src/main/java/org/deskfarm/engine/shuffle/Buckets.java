package org.deskfarm.engine.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
 * <p>A batch adds a segment to each bucket: a count, a base and a width for each column and for the
 * sections, those columns' bits, and the text. That packing is quick rather than small.
 */
final class Buckets {
  private static final int MOST_BUCKETS = 256;
  private static final int SEGMENT_ROWS = 1024;
  private static final int SEGMENT_TEXT_BYTES = 256 << 10;
  private static final int COLUMN_HEADER_BYTES = Long.BYTES + 1;

  /** An array's header, and its place in a queue. */
  private static final int SEGMENT_OVERHEAD_BYTES = 24;

  /** The sections of a bucket agree in all but this many low bits. */
  final int shift;

  private final int sections;
  private final List<Deque<byte[]>> segments = new ArrayList<>();
  private final int[] rowCounts;
  private final CountingSort byBucket = new CountingSort();
  private final long[] column = new long[SEGMENT_ROWS];
  private byte[] packed = {};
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
    for (int bucket = 0; bucket < count(); bucket++) {
      for (int from = byBucket.start(bucket); from < byBucket.end(bucket); ) {
        int most = Math.min(byBucket.end(bucket) - from, SEGMENT_ROWS);
        int count = rows.rowsWithText(byBucket.order, from, most, SEGMENT_TEXT_BYTES);
        byte[] segment = pack(rows, rowSections, from, count);
        segments.get(bucket).add(segment);
        rowCounts[bucket] += count;
        bytes += segment.length + SEGMENT_OVERHEAD_BYTES;
        from += count;
      }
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
      byte[] segment = segments.get(bucket).remove();
      bytes -= segment.length + SEGMENT_OVERHEAD_BYTES;
      unpack(segment, rows, rowSections, bucket << shift);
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

  private byte[] pack(Rows rows, long[] rowSections, int from, int count) {
    int most = (rows.width + 1) * (COLUMN_HEADER_BYTES + count * Long.BYTES) + 2 * Long.BYTES;
    if (packed.length < most) {
      packed = new byte[2 * most];
    }
    Words.put(packed, 0, count);
    int at = packColumn(rowSections, -1, from, count, Short.BYTES);
    for (int field = 0; field < rows.width; field++) {
      at = packColumn(rows.columns[field], rows.isText[field] ? 0xffffffffL : -1, from, count, at);
    }
    int textBytes = 0;
    for (int i = from; i < from + count && rows.textFields.length > 0; i++) {
      textBytes += rows.textLength(byBucket.order[i]);
    }
    byte[] segment = Arrays.copyOf(packed, at + textBytes + ColumnCodec.SLACK);
    for (int i = from; i < from + count && textBytes > 0; i++) {
      at = rows.copyTexts(byBucket.order[i], segment, at);
    }
    return segment;
  }

  private int packColumn(long[] cells, long mask, int from, int count, int at) {
    int[] order = byBucket.order;
    long smallest = Long.MAX_VALUE;
    long largest = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      long value = cells[order[from + i]] & mask;
      column[i] = value;
      smallest = Math.min(smallest, value);
      largest = Math.max(largest, value);
    }
    int width = Bits.width(largest - smallest);
    Words.put(packed, at, smallest);
    packed[at + Long.BYTES] = (byte) width;
    int bit = (at + COLUMN_HEADER_BYTES) * Byte.SIZE;
    return Bits.nextByte(Bits.write(column, 0, count, width, smallest, packed, bit));
  }

  private static void unpack(byte[] segment, Rows rows, long[] rowSections, int firstSection) {
    int count = (short) Words.at(segment, 0);
    int at = unpackColumn(segment, Short.BYTES, -firstSection, rowSections, rows.size, count);
    for (long[] cells : rows.columns) {
      at = unpackColumn(segment, at, 0, cells, rows.size, count);
    }
    if (rows.textFields.length > 0) {
      rows.placeTexts(count);
      int length = segment.length - ColumnCodec.SLACK - at;
      rows.reserveText(length);
      System.arraycopy(segment, at, rows.text, rows.textSize, length);
      rows.textSize += length;
    }
    rows.size += count;
  }

  private static int unpackColumn(
      byte[] segment, int at, long added, long[] into, int from, int count) {
    long base = Words.at(segment, at) + added;
    int bit = (at + COLUMN_HEADER_BYTES) * Byte.SIZE;
    return Bits.nextByte(
        Bits.read(segment, bit, segment[at + Long.BYTES], base, into, from, from + count));
  }
}
