package org.deskfarm.engine.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.deskfarm.format.column.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Holds records unsorted, at a fraction of their size, in buckets of consecutive sections. A bucket
 * can then be sorted at once and near the cache. Records are packed a few at a time, while they are
 * in the cache, and each goes straight to the end of its bucket.
 *
 * <p>A bucket is a queue of segments: the words of a {@link RowPacking}, row after row, and the
 * text. The packed columns are the fields, with lengths for texts, and then, if a bucket has
 * several sections, the low bits of those.
 */
final class Buckets {
  /** So many rows' columns and words stay in a core's own cache. */
  static final int BATCH_ROWS = 1024;

  private static final int MOST_BUCKETS = 1024;

  /** The segments that are being filled may take one part in so many of the memory. */
  private static final int OPEN_DIVISOR = 32;

  private static final int MOST_SEGMENT_TEXT_BYTES = 64 << 10;
  private static final int FEWEST_SEGMENT_ROWS = 16;
  private static final byte[] NO_TEXT = {};
  private static final long[] NO_WORDS = {};

  /** A segment's objects, and its place in a queue. */
  private static final int SEGMENT_OVERHEAD_BYTES = 64;

  private static final class Segment {
    final RowPacking packing;
    final long[] words;
    final byte[] text;

    /** Of the words. While the segment is open, {@link #ends} has it. */
    int size;

    int textSize;

    Segment(RowPacking packing, long[] words, byte[] text) {
      this.packing = packing;
      this.words = words;
      this.text = text;
    }

    long bytes() {
      return (long) words.length * Long.BYTES + text.length + SEGMENT_OVERHEAD_BYTES;
    }
  }

  /** The sections of a bucket agree in all but this many low bits. */
  final int shift;

  private final int sections;
  private final int segmentTextBytes;
  private final List<Deque<Segment>> segments = new ArrayList<>();

  /** For each bucket, the rows of its closed segments. */
  private final int[] rowCounts;

  // For each bucket, and then for the dropped rows: its open segment's words, and their end.
  private final long[][] pages;
  private final int[] ends;

  private final long[][] columns;
  private final long[][] copies;
  private final long[][] words;
  private final int[] destinations = new int[BATCH_ROWS];

  private Extremes extremes;
  private @Nullable RowPacking packing;
  private long bytes;
  private int largest;

  Buckets(RecordLayout layout, int sections, long memoryBytes) {
    this.sections = sections;
    long openBytes = memoryBytes / OPEN_DIVISOR;
    shift = Bits.length(Math.ceilDiv(sections, most(memoryBytes)) - 1);
    rowCounts = new int[((sections - 1) >>> shift) + 1];
    segmentTextBytes = Math.clamp(openBytes / count(), 1, MOST_SEGMENT_TEXT_BYTES);
    for (int bucket = 0; bucket < count(); bucket++) {
      segments.add(new ArrayDeque<>());
    }
    pages = new long[count() + 1][];
    Arrays.fill(pages, NO_WORDS);
    ends = new int[pages.length];
    columns = new long[layout.fields() + (shift > 0 ? 1 : 0)][];
    copies = new long[columns.length][0];
    words = new long[columns.length][0];
    extremes = new Extremes(columns.length);
  }

  /** With no more sections than this, each has a bucket to itself. */
  static int most(long memoryBytes) {
    return Math.clamp(memoryBytes / OPEN_DIVISOR / Long.BYTES / Pages.WORDS, 1, MOST_BUCKETS);
  }

  int count() {
    return rowCounts.length;
  }

  long bytes() {
    return bytes;
  }

  /** The most rows that any bucket has had, to within a segment. */
  int largest() {
    return largest;
  }

  boolean isEmpty(int bucket) {
    return segments.get(bucket).isEmpty();
  }

  /** Takes the rows that are in some band. */
  void add(Rows rows, long[] rowSections) {
    if (bytes == 0) {
      extremes = new Extremes(columns.length);
      packing = null;
      largest = 0;
    }
    for (int from = 0; from < rows.size; from += BATCH_ROWS) {
      int count = Math.min(rows.size - from, BATCH_ROWS);
      findColumns(rows, rowSections, from, count);
      findBuckets(rowSections, from, count);
      RowPacking fitting = pack(count);
      if (rows.textFields.length == 0) {
        deal(fitting, count);
      } else {
        dealWithText(fitting, rows, from, count);
      }
    }
  }

  /**
   * Takes the rows of a bucket, or as many of them as fit, and forgets those. With several sections
   * to a bucket, the rows' spare column gets the low bits of theirs.
   */
  void take(int bucket, int mostRows, long mostTextBytes, Rows into) {
    close(bucket);
    into.clear();
    into.reserveRows(Math.min(rowCounts[bucket], mostRows + Pages.WORDS));
    System.arraycopy(into.columns, 0, columns, 0, into.width);
    if (shift > 0) {
      columns[into.width] = into.spareColumn();
    }
    Deque<Segment> queue = segments.get(bucket);
    int size = 0;
    int unpacked = 0;
    int textSize = 0;
    while (!queue.isEmpty() && size < mostRows && textSize < mostTextBytes) {
      Segment segment = queue.remove();
      bytes -= segment.bytes();
      size = separate(segment, size, into.capacity());
      into.reserveText(segment.textSize);
      System.arraycopy(segment.text, 0, into.text, textSize, segment.textSize);
      into.textSize = textSize += segment.textSize;
      Pages.giveBack(segment.words);
      if (queue.isEmpty()
          || !queue.element().packing.equals(segment.packing)
          || size >= mostRows
          || textSize >= mostTextBytes) {
        segment.packing.unpack(words, unpacked, size, columns);
        unpacked = size;
      }
    }
    if (into.textFields.length > 0) {
      into.textSize = 0;
      into.placeTexts(size);
      into.textSize = textSize;
    }
    into.size = size;
    rowCounts[bucket] -= size;
  }

  private void findColumns(Rows rows, long[] rowSections, int from, int count) {
    for (int column = 0; column < columns.length; column++) {
      boolean isField = column < rows.width;
      long[] all = isField ? rows.columns[column] : rowSections;
      if (isField && from == 0 && !rows.isText[column]) {
        columns[column] = all;
        continue;
      }
      copies[column] = columns[column] = atLeast(copies[column], count);
      System.arraycopy(all, from, columns[column], 0, count);
      if (!isField || rows.isText[column]) {
        keepLowBits(columns[column], count, isField ? Integer.SIZE : shift);
      }
    }
  }

  private static void keepLowBits(long[] values, int count, int bits) {
    long mask = (1L << bits) - 1;
    for (int row = 0; row < count; row++) {
      values[row] &= mask;
    }
  }

  /** The number after the last section, which stands for none, gets a bucket to itself. */
  private void findBuckets(long[] rowSections, int from, int count) {
    int[] destinations = this.destinations;
    int gap = (count() << shift) - sections;
    int last = sections - 1;
    for (int row = 0; row < count; row++) {
      int section = (int) rowSections[from + row];
      destinations[row] = (section + (gap & (last - section) >> 31)) >>> shift;
    }
  }

  private RowPacking pack(int count) {
    if (packing != null) {
      reserveWords(packing, count);
      int outgrown = packing.pack(columns, count, words);
      if (outgrown < 0) {
        return packing;
      }
      extremes.outgrown(outgrown);
    }
    for (int bucket = 0; bucket < count(); bucket++) {
      close(bucket);
    }
    RowPacking wider = extremes.add(columns, count);
    packing = wider;
    reserveWords(wider, count);
    // Only a flipped bit could make it fail, and the records' hashes will show that.
    var _ = wider.pack(columns, count, words);
    return wider;
  }

  private void reserveWords(RowPacking used, int rows) {
    for (int word = 0; word < used.words(); word++) {
      words[word] = atLeast(words[word], rows);
    }
  }

  private void deal(RowPacking used, int count) {
    int[] destinations = this.destinations;
    long[][] pages = this.pages;
    int[] ends = this.ends;
    long[][] words = this.words;
    int width = used.words();
    long[] first = words[0];
    long[] second = words[Math.min(1, width - 1)];
    long[] third = words[Math.min(2, width - 1)];
    int needed = Math.max(width, 3);
    for (int row = 0; row < count; row++) {
      int bucket = destinations[row];
      long[] page = pages[bucket];
      int at = ends[bucket];
      if (at + needed > page.length) {
        page = openPage(bucket, used);
        at = 0;
      }
      // A loop would cost more than the words that a narrower row writes in vain.
      page[at] = first[row];
      page[at + 1] = second[row];
      page[at + 2] = third[row];
      for (int word = 3; word < width; word++) {
        page[at + word] = words[word][row];
      }
      ends[bucket] = at + width;
    }
  }

  private long[] openPage(int bucket, RowPacking used) {
    int least = FEWEST_SEGMENT_ROWS * used.words();
    if (bucket < count()) {
      open(
          bucket,
          new Segment(used, least <= Pages.WORDS ? Pages.take() : new long[least], NO_TEXT));
    } else if (pages[bucket].length < least) {
      pages[bucket] = new long[Math.max(least, Pages.WORDS)];
    }
    return pages[bucket];
  }

  private void dealWithText(RowPacking used, Rows rows, int from, int count) {
    int width = used.words();
    int usualText = Math.ceilDiv(rows.textSize, rows.size);
    for (int row = 0; row < count; row++) {
      int bucket = destinations[row];
      if (bucket == count()) {
        continue;
      }
      int text = rows.textLength(from + row);
      Segment segment = segments.get(bucket).peekLast();
      if (segment == null
          || ends[bucket] + width > pages[bucket].length
          || text > segment.text.length - Rows.COPY_SLACK - segment.textSize) {
        segment = openWithText(bucket, used, usualText, text);
      }
      for (int word = 0; word < width; word++) {
        segment.words[ends[bucket]++] = words[word][row];
      }
      segment.textSize = rows.copyTexts(from + row, segment.text, segment.textSize);
    }
  }

  /** It is sized so that its words and its text are full at about the same time. */
  private Segment openWithText(int bucket, RowPacking used, int usualText, int firstText) {
    int most = Math.min(Pages.WORDS, segmentTextBytes / (usualText + used.words() * Long.BYTES));
    int rows = Math.clamp(Math.max(rowCounts[bucket], FEWEST_SEGMENT_ROWS), 1, Math.max(1, most));
    var segment =
        new Segment(
            used,
            new long[rows * used.words()],
            new byte[firstText + (rows - 1) * usualText + Rows.COPY_SLACK]);
    open(bucket, segment);
    return segment;
  }

  private void open(int bucket, Segment segment) {
    close(bucket);
    segments.get(bucket).add(segment);
    pages[bucket] = segment.words;
    bytes += segment.bytes();
  }

  private void close(int bucket) {
    if (pages[bucket].length > 0) {
      Segment segment = segments.get(bucket).getLast();
      segment.size = ends[bucket];
      rowCounts[bucket] += segment.size / segment.packing.words();
      largest = Math.max(largest, rowCounts[bucket]);
      pages[bucket] = NO_WORDS;
      ends[bucket] = 0;
    }
  }

  /** Appends each of a segment's words to a column of its own, and returns where they end. */
  private int separate(Segment segment, int start, int capacity) {
    reserveWords(segment.packing, capacity);
    int width = segment.packing.words();
    int rows = segment.size / width;
    for (int word = 0; word < width; word++) {
      pick(segment.words, word, width, words[word], start, rows);
    }
    return start + rows;
  }

  private static void pick(long[] all, int first, int step, long[] into, int start, int count) {
    for (int row = 0, at = first; row < count; row++, at += step) {
      into[start + row] = all[at];
    }
  }

  private static long[] atLeast(long[] array, int length) {
    return array.length < length ? new long[length] : array;
  }
}
