package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Merges sorted pieces, a narrow range of keys at a time.
 *
 * <p>A heap orders the pieces by the last row that was decoded from each, so it is touched once for
 * each strip and not for each record. Strips are decoded from its top into one pool of rows. The
 * top's last row is then a bound: no undecoded strip holds a smaller one. The pool's rows up to the
 * bound are radix sorted, as a batch. The others, at most a strip of each piece, stay for the next.
 */
final class Merger extends SortedBatches {
  // The least that is decoded for a batch.
  private static final int BATCH_ROWS = 4096;
  private static final int BATCH_TEXT_BYTES = 256 << 10;

  private final RowSorter sorter;
  private final PieceHeader header;
  private final PieceReader[] pieces;

  // A heap of the unfinished pieces: the place of each, its last row, and that row's prefix.
  private final int[] places;
  private final int[] lastRows;
  private final long[] prefixes;
  private int unfinished;

  /** The rows that are not in the batch. */
  private int[] staying = {};

  private int stayingCount;

  /** For each row: first whether the heap has it, and then its number among those that stay. */
  private int[] marks = {};

  private final int batchRows;
  private boolean started;
  private long merged;

  Merger(RecordLayout layout, List<PieceReader> pieces) throws IOException {
    super(layout);
    this.pieces = pieces.toArray(PieceReader[]::new);
    sorter = new RowSorter(rows);
    places = new int[pieces.size()];
    lastRows = new int[pieces.size()];
    prefixes = new long[pieces.size()];
    PieceHeader first = pieces.isEmpty() ? new PieceHeader(1, 0, 0, 0) : pieces.getFirst().header;
    var all = new PieceHeader(first.partitions(), first.partition(), 0, 0);
    int strips = 0;
    for (PieceReader piece : pieces) {
      all = all.plus(piece.header);
      strips += piece.stripRows();
    }
    header = all;
    // Half a strip of each piece stays, as a rule, and each row should be looked at about twice.
    batchRows = Math.max(BATCH_ROWS, strips / 2);
    rows.reserveRows((int) Math.min(all.rows(), strips + batchRows + PieceHeader.LONGEST_STRIP));
    for (int place = 0; place < pieces.size(); place++) {
      if (this.pieces[place].hasMore()) {
        this.pieces[place].read(rows, 0);
        if (this.pieces[place].hasMore()) {
          put(unfinished++, place, rows.size - 1, rows.prefix(rows.size - 1));
        }
      }
    }
    for (int at = unfinished / 2 - 1; at >= 0; at--) {
      sink(at, places[at], lastRows[at], prefixes[at]);
    }
  }

  /** What a piece with strips of this size adds to a merge's memory. Text grows by doubling. */
  static long bytesFor(int stripRows, int fields, long stripTextBytes) {
    long pooled = stripRows * 3L / 2 * ((fields + 1L) * Long.BYTES + 3 * Integer.BYTES);
    return pooled + (long) stripRows * RowSorter.BYTES_PER_ROW + 3 * stripTextBytes;
  }

  @Override
  PieceHeader header() {
    return header;
  }

  @Override
  long sealedHash() {
    long sum = 0;
    for (PieceReader piece : pieces) {
      sum += piece.sealedHash();
    }
    return sum;
  }

  @Override
  double progress() {
    return header.rows() == 0 ? 1 : (double) merged / header.rows();
  }

  @Override
  boolean nextBatch() throws IOException {
    if (started) {
      dropBatch();
    }
    started = true;
    decode();
    select();
    sorter.sort(order, 0, count);
    merged += count;
    return rows.size > 0;
  }

  /** Adds all that is merged to a piece. */
  void writeTo(PieceWriter writer, Runnable alive) throws IOException {
    while (nextBatch()) {
      writer.write(rows, order, 0, count);
      alive.run();
    }
  }

  private void dropBatch() {
    rows.retain(staying, stayingCount);
    for (int i = 0; i < stayingCount; i++) {
      marks[staying[i]] = i;
    }
    for (int at = 0; at < unfinished; at++) {
      lastRows[at] = marks[lastRows[at]];
    }
  }

  private void decode() throws IOException {
    int enoughRows = rows.size + batchRows;
    long enoughText = (long) rows.textSize + Math.max(BATCH_TEXT_BYTES, rows.textSize / 2);
    while (unfinished > 0 && rows.size < enoughRows && rows.textSize < enoughText) {
      PieceReader piece = pieces[places[0]];
      piece.read(rows, 0);
      if (piece.hasMore()) {
        sink(0, places[0], rows.size - 1, rows.prefix(rows.size - 1));
      } else {
        unfinished--;
        sink(0, places[unfinished], lastRows[unfinished], prefixes[unfinished]);
      }
    }
  }

  /** Parts the rows at the bound. The heap's rows stay even if they equal it. */
  private void select() {
    if (marks.length < rows.size) {
      marks = new int[rows.capacity()];
      order = new int[rows.capacity()];
      staying = new int[rows.capacity()];
    }
    if (unfinished == 0) {
      Arrays.setAll(order, row -> row);
      stayingCount = 0;
    } else {
      Arrays.fill(marks, 0, rows.size, 0);
      for (int at = 0; at < unfinished; at++) {
        marks[lastRows[at]] = 1;
      }
      stayingCount = part(rows.isText[0] ? textPrefixes() : rows.columns[0]);
    }
    count = rows.size - stayingCount;
  }

  private long[] textPrefixes() {
    long[] all = rows.spareColumn();
    for (int row = 0; row < rows.size; row++) {
      all[row] = rows.prefix(row);
    }
    return all;
  }

  /** Returns how many rows stay. */
  private int part(long[] rowPrefixes) {
    int[] staying = this.staying;
    int[] order = this.order;
    long bound = prefixes[0];
    int stay = 0;
    for (int row = 0, size = rows.size; row < size; row++) {
      staying[stay] = row;
      order[row - stay] = row;
      long prefix = rowPrefixes[row];
      stay += prefix == bound ? staysDespitePrefix(row) : Rows.less(bound, prefix);
    }
    return stay;
  }

  private int staysDespitePrefix(int row) {
    return marks[row] | rows.compare(lastRows[0], rows, row, 0, rows.width) >>> 31;
  }

  /** Puts a piece at a place in the heap, or as far below as it belongs. */
  private void sink(int start, int place, int lastRow, long prefix) {
    int at = start;
    for (int child = 2 * at + 1; child < unfinished; child = 2 * at + 1) {
      if (child + 1 < unfinished) {
        child += less(child + 1, lastRows[child], prefixes[child]);
      }
      if (less(child, lastRow, prefix) == 0) {
        break;
      }
      put(at, places[child], lastRows[child], prefixes[child]);
      at = child;
    }
    put(at, place, lastRow, prefix);
  }

  private int less(int at, int row, long prefix) {
    return prefixes[at] == prefix
        ? rows.compare(lastRows[at], rows, row, 0, rows.width) >>> 31
        : Rows.less(prefixes[at], prefix);
  }

  private void put(int at, int place, int lastRow, long prefix) {
    places[at] = place;
    lastRows[at] = lastRow;
    prefixes[at] = prefix;
  }
}
